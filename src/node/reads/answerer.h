// A primary's side of READONLY: it runs the reads that its replicas forward, and other nodes' scans. Their
// replies wait for the same barriers as its own clients' do (S1, N1), which is all that makes them
// linearizable.
#pragma once

#include <deque>
#include <map>

#include "node/clients/dispatcher.h"
#include "node/reads/frames.h"

namespace quorate::node::reads {

class Answerer {
 public:
  Answerer(net::Loop& loop, Links& links, replication::ShardCopy& replica, commands::Executor& executor,
           serving::Service& service, Dispatcher& dispatcher);

  std::size_t receive(LinkId link, std::string_view bytes, Instant now);
  void link_closed(LinkId link);

 private:
  struct Held {
    Answer answer;
    std::string replies;
  };
  // Each answer counts as one byte of its output.
  struct Replica final : serving::Client {
    Replica(Links& all, LinkId own) : links(all), link(own) {}

    std::uint64_t input_end() override { return position; }
    bool has_hung_up() const override { return false; }
    void let_go(std::size_t size) override;
    void take_back(std::span<const serving::Verdict> verdicts) override;

    Links& links;
    const LinkId link;
    std::deque<Held> held;
    std::size_t held_bytes = 0;
    bool closed = false;
  };

  void answer(Replica& replica, const Request& request, std::string_view input, Instant now);
  // Runs the first request of `input` and removes it, or says why not.
  Answer::Next run_one(const Request& head, std::string_view& input, replication::Barrier& barrier,
                       Instant now);
  // Gives the session the head's listing. False if the asker's map and this node's do not agree on it yet.
  bool take_listing(const Request& head, const commands::Prepared& request);

  Links& links_;
  replication::ShardCopy& copy_;
  commands::Executor& executor_;
  serving::Service& service_;
  Dispatcher& dispatcher_;
  Connection stand_in_;  // The session of each client in turn. It has no socket.
  resp::Request request_;
  resp::Buffer replies_;
  SlotSet listed_;  // By those replies.
  std::map<LinkId, Replica> replicas_;
};

}  // namespace quorate::node::reads

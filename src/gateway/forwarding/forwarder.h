// Takes each command to its shard and brings back its one true reply, however often it must be sent.
//
// A write bears a tag, under which the shard stores its reply, so sending it again is safe (N5). A client's
// requests for one slot form a chain, and take effect in that order (N7). A write is refused only if no send
// of it has run or still can (N8). docs/dev/gateway-protocol.md has the rules, and docs/dev/gateway-design.md
// says what each part does. A forwarder and all its parts belong to one thread.
#pragma once

#include "gateway/forwarding/answers.h"
#include "gateway/forwarding/paths.h"
#include "gateway/forwarding/silences.h"

namespace quorate::gateway {

class Forwarder {
 public:
  Forwarder(Dialler& dialler, const ShardMap& map, Directory& directory);

  // Gives the origin the links of this login and protocol, or with null takes them away. Its watch is lost.
  void assign(Origin& origin, const std::shared_ptr<Login>& login, resp::Protocol protocol);
  // Lets go of an origin, which keeps its whole ClientOrder. Any forwarder whose map numbers the shards alike
  // can then take it with assign(), as the same user. Returns false, and changes nothing, while the origin or
  // a former self of it has a request or a watch.
  bool release(Origin& origin);

  // Fill in the blank command, and then submit it. Call send_submitted() after each batch of a client's.
  Command& blank() { return requests_.blank(); }
  void submit(Origin& origin, Command& command);
  void send_submitted(Instant now);

  // These must not be called from inside on_answer().
  // The client seems to have given up: what must wait for a shard is soon refused, with all that is behind
  // it.
  void hurry(Origin& origin);
  // From now on, a blocking command of its own that would have to wait gets no reply, and cuts the client
  // off.
  void unblock(Origin& origin);
  // Sends nothing more for it. Each of its requests is still answered, soon. Call it before the origin is
  // freed.
  void abandon(Origin& origin);

  Loads& loads() { return loads_; }
  // Its own records of the requests under way.
  std::size_t record_bytes() const { return requests_.bytes_in_use(); }
  std::size_t waiting() const { return room_.size(); }
  // Returns when it is next due.
  Instant turn(Instant now);

 private:
  void follow_map(Instant now);
  void tend(Instant now);
  void submit_empty_write(const EmptyWrite& write, Instant now);

  Dialler& dialler_;
  const ShardMap& map_;
  Instant next_tending_ = Instant::min();
  Requests requests_;
  std::vector<Request*> submitted_;
  WaitingRoom room_;
  Tags tags_;
  HealthRecords health_;
  Loads loads_;
  Answers answers_;
  LinkPool pool_;
  Paths paths_;
  Silences silences_;
  ReplyReleases releases_;
  Formers formers_;
  Sender sender_;
};

}  // namespace quorate::gateway

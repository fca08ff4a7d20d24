// A node's clients: their commands go through the real serving layer, as the server's do.
#pragma once

#include <deque>
#include <functional>
#include <list>

#include "serving/service.h"
#include "sim/history.h"

namespace quorate::sim {

class World;

enum class Outcome { kDone, kRefused, kInDoubt };

struct Command {
  Slot slot = 0;
  bool write = false;
  bool wait_for_disk = false;  // As if followed by WAITAOF.
  std::size_t padding = 0;
  std::function<void(Outcome)> reply;  // May be empty, and is never called if the process ends first.
  bool pipelined = false;              // It was sent along with the command before, on the same connection.
  bool publishes = false;              // It tells a subscriber what it read or left.
};

class Front {
 public:
  Front(World& world, NodeNumber node, replication::ShardCopy& replica, Lists& lists, Instant now);

  void submit(Command command);
  // Runs or refuses what it can. Returns when to call again, which is `now` if any command ran.
  Instant serve(Instant now);
  void watch_syncs();
  void abandon();

  serving::Service& service() { return service_; }

 private:
  struct Reply {
    Command command;
    std::optional<Execution> execution;  // None if it was refused.
    Offset end;                          // Of the stream, once it had run.
    Tenure tenure;
  };

  // Each request and each reply counts as one byte.
  struct Pipeline final : serving::Client {
    explicit Pipeline(Front& owner) : front(owner) {}

    std::uint64_t input_end() override { return position + requests.size(); }
    bool has_hung_up() const override { return false; }
    void let_go(std::size_t size) override;
    void take_back(std::span<const serving::Verdict> verdicts) override;

    Front& front;
    std::deque<Command> requests;
    std::deque<Reply> replies;
    SlotSet refused;
  };

  void execute(Pipeline& pipeline, const Command& command, Instant now);
  void answer(Reply reply);
  void replace(Pipeline& pipeline, const Reply& reply, const serving::Refusal& refusal);

  World& world_;
  const NodeNumber node_;
  replication::ShardCopy& replica_;
  Lists& lists_;
  serving::Stats stats_;
  serving::Service service_;
  std::list<Pipeline> pipelines_;
  std::deque<Reply> awaiting_disk_;
};

}  // namespace quorate::sim

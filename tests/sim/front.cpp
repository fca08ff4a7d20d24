#include "sim/front.h"

#include "base/check.h"
#include "sim/words.h"
#include "sim/world.h"

namespace quorate::sim {
namespace {

void tell(const Command& command, Outcome outcome) {
  if (command.reply) command.reply(outcome);
}

}  // namespace

Front::Front(World& world, NodeNumber node, replication::ShardCopy& replica, Lists& lists, Instant now)
    : world_(world), node_(node), replica_(replica), lists_(lists), service_({}, replica, stats_, now) {}

void Front::submit(Command command) {
  // The simulator's traffic is light, so in some seeds each command stands for many clients.
  for (int i = 0; world_.plan.seed % 4 == 0 && i < 200; ++i) service_.pacer.heard(1s);
  if (!command.pipelined || pipelines_.empty()) pipelines_.emplace_back(*this);
  pipelines_.back().requests.push_back(std::move(command));
}

Instant Front::serve(Instant now) {
  Instant due = kNever;
  for (Pipeline& pipeline : pipelines_) {
    for (; !pipeline.requests.empty(); pipeline.requests.pop_front(), ++pipeline.position) {
      Command& command = pipeline.requests.front();
      const std::array<std::uint64_t, 1> key{command.slot};
      const serving::Need need{.slot = command.slot,
                               .write = command.write,
                               .reads_lone_write = !command.write && replica_.has_lone_writes(key)};
      const serving::Decision decision = service_.admit(pipeline, need, now);
      if (const auto* wait = std::get_if<serving::Wait>(&decision)) {
        due = std::min(due, wait->until);
        break;
      }
      if (const auto* refusal = std::get_if<serving::Refusal>(&decision)) {
        world_.stage.trace(Detail::kCommands, node_, "    refuses a {} of slot {}: {}",
                           command.write ? "write" : "read", command.slot,
                           service_.router.error(*refusal).text);
        pipeline.refused = pipeline.refused | SlotSet(command.slot, command.slot);
        pipeline.replies.push_back({std::move(command)});
        service_.replies.pass(pipeline, 1);
      } else {
        execute(pipeline, command, now);
        due = now;
      }
    }
  }
  std::erase_if(pipelines_, [](const Pipeline& pipeline) {
    return pipeline.requests.empty() && pipeline.replies.empty();
  });
  return due;
}

void Front::execute(Pipeline& pipeline, const Command& command, Instant now) {
  const replication::View* view = replica_.view();
  QUORATE_CHECK(view != nullptr && replica_.leading());
  world_.records.check_server(node_, *view, command.slot);
  if (pipeline.refused.contains(command.slot))
    world_.stage.violate("a command overtook a refused one",
                         fmt::format("n{}, slot {}", node_, command.slot));
  const Execution execution =
      world_.history.execute(node_, view->epoch, command.slot, command.write, lists_.read(command.slot));
  std::string entries;
  if (command.write) lists_.append(command.slot, execution.value.last, command.padding, entries);
  world_.stage.trace(Detail::kCommands, node_, "    runs {}", execution_words(execution));

  serving::Replies& replies = service_.replies;
  const std::array<std::uint64_t, 1> key{command.slot};
  replication::Barrier barrier = replica_.executed(entries, key);
  if (command.publishes) barrier = replies.barrier_for_messages(pipeline, barrier);
  const Offset end = replica_.stats().status.position.offset;
  if (command.write)
    world_.wrote(execution.value.last, {node_, view->shard, {view->tenure, end}, view->min_copies});
  if (command.wait_for_disk) QUORATE_CHECK(replica_.request_sync() >= end);
  pipeline.replies.push_back({command, execution, end, view->tenure});
  replies.hold(pipeline, 1, barrier, {command.slot, command.write || command.publishes}, now);
  if (command.publishes)
    replies.hold_messages(barrier, 1, [this, execution](bool send) {
      if (send) world_.history.answer(execution);
    });
}

void Front::Pipeline::let_go(std::size_t size) {
  for (; size > 0; --size, replies.pop_front()) front.answer(std::move(replies.front()));
}

void Front::Pipeline::take_back(std::span<const serving::Verdict> verdicts) {
  for (const serving::Verdict& verdict : verdicts) {
    if (!verdict.instead) {
      let_go(verdict.size);
      continue;
    }
    front.replace(*this, replies.front(), *verdict.instead);
    replies.pop_front();
  }
}

void Front::answer(Reply reply) {
  if (!reply.execution) return tell(reply.command, Outcome::kRefused);
  world_.stage.trace(Detail::kCommands, node_, "    answers {}", execution_words(*reply.execution));
  if (reply.execution->value.length > world_.history.length(reply.command.slot))
    world_.check_copies_had(reply.execution->value.last, *replica_.view());
  world_.history.answer(*reply.execution);
  world_.answered(reply.tenure, reply.end);
  if (const replication::View& view = *replica_.view(); view.logger) {
    world_.history.make_durable(*reply.execution);
    if (view.imaged && reply.command.write) world_.history.make_logged(*reply.execution, *view.anchor);
  }
  tell(reply.command, Outcome::kDone);
  if (reply.command.wait_for_disk) awaiting_disk_.push_back(std::move(reply));
}

void Front::replace(Pipeline& pipeline, const Reply& reply, const serving::Refusal& refusal) {
  world_.stage.trace(Detail::kCommands, node_, "    abandons {}: {}", execution_words(*reply.execution),
                     service_.router.error(refusal).text);
  if (refusal.reason == resp::Reason::kUnconfirmedWrite) {
    world_.history.abandon(*reply.execution);
    return tell(reply.command, Outcome::kInDoubt);
  }
  world_.history.refuse(*reply.execution);
  pipeline.refused = pipeline.refused | SlotSet(reply.command.slot, reply.command.slot);
  tell(reply.command, Outcome::kRefused);
}

void Front::abandon() {
  service_.abandon();
  awaiting_disk_.clear();
}

void Front::watch_syncs() {
  for (; !awaiting_disk_.empty(); awaiting_disk_.pop_front()) {
    const Reply& reply = awaiting_disk_.front();
    if (!replica_.leading() || replica_.view()->tenure != reply.tenure) continue;
    if (replica_.synced() < reply.end) return;
    world_.stage.trace(Detail::kCommands, node_, "    has synced {}", execution_words(*reply.execution));
    world_.history.make_durable(*reply.execution);
  }
}

}  // namespace quorate::sim

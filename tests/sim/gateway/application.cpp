#include "sim/gateway/application.h"

namespace quorate::sim::gateways {

using Kind = Operation::Kind;

Application::Application(Stage& stage, History& history, unsigned number, Wire& wire,
                         const std::vector<std::string>& keys)
    : stage_(stage), history_(history), number_(number), wire_(wire), keys_(keys) {
  wire.user = this;
}

void Application::hang_up() {
  if (connected()) stage_.random.chance(0.5) ? wire_.reset() : wire_.finish();
}

Operation& Application::send(Operation operation, std::vector<std::string> command) {
  operation.client = number_;
  operation.sent_at = stage_.now();
  awaited_.push_back(&history_.emplace_back(std::move(operation)));
  stage_.trace(Detail::kCommands, kNobody, "client {} sends {} {} {}", number_, command[0],
               history_.back().key, history_.back().value);
  resp::Writer(wire_.output()).bulks(command);
  wire_.flush();
  return history_.back();
}

void Application::send_transaction(const std::string& key, std::optional<std::int64_t> watched_length) {
  const std::string value = fresh_value();
  send({"MULTI"});
  send({"RPUSH", key, value});
  send({Kind::kPush, 0, key, value, watched_length}, {"EXEC"});
}

void Application::flood(Duration period, bool with_repeats) {
  if (stopped_) return;
  flooding_ = true;
  wire_.splits_writes = false;
  for (int i = 0; i < kRequestsInFloodBatch; ++i) {
    const std::string key = stage_.pick(keys_);
    const std::string value = fresh_value();
    const std::uint64_t draw = stage_.random.below(with_repeats ? 10 : 9);
    if (draw < 5) send({Kind::kPush, 0, key, value}, {"RPUSH", key, value});
    if (draw >= 5 && draw < 8) send({Kind::kLength, 0, key}, {"LLEN", key});
    if (draw == 8) send_transaction(key, std::nullopt);
    if (draw == 9) send(under_once(key));
  }
  stage_.after(period, [=, this] { flood(period, with_repeats); });
}

void Application::send_batch() {
  if (!connected() || stopped_ || flooding_) return;
  if (next_step_) return std::exchange(next_step_, {})();
  Random& random = stage_.random;
  std::string key = stage_.pick(keys_);
  do {
    if (random.chance(0.3)) key = stage_.pick(keys_);
    const std::string value = fresh_value();
    const std::uint64_t draw = random.below(100);
    if (draw < 6) {
      send({Kind::kPush, 0, key, value, {}, true},
           {"EVAL", "return redis.call('rpush', ARGV[1], ARGV[2])", "0", key, value});
    } else if (draw < 35) {
      send({Kind::kPush, 0, key, value}, {"RPUSH", key, value});
    } else if (draw < 37) {
      send({Kind::kCount, 0, "", std::to_string(kSettledKeys)}, {"KEYS", "settled*"});
    } else if (draw < 70) {
      send({Kind::kLength, 0, key}, {"LLEN", key});
    } else if (draw < 73) {
      send({"PUBLISH", "news", value});
    } else if (draw < 77) {
      send_transaction(key, std::nullopt);
    } else if (draw < 83) {
      send({Kind::kOffer, 0, key + "queue", value}, {"RPUSH", key + "queue", value});
    } else if (draw < 89) {
      const std::string timeout = fmt::format("{:.3f}", seconds(stage_.any_scale(1ms, 300ms)));
      send({Kind::kTake, 0, key + "queue"},
           {"BLMOVE", key + "queue", key + "queuetaken", "LEFT", "RIGHT", timeout});
    } else if (draw < 96) {
      const Operation& watch = send({Kind::kNothing}, {"WATCH", key});
      next_step_ = [this, key, &watch, &read = send({Kind::kLength, 0, key}, {"LLEN", key})] {
        watch.done() && read.done() ? send_transaction(key, read.reply.integer) : void(send({"UNWATCH"}));
      };
    } else {
      const Operation& first = send({Kind::kNothing, 0, "a" + value}, {"SET", "a" + value, "1"});
      const Operation& second = send({Kind::kNothing, 0, "b" + value}, {"SET", "b" + value, "1"});
      next_step_ = [this, &first, &second] {
        if (!first.done() || !second.done()) return send_batch();
        send({Kind::kDelete, 0, first.key, second.key}, {"DEL", first.key, second.key});
      };
    }
  } while (!next_step_ && random.chance(0.8));
}

std::size_t Application::on_input(std::string_view bytes) {
  std::string_view left = bytes;
  for (resp::Reply reply; resp::read_reply(left, reply) == resp::ReadStatus::kComplete;) {
    stage_.trace(Detail::kCommands, kNobody, "client {} gets {}", number_, reply.describe());
    if (reply.elements.size() == 3 && reply.elements[0].text.ends_with("message")) {
      shard_messages += reply.elements[0].text == "smessage" ? 1 : 0;
      if (std::ranges::count(heard_, reply.elements[2].text) > 0)
        stage_.violate("a message came twice", reply.describe());
      heard_.push_back(reply.elements[2].text);
      continue;
    }
    if (awaited_.empty()) return stage_.violate("a reply came unasked", reply.describe()), bytes.size();
    Operation& operation = *awaited_.front();
    awaited_.pop_front();
    operation.reply = operation.kind == Kind::kPush && reply.elements.size() == 1 ? reply.elements[0] : reply;
    operation.answered_at = stage_.now();
    if (awaited_.empty()) stage_.after(stage_.any_scale(1us, 30ms), [this] { send_batch(); });
  }
  return bytes.size() - left.size();
}

}  // namespace quorate::sim::gateways

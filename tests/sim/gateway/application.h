// A client of a gateway. It sends a random batch of commands, waits for the replies, and retries nothing.
#pragma once

#include "sim/gateway/history.h"

namespace quorate::sim::gateways {

// So many keys are written once, before any fault.
inline constexpr unsigned kSettledKeys = 12;

class Application final : public gateway::SocketUser {
 public:
  Application(Stage& stage, History& history, unsigned number, Wire& wire,
              const std::vector<std::string>& keys);

  void start() { send_batch(); }
  // In place of start(): it sends a batch this often, in one piece, and waits for nothing.
  void flood(Duration period, bool with_repeats);
  static constexpr int kRequestsInFloodBatch = 3;
  // Its floods repeat this.
  static std::vector<std::string> under_once(const std::string& key) {
    return {"ONCE", key + "token", "600000", "INCR", key + "count"};
  }
  void stop() { stopped_ = true; }
  void send_in_one_piece() { wire_.splits_writes = false; }
  void hang_up();
  const Wire& wire() const { return wire_; }
  bool connected() const { return wire_.open(); }
  bool waiting() const { return connected() && !awaited_.empty(); }

  // Outside the batches.
  const Operation& send(std::vector<std::string> command) {
    return send({Operation::Kind::kNothing}, std::move(command));
  }
  const Operation& push(const std::string& key) {
    const std::string value = fresh_value();
    return send({Operation::Kind::kPush, 0, key, value}, {"RPUSH", key, value});
  }
  void read_length(const std::string& key) { send({Operation::Kind::kLength, 0, key}, {"LLEN", key}); }
  // The texts of its messages, in order.
  const std::vector<std::string>& heard() const { return heard_; }
  unsigned shard_messages = 0;
  Instant closed_at{};  // By its gateway.

 private:
  Operation& send(Operation operation, std::vector<std::string> command);
  void send_batch();
  void send_transaction(const std::string& key, std::optional<std::int64_t> watched_length);
  std::string fresh_value() const { return fmt::format("v{}", history_.size()); }

  std::size_t on_input(std::string_view bytes) override;
  void on_end_of_input() override {
    closed_at = stage_.now();
    wire_.drop();
  }
  void on_broken(std::string_view /*why*/) override { closed_at = stage_.now(); }

  Stage& stage_;
  History& history_;
  const unsigned number_;
  Wire& wire_;
  const std::vector<std::string>& keys_;
  std::deque<Operation*> awaited_;
  std::vector<std::string> heard_;
  Task next_step_;  // In place of a fresh batch.
  bool stopped_ = false;
  bool flooding_ = false;
};

}  // namespace quorate::sim::gateways

// One end of a simulated TCP connection. Bytes arrive in order, in random pieces and after random delays.
#pragma once

#include <deque>
#include <functional>
#include <string>

#include "gateway/core/host.h"
#include "sim/stage.h"

namespace quorate::sim::gateways {

class Wire final : public gateway::Socket {
 public:
  // `after_event` runs after each callback to the user.
  Wire(Stage& stage, Duration latency, Task after_event)
      : stage_(stage), latency_(latency), after_event_(std::move(after_event)) {}

  static void join(Wire& left, Wire& right);
  // Nothing arrives at this end until then. What was sent is still delivered, even if the sender has closed.
  void stall_until(Instant until) { stalled_until_ = std::max(stalled_until_, until); }
  Instant stalled_until() const { return stalled_until_; }
  // Both ends hear of it soon, and what is on its way may be lost.
  void reset();
  void pass_to(Task after_event) { after_event_ = std::move(after_event); }
  bool open() const { return user != nullptr; }
  Wire& peer() const { return *peer_; }

  resp::Buffer& output() override { return output_; }
  void flush() override;
  std::size_t unsent_bytes() const override { return output_.size(); }
  bool is_unacknowledged() const override {
    return stage_.now() < peer_->stalled_until_ && !peer_->arrivals_.empty();
  }
  os::PeerEnd peer_end() const override;  // The peer is on another machine.
  void turn_when_written() override {}
  std::size_t backlog_bytes() const override { return input_.size(); }
  std::uint64_t position_after(std::size_t consumed) override { return arrived_ - input_.size() + consumed; }
  std::uint64_t arrived() const override { return arrived_; }
  void offer_input() override;
  void pause_input(bool paused) override { paused_ = paused; }
  bool can_be_passed() const override { return true; }
  bool is_still() const override { return paused_; }
  void finish() override;
  void drop() override;

  gateway::SocketUser* user = nullptr;
  bool splits_writes = true;

 private:
  struct Arrival {
    enum class Kind { kBytes, kEnd, kReset } kind;
    std::string bytes;
  };

  void write();
  void expect(Arrival arrival);
  void deliver();

  Stage& stage_;
  const Duration latency_;
  Task after_event_;
  Wire* peer_ = nullptr;
  resp::Buffer output_;
  std::string input_;
  std::uint64_t arrived_ = 0;
  std::deque<Arrival> arrivals_;
  Instant stalled_until_{};
  bool writing_ = false;
  bool delivering_ = false;
  bool paused_ = false;
  bool ended_ = false;
};

}  // namespace quorate::sim::gateways

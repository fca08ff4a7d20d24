// Clients that wait for their turn at the gateway's thread, or at a shard that has fallen behind. Their
// requests stay in their input meanwhile, so those that are shed have never been sent.
#pragma once

#include "gateway/clients/call.h"

namespace quorate::gateway {

class Turns {
 public:
  explicit Turns(Parts& parts) : parts_(parts), loads_(parts.forwarder.loads()) {}

  // Clients::read calls these, in this order. The middle three are for each request.
  void begin_reading(Client& client, std::string_view input, Instant now);
  bool must_yield(Client& client) {
    if (spent_ < allowed_) [[likely]]
      return false;
    return wait_in(thread_, client), true;
  }
  // False if the call has been refused or put off.
  bool admits(Call& call) { return (loads_.empty() && !call.client.is_being_shed()) || examine(call); }
  void note_request(Client& client, std::size_t bytes, bool was_being_shed) {
    spent_ += kTimeToForward + kTimePerByte * bytes;
    if (was_being_shed) [[unlikely]]
      note_request_in_stretch(client);
  }
  void end_reading(Client& client, std::size_t bytes_read, std::size_t bytes_left, Instant now);

  void note_hang_up(Client& client, std::size_t bytes_left, Instant now);
  // As Origin::consents_to_shedding.
  bool consents_to_shedding(Client& client, ShardIndex shard, std::size_t requests, Instant now);
  static void leave(Client& client);
  // Returns when it is next due.
  Instant turn(Instant now) {
    if (!thread_.empty() || !loads_.empty()) return serve(now);
    spent_in_round_ = 0ns;
    return kNever;
  }

 private:
  using Nanos = std::chrono::nanoseconds;

  static constexpr Nanos kTimeToForward = 1500ns;
  static constexpr Nanos kTimePerByte = 1ns;

  Instant serve(Instant now);
  void note_request_in_stretch(Client& client);
  bool examine(Call& call);
  bool is_refused(const Call& call, Slot slot) const;
  bool refuse(Call& call, Slot slot);
  void wait_in(overload::Scheduler& queue, Client& client);
  void join(overload::Scheduler& queue, Client& client, Instant now) const;
  // With no shard, the gateway itself is overloaded.
  void shed(Client& client, ShardIndex shard, Instant now) const;
  void serve_next(overload::Scheduler& queue, const Load* load, Instant now);
  void sweep(Load& load, Instant now);
  void judge_excuse(Instant now);

  Parts& parts_;
  Loads& loads_;
  overload::Scheduler thread_;
  overload::Resends resends_{parts_.table};
  Instant excused_at_ = Instant::min();
  overload::Excuse excuse_;
  Instant next_judging_ = Instant::min();
  Instant next_turn_of_aside_ = Instant::min();
  Nanos spent_in_round_{};

  // Of the client that is being read. The thread's time is reckoned from counts, which saves reading a clock.
  const overload::Scheduler* in_turn_of_ = nullptr;
  overload::Scheduler* waits_in_ = nullptr;
  Nanos allowed_{};
  Nanos spent_{};
  Nanos spent_at_shards_{};
  bool refused_ = false;  // Its present request.
};

}  // namespace quorate::gateway

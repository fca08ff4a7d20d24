#include "node/upkeep.h"

#include "os/cluster_time.h"

namespace quorate::node {
namespace {

using replication::Gate;

// A thread that never sleeps delays those that it wakes, which the kernel likes to put on the same core.
constexpr Duration kPauseInFreeing = 250us;
// Expiry makes up for this much of a long turn, so that it keeps pace with a node that is never idle.
constexpr Duration kMaxExpiryArrears = 1ms;

std::optional<feed::Doubt> doubt_of_time() {
  const std::optional<os::TimeError> error = os::cluster_time_error();
  if (!error) return std::nullopt;
  const auto millis = [](Duration span) {
    return static_cast<std::uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(span).count());
  };
  return feed::Doubt{millis(error->later), millis(error->earlier)};
}

}  // namespace

Instant Upkeep::tick(Instant now) {
  replica_.set_time_doubt(doubt_of_time());
  if (now >= next_session_sweep_) sweep_sessions(now);
  while (now >= next_expiry_ && replica_.leading()) expire(now);
  if (data_.free_in_pace()) return now + kPauseInFreeing;
  return std::min(defragmenter_.step(now, hurry_), replica_.leading() ? next_expiry_ : kNever);
}

void Upkeep::sweep_sessions(Instant now) {
  next_session_sweep_ = now + keyspace::Keyspace::kSweepSessionsEvery;
  if (!replica_.leading() || data_.served().empty() || data_.sessions().sessions().empty()) return;
  const Slot slot = data_.served().ranges().front().first;
  // A standby gets its source's sessions with the writes, and forgets them by itself.
  if (const Gate gate = replica_.gate(slot, true, now); gate != Gate::kOpen && gate != Gate::kStandby) return;
  data_.begin(slot, os::cluster_micros() / 1000);
  data_.sweep_sessions();
  replicate();
}

void Upkeep::expire(Instant now) {
  data_.begin(0, os::knows_cluster_time() ? os::cluster_micros() / 1000 : 0);  // Nothing is due at zero.
  next_expiry_ = std::max(next_expiry_, now - kMaxExpiryArrears) + data_.expire_step([&](Slot slot) {
    return !imports_.under_way() && replica_.gate(slot, true, now) == Gate::kOpen;
  });
  replicate();
}

void Upkeep::replicate() {
  if (const std::string_view entries = data_.end(); !entries.empty())
    dispatcher_.hold_messages(replica_.executed(entries, data_.written_keys()));
}

}  // namespace quorate::node

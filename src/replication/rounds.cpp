#include "replication/rounds.h"

#include <algorithm>

#include "base/testing.h"

namespace quorate::replication {

Rounds::Rounds(Context& context, Instant now)
    : context_(context), sealed_end_(context.copy.end()), sealed_at_(now), stalled_at_(now) {}

Round Rounds::executed(std::string_view entries) {
  if (!entries.empty()) context_.copy.executed(entries);
  wanted_ = true;
  crowd_ += in_flight_.empty() ? 0 : 1;
  return sealed().next();
}

std::optional<Round> Rounds::execute(std::string_view entries) {
  if (!context_.copy.stream().dataset.apply(entries)) return std::nullopt;
  return executed(entries);
}

bool Rounds::seal(Instant now) {
  Copy& copy = context_.copy;
  if (now < seal_at()) return false;
  const bool needs_sync = context_.options.ack_after_disk || context_.view->in_sync.size() == 1;
  context_.last_round = sealed().next();
  in_flight_.push_back(
      {sealed(), copy.end(), copy.flush(needs_sync), needs_sync, copy.end() == sealed_end_, wanted_, now});
  ++context_.counters.rounds;
  wanted_ = false;
  crowd_ = 0;
  sealed_end_ = copy.end();
  sealed_at_ = now;
  return true;
}

Instant Rounds::seal_at() const {
  const Options& options = context_.options;
  // A crowd shows that more commands are on their way. A client that waits for each reply never makes one.
  if (in_flight_.empty() && crowd_ < options.round_crowd)
    return wanted_ ? sealed_at_ : sealed_at_ + options.timing.heartbeat;
  if (!wanted_ || in_flight_.size() >= options.rounds_in_flight) return kNever;
  const std::uint64_t bytes = context_.copy.end() - sealed_end_;
  if (bytes == 0 && std::ranges::any_of(in_flight_, &Sealed::empty)) return kNever;
  return bytes >= options.step_bytes() / 4 ? sealed_at_ : sealed_at_ + options.round_gap;
}

Instant Rounds::due() const {
  // Where rounds are quick an acknowledgement comes first, and a timer would be set for nothing.
  return in_flight_.empty() || round_time_ > 2 * context_.options.round_gap ? seal_at() : kNever;
}

LogMark Rounds::log_reach(const Sealed& sealed) const {
  Disk& disk = context_.copy.disk();
  return sealed.needs_sync ? disk.synced() : disk.kept();
}

bool Rounds::logged(const Sealed& sealed) const {
  return sealed.mark <= log_reach(sealed) || QUORATE_BROKEN("S14_ack_before_log");
}

void Rounds::confirm(Round acknowledged, Instant now) {
  const Round before = confirmed_;
  for (; !in_flight_.empty(); in_flight_.pop_front()) {
    const Sealed& oldest = in_flight_.front();
    const bool waived = QUORATE_BROKEN("S1_async") || (oldest.empty && QUORATE_BROKEN("S1_read"));
    if ((oldest.round > acknowledged && !waived) || !logged(oldest)) break;
    confirmed_ = oldest.round;
    round_time_ += (now - oldest.at - round_time_) / 8;
    context_.copy.commit(oldest.end);
    if (oldest.at >= stalled_at_) fresh_until_ = now + context_.timing().fresh_for;
  }
  if (confirmed_ == before) return;
  context_.copy.apply_committed();  // Only the tenure's opening entry can be waiting.
  context_.host.release(confirmed_);
}

// Where a round takes longer than the heartbeat, one is always in flight.
bool Rounds::drained() const {
  return !wanted_ &&
         std::ranges::all_of(in_flight_, [](const Sealed& each) { return each.empty && !each.wanted; });
}

Instant Rounds::waiting_for_log_since(Instant now) {
  if (in_flight_.empty() || logged(in_flight_.front())) return kNever;
  const LogMark reach = log_reach(in_flight_.front());
  if (std::exchange(log_reached_, reach) != reach) log_moved_at_ = now;
  return std::max(in_flight_.front().at, log_moved_at_);
}

}  // namespace quorate::replication

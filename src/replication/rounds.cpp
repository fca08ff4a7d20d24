#include "replication/rounds.h"

#include <algorithm>

#include "base/check.h"
#include "base/testing.h"

namespace quorate::replication {
namespace {

// If so many commands came during a round, the next one waits this long for the clients that it released.
constexpr unsigned kCrowdOfPipelines = 32;
constexpr Duration kClientsReturnWithin = 150us;
// A slow disk delays a read by no more than this.
constexpr Duration kLongestRide = 2ms;

}  // namespace

Rounds::Rounds(Context& context, Instant now)
    : context_(context),
      recent_writes_(QUORATE_BROKEN("N1_inherited") ? Offset() : context.copy.end()),
      shown_(context.copy.stream().commit),
      sealed_end_(context.copy.end()),
      sealed_at_(now),
      confirmed_(context.last_round),
      committed_(context.last_round),
      stalled_at_(now) {}

// A follower learns the rule from the latest round that it is sent, so the rounds before must obey it too
// (N2).
void Rounds::view_changed() {
  quickest_round_ = Duration::max();
  // Until the followers have marked their logs again, a power cut needs an operator.
  if (context_.copy.follow_rule(context_.view->ack_after)) wanted_ = urgent_ = true;
  if (context_.view->ack_after != AckAfter::kDisk || uncommitted_.empty()) return;
  for (Sealed& sealed : uncommitted_) sealed.needs_sync = true;
  must_sync_ = sealed_end_;
  context_.copy.flush(true);
}

void Rounds::follow_anchor() {
  const bool wants_images = context_.view->anchor && context_.view->imaged;
  if (wants_images && !imager_) imager_.emplace(context_);
  if (wants_images || !imager_) return;
  imager_->stop();
  imager_.reset();
  wanted_ = true;
}

// A lone write is shown as soon as a logger is named, and that must wait for its image as well.
void Rounds::start_images() {
  if (!imager_ || imager_->started()) return;
  imager_->start();
  recent_writes_.note({}, context_.copy.end());
  wanted_ = true;
}

void Rounds::continue_image() {
  imager_->step();
  wanted_ = true;
}

Barrier Rounds::executed(std::string_view entries, const Footprint& keys) {
  Copy& copy = context_.copy;
  wanted_ = true;
  crowd_ += confirmed_ < sealed() ? 1 : 0;
  if (!entries.empty()) {
    if (std::exchange(marked_time_, context_.time) != context_.time)
      mark(feed::TimeMark{marked_time_, followed_, context_.time_doubt});
    imager_ ? imager_->executed(entries) : copy.executed(entries);
    recent_writes_.note(keys, copy.end());
    return {sealed().next(), copy.end()};
  }
  // Looking a key up costs a cache miss, and gains nothing while every write is durable.
  Offset seen = keys && shown_ < copy.end() ? recent_writes_.last_among(*keys) : copy.end();
  if (QUORATE_BROKEN("N1_seen")) seen = recent_writes_.last_among({});
  return {QUORATE_BROKEN("S1_read") ? confirmed_ : sealed().next(), seen};
}

std::optional<Round> Rounds::execute(std::string_view entries) {
  if (!context_.copy.stream().dataset.apply(entries)) return std::nullopt;
  return executed(entries, {}).round;
}

void Rounds::mark(const feed::Mark& mark) {
  wanted_ = true;
  if (context_.time != 0) context_.copy.add_mark(mark);
}

bool Rounds::seal(Instant now) {
  Copy& copy = context_.copy;
  if (now < seal_at()) return false;
  const bool empty = copy.end() == sealed_end_;
  const bool heartbeat = !wanted_ || (committed_ < sealed() && now >= heartbeat_at());
  // Reads go on while a disk hangs, and their rounds must not pile up.
  if (empty && last_empty_ == sealed() && confirmed_ == sealed() && uncommitted_.size() > 1)
    uncommitted_.pop_back();
  context_.last_round = sealed().next();
  uncommitted_.push_back({sealed(), copy.end(), copy.flush(needs_sync()), needs_sync(), now, context_.time});
  ++context_.counters.rounds;
  if (needs_sync()) must_sync_ = copy.end();
  if (std::exchange(urgent_, false) || heartbeat || leisurely() || !needs_sync()) last_urgent_ = sealed();
  if (std::exchange(riding_, false)) last_riding_ = sealed();
  if (empty) last_empty_ = sealed();
  if (std::exchange(wanted_, false)) last_wanted_ = sealed();
  crowd_ = 0;
  sealed_end_ = copy.end();
  sealed_at_ = now;
  return true;
}

void Rounds::check_offsets() const {
  const Stream& stream = context_.copy.stream();
  QUORATE_CHECK(shown_ <= stream.commit && stream.commit <= sealed_end_ && sealed_end_ <= stream.end());
  QUORATE_CHECK(must_sync_ <= sealed_end_);
  QUORATE_CHECK(committed_ <= confirmed_ && confirmed_ <= sealed());
}

Instant Rounds::heartbeat_at() const {
  return sealed_at_ + (has_riders() ? kLongestRide : context_.timing().heartbeat);
}

Instant Rounds::seal_at() const {
  const Options& options = context_.options;
  const std::uint64_t in_flight = sealed().value - confirmed_.value;
  // The rounds in flight may be waiting for a sync, and a read must not queue behind them.
  const bool overtakes = last_urgent_ <= confirmed_;
  const Instant heartbeat = overtakes ? heartbeat_at() : kNever;
  if (!wanted_) return heartbeat;
  if (context_.pause) return sealed_at_;  // No more commands will join it.
  const std::uint64_t bytes = context_.copy.end() - sealed_end_;
  const bool full = bytes >= options.frame_bytes;
  if (gathers_pipelines() && committed_ == sealed() && crowd_ >= kCrowdOfPipelines && !full)
    return committed_at_ + kClientsReturnWithin;
  const bool hurried = (urgent_ || leisurely()) && overtakes;
  // A disk takes one write at a time. So where followers are near, a round gains nothing by leaving during a
  // sync.
  const bool near = quickest_round_ <= 2 * options.round_gap;
  if (near && needs_sync() && committed_ < sealed() && !full && !hurried) return heartbeat;
  const Instant earliest = full ? sealed_at_ : rests_until();
  // A crowd shows that more commands are on their way. A client that waits for each reply never makes one.
  if (in_flight == 0 && crowd_ < options.round_crowd) return earliest;
  const bool enough = in_flight >= options.rounds_in_flight || (bytes == 0 && last_empty_ > confirmed_);
  if (enough && !hurried) return heartbeat;
  return bytes >= options.step_bytes() / 4 ? earliest : std::max(earliest, sealed_at_ + options.round_gap);
}

// Where writes wait for two rounds, those may come sooner than the pace.
Instant Rounds::rests_until() const {
  const Duration gap = write_share_.scaled(context_.pace);
  return sealed_at_ + (leisurely() && needs_sync() ? gap : std::max(gap, context_.pace));
}

Instant Rounds::due() const {
  if (has_riders()) return seal_at();
  // Where rounds are quick an acknowledgement comes first, and a timer would be set for nothing.
  const bool answer_comes = last_urgent_ > confirmed_ || (confirmed_ < sealed() && wanted_ && !urgent_);
  return answer_comes && context_.pace == 0us && round_time_ <= 2 * context_.options.round_gap ? kNever
                                                                                               : seal_at();
}

LogMark Rounds::log_reach(const Sealed& sealed) const {
  return sealed.needs_sync ? context_.copy.disk().synced() : context_.copy.acknowledgeable();
}

bool Rounds::logged(const Sealed& sealed) const {
  return sealed.mark <= log_reach(sealed) || QUORATE_BROKEN("S14_ack_before_log");
}

void Rounds::confirm(Round acknowledged, Offset synced, Instant now) {
  const Stream& stream = context_.copy.stream();
  const Progress before{confirmed_, shown_};
  advance_confirmed(QUORATE_BROKEN("S1_async") ? sealed() : acknowledged, now);
  advance_commit(synced, now);
  shown_ = std::max(shown_, imager_ ? imager_->shown_of(stream.commit) : stream.commit);
  if (confirmed_ == before.confirmed && shown_ == before.durable) return;
  context_.copy.apply_committed();  // Only the tenure's opening entry can be waiting.
  context_.host.release({confirmed_, shown_});
}

void Rounds::advance_confirmed(Round acknowledged, Instant now) {
  if (acknowledged <= confirmed_) return;
  const Sealed& latest = uncommitted_[uncommitted_.size() - 1 - (sealed().value - acknowledged.value)];
  confirmed_ = acknowledged;
  quickest_round_ = std::min(quickest_round_, now - latest.at);
  round_time_ += (now - latest.at - round_time_) / 8;
  if (latest.at >= stalled_at_) readable_until_ = now + context_.timing().fresh_for;
}

void Rounds::advance_commit(Offset synced, Instant now) {
  for (; !uncommitted_.empty(); uncommitted_.pop_front()) {
    const Sealed& oldest = uncommitted_.front();
    const bool unsynced = oldest.needs_sync && oldest.end > synced && !QUORATE_BROKEN("S14_ack_before_log");
    if (oldest.round > confirmed_ || unsynced || !logged(oldest)) break;
    committed_ = oldest.round;
    committed_at_ = now;
    committed_time_ = oldest.time;
    context_.copy.commit(oldest.end);
    if (oldest.at < stalled_at_) continue;
    writable_until_ = readable_until_;
    recovering_ = false;
  }
}

// A starved loop stalls during every round. If each stall called for a further round, no command would ever
// run.
void Rounds::stalled(Instant now, Duration length) {
  if (!std::exchange(recovering_, true) || length >= context_.timing().timely) stalled_at_ = now;
}

bool Rounds::awaits_only_log(Offset followers_synced) const {
  if (uncommitted_.empty()) return false;
  const Sealed& oldest = uncommitted_.front();
  return oldest.round <= confirmed_ && (!oldest.needs_sync || oldest.end <= followers_synced);
}

Instant Rounds::waiting_for_log_since(Instant now) {
  if (uncommitted_.empty() || logged(uncommitted_.front())) return kNever;
  const LogMark reach = log_reach(uncommitted_.front());
  if (std::exchange(log_reached_, reach) != reach) log_moved_at_ = now;
  return std::max(uncommitted_.front().at, log_moved_at_);
}

}  // namespace quorate::replication

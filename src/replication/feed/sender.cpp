#include "replication/feed/sender.h"

#include <ranges>

#include "base/testing.h"
#include "replication/context.h"

namespace quorate::feed {
namespace {

// A feed's time never falls, so it stands still for as long as the clocks have been set back.
constexpr Millis kLongestStepBack = 5000;
constexpr const char* kBeyondHistory = "their shard's history does not reach the last change that was read";

bool is_undated(const Mark& mark) {
  const auto* time = std::get_if<TimeMark>(&mark);
  const auto* arrival = std::get_if<Arrival>(&mark);
  return (time != nullptr && time->time == kUndated) || (arrival != nullptr && arrival->time == kUndated);
}

}  // namespace

Sender::Sender(replication::Context& context, std::function<Watermark()> watermark, ClusterId cluster,
               const Request& request)
    : context_(context),
      watermark_(std::move(watermark)),
      cluster_(cluster),
      gather_(std::min<Duration>(std::chrono::milliseconds(request.gather_ms), kKeepAlive)),
      asked_(request.parts) {}

void Sender::begin(const SlotSet& owned) {
  for (const Part& part : std::exchange(asked_, {})) locate(part, owned);
  if (!starts_.empty()) tap_.emplace(context_.copy, starts_.begin()->first);
}

// C3: the last Arrival before a shard served a slot is of a move that was not abandoned.
void Sender::locate(const Part& part, const SlotSet& owned) {
  const replication::View& view = *context_.view;
  const replication::Stream& stream = context_.copy.stream();
  const bool asks_owner = !part.via || !part.cursor;
  SlotSet left = asks_owner ? part.slots & owned : part.via->shard == view.shard ? part.slots : SlotSet();
  if (const SlotSet others = part.slots - left; !others.empty()) {
    const bool splits_copy = !part.cursor && !left.empty();
    ready_.push_back(splits_copy ? Frame(Loss{others, "they are not with the other slots of their copy"})
                                 : Referral{{others, part.cursor, part.via}});
  }
  if (left.empty()) return;
  if (!part.cursor) {
    slots_ = left;
    copying_ = true;
    recoveries_ = *known_recoveries_;
    snapshot_ = stream.dataset.snapshot(slots_);
    tap_.emplace(context_.copy, stream.end());
    return;
  }

  const Cursor& cursor = *part.cursor;
  const auto is_here = [&](const Place& place) {
    return place.shard == view.shard && place.position.offset <= stream.end() &&
           stream.history.position(place.position.offset) == place.position;
  };
  if (part.via && !is_here(*part.via))
    return void(ready_.emplace_back(Loss{left, "a shard that had them has another history now"}));
  // Such a cursor cannot be ordered against the landings, and one from before it would repeat old changes.
  if (cursor.place.shard == view.shard && !is_here(cursor.place))
    return void(ready_.emplace_back(Loss{left, kBeyondHistory}));
  for (const MarkIndex::Landing& landing : std::views::reverse(stream.marks.landings())) {
    const SlotSet landed = landing.slots & left;
    if (landed.empty() || (part.via && landing.at >= part.via->position.offset)) continue;
    if (is_here(cursor.place) && landing.at < cursor.place.position.offset) break;
    left = left - landed;
    if (landing.source.shard == cursor.place.shard &&
        (landing.source.position <= cursor.place.position || QUORATE_BROKEN("C3_source"))) {
      start_at(landing.at, {landed, cursor, true});
    } else {
      ready_.emplace_back(Referral{{landed, cursor, landing.source}});
    }
  }
  if (left.empty()) return;
  if (is_here(cursor.place) && !cursor.departed)
    return start_at(cursor.place.position.offset, {left, cursor});
  ready_.emplace_back(Loss{left, kBeyondHistory});
}

// C5: the stream reads on across a recovery as if the writes that it dropped had never been acknowledged.
void Sender::start_at(Offset offset, Start start) {
  const replication::Stream& stream = context_.copy.stream();
  if (stream.history.position(offset).tenure < context_.view->recovery && !QUORATE_BROKEN("C5_recovery")) {
    ready_.emplace_back(Loss{start.slots, "a recovery of their shard may have dropped changes"});
  } else if (offset >= stream.backlog.start() || context_.copy.log_index().find(offset)) {
    starts_.emplace(offset, std::move(start));
  } else {
    ready_.emplace_back(Loss{start.slots, "their shard no longer has that part of its log"});
  }
}

bool Sender::step(std::vector<Frame>& frames, Instant now) {
  if (!asked_.empty() && watermark_().time > 0 && known_recoveries_) begin(watermark_().slots);
  if (!asked_.empty() && now >= sent_at_ + kKeepAlive) ready_.emplace_back(Batch{});
  bool more = tap_ && (copying_ ? copy_step() : follow_step(now >= sent_at_ + gather_));
  if (tap_ && tap_->failed()) lose_all("their shard no longer has that part of its log");
  if (tap_ && (run_bytes_ >= context_.options.step_bytes() || now >= sent_at_ + kKeepAlive))
    flush(tap_->at());
  if (tap_ && slots_.empty()) {
    snapshot_.reset();
    if (starts_.empty()) {
      tap_.reset();
    } else if (tap_->at() < starts_.begin()->first) {
      tap_.emplace(context_.copy, starts_.begin()->first);
      more = true;
    }
  }
  if (!ready_.empty()) sent_at_ = now;
  std::ranges::move(ready_, std::back_inserter(frames));
  ready_.clear();
  return more && tap_;
}

Instant Sender::due() const {
  const bool has_news = tap_ && !copying_ && !goal_ && tap_->at() < watermark_().end;
  return sent_at_ + (has_news ? gather_ : kKeepAlive);
}

bool Sender::in_bulk() const {
  return tap_ &&
         (snapshot_ || tap_->at() + 16 * context_.options.frame_bytes < context_.copy.stream().commit);
}

std::optional<Offset> Sender::needs() const { return tap_ ? std::optional(tap_->read_end()) : std::nullopt; }

// A piece shows the stream's very end, so a copy holds writes that are not committed. It therefore gets its
// cursor only once they are (C1).
bool Sender::copy_step() {
  if (!snapshot_) {
    const Watermark mark = watermark_();
    if (mark.end < tap_->at()) return false;
    flush(tap_->at());
    copying_ = false;
    flush(tap_->at());
    return true;
  }
  if (!pinned_ && tap_->at() < context_.copy.end()) return read_stream(context_.copy.end());
  std::string piece;
  const auto step = snapshot_->next(piece, context_.options.step_bytes());
  take(piece, tap_->at());
  pinned_ = step == replication::SnapshotCursor::Step::kPinned;
  if (step == replication::SnapshotCursor::Step::kDone) {
    snapshot_.reset();
    time_ = std::max(time_, context_.time);
  }
  return true;
}

// It keeps to one watermark until it has reached it, so that a reader that stays behind still gets them (C2).
bool Sender::follow_step(bool is_due) {
  const replication::View& view = *context_.view;
  if (!goal_) {
    // A shard that gives away its last slots is soon gone, with whatever it has not sent.
    if (!is_due && !view.outgoing &&
        context_.copy.stream().commit < tap_->at() + context_.options.frame_bytes)
      return false;
    goal_ = watermark_();
    goal_recoveries_ = *known_recoveries_;
  }
  join_starts(tap_->at(), nullptr, tap_->at());
  if (tap_->at() < goal_->end) return read_stream(goal_->end);

  const Watermark goal = *std::exchange(goal_, std::nullopt);
  if (goal.time != 0 && context_.time + kLongestStepBack < time_)
    return lose_all("the cluster's clocks were set back"), false;
  // A purge that finds nothing to delete leaves no Departure. A drop follows the commit of its slots' last
  // change, so nothing of them lies beyond the present watermark.
  if (const SlotSet gone = slots_ - view.slots - (view.incoming ? view.incoming->slots : SlotSet());
      !gone.empty() && watermark_().time != 0 && watermark_().end <= tap_->at())
    depart(gone, tap_->at());
  const bool advances = goal.time > through_ && !slots_.empty() && (slots_ - goal.slots).empty();
  if (advances) {
    through_ = goal.time;
    recoveries_ = goal_recoveries_;
    time_ = std::max(time_, through_);
  }
  if (advances || !runs_.empty()) flush(tap_->at());
  return gather_ == 0us && watermark_().end > tap_->at();
}

bool Sender::read_stream(Offset limit) {
  const Offset at = tap_->at();
  take(tap_->take(limit), at);
  if (tap_ && (tap_->is_stuck_before(limit) || (!starts_.empty() && starts_.begin()->first < tap_->at())))
    lose_all("the last change that was read ends at no request");
  return tap_ && !tap_->awaits_disk();
}

// Neighbouring entries that it passes on are added together.
void Sender::take(std::string_view entries, Offset at) {
  const char* unadded = entries.data();
  while (const std::optional<Entry> entry = take_entry(entries)) {
    const Offset here = std::exchange(at, at + entry->whole.size());
    const auto add_up_to_here = [&](const char* next) {
      add({std::exchange(unadded, next), entry->whole.data()});
    };
    if (!starts_.empty() && starts_.begin()->first == here) {
      add_up_to_here(entry->whole.data());
      join_starts(here, nullptr, here);
    }
    if (entry->slot == kLibrarySlot ? !entry->is_mark()
                                    : slots_.contains(entry->slot) && !entry->is_of_messages())
      continue;
    add_up_to_here(entries.data());
    const std::optional<Mark> mark = mark_in(*entry);
    if (!mark) continue;
    if (is_undated(*mark)) {
      if (!runs_.empty()) flush(here);
      return lose_all("their shard took writes while its clock could not be checked");
    }
    if (const auto* time = std::get_if<TimeMark>(&*mark)) date_by(*time);
    if (const auto* departure = std::get_if<Departure>(&*mark)) depart(departure->slots & slots_, here);
    if (const auto* arrival = std::get_if<Arrival>(&*mark)) join_starts(here, arrival, at);
  }
  add({unadded, entries.data()});
}

// A feed's time never falls, so it may be further ahead than the mark's own.
void Sender::date_by(const TimeMark& mark) {
  time_ = std::max(time_, mark.time);
  doubt_ = mark.doubt;
  if (doubt_) doubt_->earlier += time_ - mark.time;
}

void Sender::add(std::string_view entries) {
  if (entries.empty() || slots_.empty()) return;
  const Millis time = copying_ ? 0 : time_;
  if (runs_.empty() || runs_.back().time != time) runs_.push_back({time});
  runs_.back().entries += entries;
  run_bytes_ += entries.size();
  if (doubt_) doubt_of_runs_ = doubt_->joined(doubt_of_runs_.value_or(Doubt()));
}

// Slots that arrive get this shard's library first, in a batch of their own.
void Sender::join_starts(Offset at, const Arrival* arrival, Offset next) {
  for (auto each = starts_.begin(); each != starts_.end() && each->first == at;) {
    const Start& start = each->second;
    if (start.arrives != (arrival != nullptr)) {
      ++each;
      continue;
    }
    if (!runs_.empty()) flush(next);
    time_ = std::max({time_, start.cursor.through, arrival != nullptr ? arrival->time : start.cursor.time});
    through_ = slots_.empty() ? start.cursor.through : std::min(through_, start.cursor.through);
    recoveries_ = slots_.empty() ? start.cursor.recoveries : std::min(recoveries_, start.cursor.recoveries);
    if (!doubt_) doubt_ = start.cursor.doubt;
    slots_ = slots_ | start.slots;
    if (arrival != nullptr)
      ready_.emplace_back(Batch{start.slots, {{time_, std::string(arrival->library)}}, cursor_at(next)});
    each = starts_.erase(each);
  }
}

void Sender::depart(const SlotSet& slots, Offset at) {
  if (slots.empty()) return;
  flush(at);
  Cursor cursor = cursor_at(at);
  cursor.departed = true;
  ready_.push_back(copying_ ? Frame(Loss{slots, "they moved during their copy"}) : Referral{{slots, cursor}});
  slots_ = slots_ - slots;
}

void Sender::flush(Offset at) {
  const std::optional<Cursor> cursor = copying_ ? std::nullopt : std::optional(cursor_at(at));
  ready_.emplace_back(Batch{slots_, std::exchange(runs_, {}), cursor});
  doubt_of_runs_.reset();
  run_bytes_ = 0;
}

Cursor Sender::cursor_at(Offset at) const {
  return {cluster_,
          {context_.view->shard, context_.copy.stream().history.position(at)},
          false,
          time_,
          through_,
          recoveries_,
          runs_.empty() ? context_.time_doubt : doubt_of_runs_};
}

void Sender::lose_all(const char* why) {
  for (const auto& [offset, start] : starts_) slots_ = slots_ | start.slots;
  ready_.emplace_back(Loss{slots_, why});
  stop();
}

void Sender::stop() {
  asked_.clear();
  snapshot_.reset();
  tap_.reset();
}

}  // namespace quorate::feed

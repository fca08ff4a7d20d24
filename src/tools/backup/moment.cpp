#include "tools/backup/moment.h"

#include <fmt/core.h>

#include <ranges>
#include <set>

#include "tools/backup/times.h"

namespace quorate::tools {
namespace {

constexpr std::size_t kMostSpansShown = 10;

// A slot that moves is dated by another shard's clock. So each slot ends at its own first change that is too
// late, and is then in a state that it once had, whatever those clocks said.
void read_until(const std::shared_ptr<HeldFiles>& held, const ShareFolder& share, const TrackState& track,
                const SlotSet& slots, Millis time, const std::shared_ptr<Shortfall>& shortfall,
                EntrySource::Visit visit) {
  const std::string base = ShareFolder::base_name(track.id);
  held->pin(share.path() / base);  // Pruning leaves a track's changes for as long as its base.
  storage::read_part(held->read(share.path() / base), share.path(), {base, {}, track.base_bytes},
                     [&](std::string_view entries) { visit(entries, slots); });
  std::vector<bool> ended;
  Millis cut = time;
  const auto take = [&](const feed::Batch& batch) {
    const std::optional<feed::Doubt> doubt = shortfall && batch.cursor ? batch.cursor->doubt : std::nullopt;
    // Once it has left a change out, it takes no later one of the same shard for having a better clock.
    cut = std::min(ended.empty() ? time : cut, time - doubt.value_or(feed::Doubt()).later);
    if (shortfall && !batch.runs.empty() && batch.runs.back().time >= cut) shortfall->add(doubt);
    for (const feed::Run& run : batch.runs) {
      if (run.time < cut && ended.empty()) {
        visit(run.entries, batch.slots);
        continue;
      }
      ended.resize(kSlotCount);
      for (std::string_view rest = run.entries; const std::optional<Entry> entry = take_entry(rest);) {
        const bool has_keys = entry->slot < kSlotCount;
        if (has_keys && run.time >= cut) ended[entry->slot] = true;
        if (has_keys ? !ended[entry->slot] : run.time < cut) visit(entry->whole, batch.slots);
      }
    }
  };
  SlotSet left = slots;
  for (std::uint64_t file = track.id.first_file; !left.empty(); ++file) {
    const TrackState state = share.read(*held, file, track.id, take);
    const SlotSet reached = left & state.slots_at(time);
    for (const TrackState::Reach& reach : state.reaches) {
      if (shortfall && !(reach.slots & reached).empty()) shortfall->add(reach.cursor.doubt);
    }
    left = left - reached;
  }
}

// A track that was lost when the clocks were set back claims times that have yet to come. It knows no more
// than the newest track of the same slots.
std::vector<TrackState> without_false_futures(std::vector<TrackState> tracks) {
  std::vector<Millis> newest(kSlotCount);
  for (TrackState& track : std::views::reverse(tracks)) {
    for (TrackState::Reach& reach : track.reaches) {
      reach.slots.for_each([&](Slot slot) {
        if (newest[slot] == 0) newest[slot] = std::max(reach.cursor.through, track.from);
        if (reach.lost) reach.cursor.through = std::min(reach.cursor.through, newest[slot]);
      });
    }
  }
  return tracks;
}

// Gives each slot that the track covers at some time, with the last such time.
void for_each_end(const TrackState& track, absl::FunctionRef<void(Slot, Millis)> visit) {
  for (const TrackState::Reach& reach : track.reaches) {
    if (reach.cursor.through > track.from)
      reach.slots.for_each([&](Slot slot) { visit(slot, reach.cursor.through); });
  }
}

}  // namespace

void Shortfall::add(const std::optional<feed::Doubt>& doubt) {
  const std::lock_guard lock(mutex_);
  unknown_ |= !doubt;
  widest_ = widest_.joined(doubt.value_or(feed::Doubt()));
}

std::string Shortfall::describe() const {
  const std::lock_guard lock(mutex_);
  if (unknown_) {
    return "The backup has no bound on its primaries' clocks for that time, so the restore may be off by 10 "
           "ms or "
           "more, either way";
  }
  return fmt::format("It has no write that was sent later, and may lack those of the last {} ms before",
                     std::uint64_t{widest_.later} + widest_.earlier);
}

FollowedBackup::FollowedBackup(std::filesystem::path folder, SlotSet wanted)
    : folder_(std::move(folder)), wanted_(std::move(wanted)) {
  for (const ShareFolder& share : ShareFolder::all_in(folder_)) {
    // The list is read first, since a running backup only adds to what it names.
    const std::optional<std::vector<TrackState>> listed = share.last_listed();
    if (listed) std::ranges::copy(without_false_futures(*listed), std::back_inserter(last_listed_));
    const std::vector<TrackState> found = share.tracks(damage_);
    recovered_ = recovered_ | recovered_since(0, found);
    for (TrackState& track : without_false_futures(found)) {
      ends_in_damage_ |= !listed && !(track.live_slots() & wanted_).empty();
      tracks_.emplace_back(share, std::move(track));
    }
  }
  std::ranges::sort(tracks_, std::greater(), [](const auto& each) { return each.second.id; });
  for (const auto& [share, track] : tracks_) {
    const ClusterId own = track.reaches.at(0).cursor.cluster;
    const ClusterId newest = tracks_.front().second.reaches.at(0).cursor.cluster;
    if (own != newest && !related(own, newest)) {
      throw std::runtime_error(fmt::format("{} and {} are of different clusters", share.path().string(),
                                           tracks_.front().first.path().string()));
    }
  }
}

SlotSet FollowedBackup::uncovered_at(Millis time) const {
  SlotSet left = wanted_;
  for (const auto& [share, track] : tracks_) left = left - track.slots_at(time);
  return left;
}

std::vector<FollowedBackup::Span> FollowedBackup::spans() const {
  std::set<Millis> edges;
  for (const auto& [share, track] : tracks_) {
    edges.insert(track.from);
    for (const TrackState::Reach& reach : track.reaches) edges.insert(reach.cursor.through);
  }
  std::vector<Span> spans;
  for (Millis before = 0; const Millis edge : edges) {
    if (uncovered_at(edge).empty()) {
      if (spans.empty() || spans.back().last != before) spans.push_back({before + 1});
      spans.back().last = edge;
    }
    before = edge;
  }
  return spans;
}

Millis FollowedBackup::latest() const {
  const std::vector<Span> all = spans();
  if (all.empty()) throw std::runtime_error(describe());
  std::vector<Millis> reached(kSlotCount);
  for (const auto& [share, track] : tracks_)
    for_each_end(track, [&](Slot slot, Millis end) { reached[slot] = std::max(reached[slot], end); });
  bool cut_short = ends_in_damage_;
  for (const TrackState& track : last_listed_)
    for_each_end(track,
                 [&](Slot slot, Millis end) { cut_short |= end > reached[slot] && wanted_.contains(slot); });
  if (!cut_short && (wanted_ - recovered_).empty()) {
    throw std::runtime_error(
        fmt::format("those slots have been recovered, so their latest state lacks whatever the recovery "
                    "lost. Nothing was "
                    "changed. Give --until with the end of a span, before the recovery or after it. {}",
                    describe()));
  }
  if (!cut_short) return all.back().last;
  throw std::runtime_error(fmt::format(
      "a file is missing or damaged, so the backup's latest changes cannot be restored, and nothing "
      "was changed. To return to an earlier time, give --until. {}",
      describe()));
}

std::string FollowedBackup::describe() const {
  const std::vector<Span> all = spans();
  std::string text = folder_.string() + " covers ";
  const std::size_t hidden = all.size() - std::min(all.size(), kMostSpansShown);
  if (hidden != 0) text += fmt::format("{} earlier spans", hidden);
  for (std::size_t index = hidden; index < all.size(); ++index)
    text += fmt::format("{}{} to {}", index == 0 ? "" : ", and ", shown_time(all[index].first),
                        shown_time(all[index].last));
  if (all.empty()) {
    SlotSet absent = wanted_;
    for (const auto& [share, track] : tracks_) absent = absent - track.slots_at(track.from + 1);
    text += absent.empty() ? "no one time for all of those slots"
                           : fmt::format("no time for slots {:.200}", absent.text());
  }
  return damage_.empty() ? text : text + ". " + damage_.front();
}

std::vector<EntrySource> FollowedBackup::sources_at(Millis time,
                                                    const std::shared_ptr<Shortfall>& shortfall) const {
  if (const SlotSet lacking = uncovered_at(time); !lacking.empty()) {
    throw std::runtime_error(
        fmt::format("the backup does not cover {}{}, so nothing was changed. {}", shown_time(time),
                    lacking == wanted_ ? "" : fmt::format(" for slots {:.200}", lacking.text()), describe()));
  }
  const auto held = std::make_shared<HeldFiles>();
  std::vector<EntrySource> sources;
  SlotSet left = wanted_;
  for (const auto& [share, track] : tracks_) {
    const SlotSet slots = left & track.slots_at(time);
    if (slots.empty()) continue;
    left = left - slots;
    sources.push_back({(share.path() / ShareFolder::base_name(track.id)).string() + " with its changes",
                       slots, track.base_bytes + track.changes_bytes,
                       std::bind_front(read_until, held, share, track, slots, time, shortfall)});
  }
  return sources;
}

}  // namespace quorate::tools

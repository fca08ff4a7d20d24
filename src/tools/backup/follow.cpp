#include "tools/backup/follow.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <future>
#include <mutex>

#include "client/fan_out.h"
#include "client/retry.h"
#include "os/clock.h"
#include "os/entropy.h"
#include "os/interrupt.h"
#include "tools/backup/shards.h"
#include "tools/backup/track.h"

namespace quorate::tools {
namespace {

// An idle shard vouches for the time every 250 ms. With these two, a change is saved within a second.
constexpr Duration kGatherChangesFor = 50ms;
constexpr Duration kSaveEvery = 500ms;
constexpr Duration kLookEvery = 50ms;
constexpr Duration kShowLagEvery = 1s;
constexpr Duration kTimeToFinish = 10s;
constexpr Duration kTimeToTellTime = 2s;
constexpr Millis kLongestBetweenPrunes = 600'000;

Millis wall_millis() { return os::unix_micros() / 1000; }

template <typename Result>
bool is_ready(const std::future<Result>& future) {
  return future.valid() && future.wait_for(0s) == std::future_status::ready;
}

// Its loop waits for nothing but the disk. Whatever may wait for a node has another thread.
class Follower {
 public:
  Follower(const BackupJob& job, const FollowOptions& options) : job_(job), options_(options) {
    std::size_t attempts = 0;
    cluster_ = client::retry_until(
        os::now() + 3s, [&] { return probe_feed(nodes_[attempts++ % nodes_.size()], job_.access); }, 100ms);
    claim_folder();
    take_up_tracks();
  }

  void run() {
    for (Instant save_at = os::now(), show_at = save_at + kShowLagEvery; !os::interrupted();
         std::this_thread::sleep_for(std::min<Duration>(kLookEvery, save_at - os::now()))) {
      begin_bases();
      if (os::now() < save_at) continue;
      save_at = os::now() + kSaveEvery;
      save();
      end_replaced_tracks();
      prune();
      if (os::now() < show_at) continue;
      show_at = save_at + kShowLagEvery - kSaveEvery;
      show_progress();
    }
    const bool caught_up = save_last_changes();
    client::fan_out(tracks_.size(), [this](std::size_t index) { tracks_[index].reset(); });
    tracks_.clear();
    if (!saved_through()) throw std::runtime_error("stopped before every slot had a base");
    show_progress();
    if (!caught_up) throw std::runtime_error("later changes are not saved, since it could not catch up");
  }

 private:
  using Map = std::pair<std::vector<ShardSlots>, std::vector<Address>>;

  // Returns whether it has saved all that was committed before the call.
  bool save_last_changes() {
    const Instant limit = os::now() + kTimeToFinish;
    std::optional<Millis> stopped_at;
    for (std::size_t turn = 0; saved_through() && os::now() < limit; ++turn) {
      if (!stopped_at) stopped_at = ask_time({nodes_[turn % nodes_.size()]});
      std::this_thread::sleep_for(4 * kLookEvery);
      save();
      if (stopped_at && saved_through() > stopped_at) return true;
    }
    return false;
  }

  // The primaries date the changes, so this is the latest of their clocks, if they all answer. This machine's
  // clock may be far from theirs.
  std::optional<Millis> ask_time(std::vector<Address> seeds) const try {
    std::vector<ShardSlots> shards = fetch_shards(seeds, job_.access, {});
    std::erase_if(shards, [&](const ShardSlots& shard) { return (shard.slots & options_.slots).empty(); });
    if (shards.empty()) return std::nullopt;
    std::vector<Millis> times(shards.size());
    client::fan_out(shards.size(), [&](std::size_t index) { times[index] = time_at(shards[index]); });
    return std::ranges::max(times);
  } catch (const client::Error&) {
    return std::nullopt;
  }

  Millis time_at(const ShardSlots& shard) const try {
    constexpr std::string_view kField = "server_time_usec:";
    const std::string info =
        client::Client(shard.primary, job_.access, kTimeToTellTime).demand({"INFO", "server"}).text;
    return std::stoll(info.substr(info.find(kField) + kField.size())) / 1000;
  } catch (const client::RefusedError& error) {
    if (!resp::access_denied(error.reason)) throw;
    return time_of_a_copy(shard);
  }

  // This needs only a backup's own rights. Each try takes another slot, since one may be huge.
  Millis time_of_a_copy(const ShardSlots& shard) const {
    const SlotRange range = (shard.slots & options_.slots).ranges().front();
    const auto slot = static_cast<Slot>(range.first + os::entropy() % (range.last - range.first + 1));
    std::promise<Millis> time;
    std::future<Millis> told = time.get_future();
    std::once_flag first;
    const auto take = [&](const feed::Batch& batch) {
      if (batch.cursor) std::call_once(first, [&] { time.set_value(batch.cursor->time); });
    };
    FeedClient copy({{shard.primary}, cluster_, kGatherChangesFor}, job_.access, {{SlotSet(slot, slot)}},
                    {take, [](const feed::Loss&) {}, [](const std::string&) {}});
    if (told.wait_for(kTimeToTellTime) != std::future_status::ready)
      throw client::ConnectionError(shard.primary.text() + " has not sent a copy");
    return told.get();
  }

  void claim_folder() {
    if (std::filesystem::exists(job_.folder / storage::kManifestName))
      throw std::runtime_error(job_.folder.string() + " holds a backup of one moment: give a new folder");
    std::filesystem::create_directories(folder_.path());
    lock_ = storage::open_file(folder_.path() / ".lock", O_RDWR | O_CREAT);
    if (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0)
      throw std::runtime_error("another quorate backup is writing to " + folder_.path().string());
    for (const auto& entry : std::filesystem::directory_iterator(folder_.path())) {
      if (entry.path().filename().string().starts_with(kUnfinishedPrefix)) std::filesystem::remove(entry);
    }
  }

  void take_up_tracks() {
    const std::vector<std::uint64_t> files = folder_.files();
    if (files.empty()) return;
    try {
      saved_ = folder_.tracks_in(files.back());
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "Every slot needs a new base, since {}\n", error.what());
    }
    next_file_ = files.back() + 1;
    for (const TrackState& track : saved_) {
      const ClusterId saved = track.reaches.at(0).cursor.cluster;
      if (saved != cluster_ && !related(saved, cluster_))
        throw std::runtime_error(folder_.path().string() + " follows another cluster: give a new folder");
    }
    // A track of which a file has gone missing would restore nothing.
    std::vector<std::string> damage;
    const std::vector<TrackState> whole = folder_.tracks(damage);
    std::erase_if(saved_, [&](const TrackState& track) {
      return std::ranges::count(whole, encoded(track), encoded<TrackState>) == 0;
    });
    for (const TrackState& track : saved_)
      tracks_.push_back(std::make_unique<Track>(common_, reader_options(), track));
  }

  feed::Reader::Options reader_options() const { return {nodes_, cluster_, kGatherChangesFor}; }

  // Slots that were lost get a base of their own. When a base has grown old, its whole shard gets a new one,
  // so that the tracks come to match the shards again.
  void begin_bases() {
    SlotSet lacking = options_.slots, copying, old;
    std::size_t bases = 0;
    for (const TrackState& track : saved_) {
      const SlotSet aged = track.slots_at(track.from + options_.base_every);
      old = (old - track.live_slots()) | aged;
    }
    for (const std::unique_ptr<Track>& track : tracks_) {
      lacking = lacking - track->slots();
      if (!track->has_base()) ++bases;
      if (&track - tracks_.data() >= std::ssize(saved_)) copying = copying | track->slots();
    }
    old = old - copying;
    if (!is_ready(map_)) {
      if (!map_.valid() && bases < job_.parallel && !(lacking | old).empty())
        map_ = std::async(std::launch::async, &Follower::fetch_map, this, nodes_);
      return;
    }
    auto [shards, nodes] = map_.get();
    nodes_ = std::move(nodes);
    for (const ShardSlots& shard : shards) {
      const SlotSet slots = shard.slots & ((shard.slots & old).empty() ? lacking : options_.slots - copying);
      if (slots.empty() || bases++ >= job_.parallel) continue;
      feed::Reader::Options options = reader_options();
      options.seeds.insert(options.seeds.begin(), shard.primary);
      tracks_.push_back(std::make_unique<Track>(common_, std::move(options), slots));
    }
  }

  // Asks another node each time, since one that is cut off goes on naming a deposed primary.
  Map fetch_map(std::vector<Address> nodes) {
    std::ranges::rotate(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(maps_fetched_++ % nodes.size()));
    std::vector<ShardSlots> shards;
    try {
      shards = fetch_shards(nodes, job_.access, {});
    } catch (const client::Error&) {
      // The lag shows it, and the next look asks again.
    }
    return {std::move(shards), with_seed(std::move(nodes))};
  }

  // The seed may be a name that outlasts every node's address.
  std::vector<Address> with_seed(std::vector<Address> nodes) const {
    if (std::ranges::count(nodes, job_.seed) == 0) nodes.push_back(job_.seed);
    return nodes;
  }

  // Afterwards the saved tracks come first, in the order of `saved_`, which is that of their bases.
  void save() {
    std::vector<ShareFolder::Section> sections;
    for (std::unique_ptr<Track>& track : tracks_) {
      if (std::optional<ShareFolder::Section> section = track->collect(next_file_)) {
        std::swap(track, tracks_[sections.size()]);
        sections.push_back(std::move(*section));
      }
    }
    if (!sections.empty()) folder_.write(next_file_++, sections);
    saved_.clear();
    if (const std::optional<Millis> through = saved_through())
      worst_lag_ = std::max(worst_lag_, wall_millis() - *through);
    for (ShareFolder::Section& section : sections) {
      for (const TrackState::Reach& reach : section.track.reaches) {
        if (reach.cursor.through > section.track.from)
          reach.slots.for_each([&](Slot slot) { through_[slot] = reach.cursor.through; });
      }
      saved_.push_back(std::move(section.track));
    }
  }

  // A track goes on until it overlaps the newer ones, so that no moment is left out.
  bool is_replaced(std::size_t index) const {
    if (index >= saved_.size()) return !tracks_[index]->has_base() && tracks_[index]->slots().empty();
    SlotSet left = saved_[index].live_slots();
    for (const TrackState& newer : std::span(saved_).subspan(index + 1))
      left = left - (newer.slots_at(newer.from + 1) &
                     saved_[index].slots_at(std::max(newer.from, saved_[index].from) + 1));
    return left.empty();
  }

  void end_replaced_tracks() {
    std::erase_if(endings_, is_ready<void>);
    for (auto index = std::ssize(tracks_) - 1; index >= 0; --index) {
      if (!is_replaced(index)) continue;
      endings_.push_back(
          std::async(std::launch::async, [track = std::move(tracks_[index])]() mutable { track.reset(); }));
      tracks_.erase(tracks_.begin() + index);
      if (index < std::ssize(saved_)) saved_.erase(saved_.begin() + index);
    }
  }

  void prune() {
    if (is_ready(pruning_)) pruning_.get();
    const std::optional<Millis> through = saved_through();
    if (pruning_.valid() || !through || os::now() < prune_at_) return;
    prune_at_ =
        os::now() + std::chrono::milliseconds(std::min(options_.base_every / 4, kLongestBetweenPrunes));
    // One clock that runs ahead must not remove the span.
    pruning_ = std::async(std::launch::async, &ShareFolder::prune, &folder_,
                          std::min(*through, wall_millis()) - options_.keep, saved_);
  }

  // None until every slot has been saved.
  std::optional<Millis> saved_through() const {
    Millis least = INT64_MAX;
    options_.slots.for_each([&](Slot slot) { least = std::min(least, through_[slot]); });
    return least != 0 ? std::optional(least) : std::nullopt;
  }

  void show_progress() {
    std::string trouble;
    for (const std::unique_ptr<Track>& track : tracks_) {
      if (const std::string own = track->trouble(); !own.empty()) trouble = "; " + own;
    }
    const double megabytes = static_cast<double>(common_.bytes) / 1e6;
    if (const std::optional<Millis> through = saved_through()) {
      fmt::print("Saved through {}, lag {:.2f} s, {:.1f} MB{}\n", shown_time(*through),
                 static_cast<double>(std::max(std::exchange(worst_lag_, 0), wall_millis() - *through)) / 1e3,
                 megabytes, trouble);
    } else {
      fmt::print("{} of {} slots have a base, {:.1f} MB{}\n", kSlotCount - std::ranges::count(through_, 0),
                 options_.slots.size(), megabytes, trouble);
    }
    std::fflush(stdout);
  }

  const BackupJob& job_;
  const FollowOptions& options_;
  const ShareFolder folder_{job_.folder, options_.slots};
  std::vector<Address> nodes_ = with_seed(fetch_nodes(job_));
  ClusterId cluster_;
  os::Fd lock_;
  // This grows faster than files are written, so a folder that was emptied repeats no name.
  std::uint64_t next_file_ = wall_millis() / 100;
  std::vector<TrackState> saved_;  // As the last file has them.
  std::vector<Millis> through_ = std::vector<Millis>(kSlotCount);
  Millis worst_lag_ = 0;  // Since it was last shown.
  std::size_t maps_fetched_ = 0;
  Instant prune_at_{};

  Track::Common common_{job_, folder_};
  std::vector<std::unique_ptr<Track>> tracks_;
  std::vector<std::future<void>> endings_;
  std::future<Map> map_;
  std::future<void> pruning_;
};

}  // namespace

void follow(const BackupJob& job, const FollowOptions& options) {
  Follower follower(job, options);
  os::catch_interrupts();
  follower.run();
}

}  // namespace quorate::tools

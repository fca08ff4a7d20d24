#include "tools/backup/track.h"

#include <fmt/core.h>

#include "os/entropy.h"

namespace quorate::tools {
namespace {

constexpr std::uint64_t kMostUnsaved = 512 << 20;

}  // namespace

Track::Track(Common& common, feed::Reader::Options options, const SlotSet& slots)
    : common_(common), state_{.id = {.tag = os::entropy()}}, copying_(slots) {
  base_.emplace(common_.folder.path(), unfinished_name());
  feed_.emplace(std::move(options), common_.job.access, std::vector<feed::Part>{{slots}}, handlers());
}

Track::Track(Common& common, feed::Reader::Options options, TrackState state)
    : common_(common), state_(std::move(state)) {
  std::vector<feed::Part> parts;
  for (const TrackState::Reach& reach : state_.reaches) {
    if (!reach.lost) parts.push_back({reach.slots, reach.cursor});
  }
  feed_.emplace(std::move(options), common_.job.access, parts, handlers());
}

Track::~Track() {
  ending_ = true;
  feed_.reset();
  common_.unsaved -= batches_.size();
  std::error_code absent;
  std::filesystem::remove(common_.folder.path() / unfinished_name(), absent);
}

std::string Track::unfinished_name() const {
  return fmt::format("{}{:016x}", kUnfinishedPrefix, state_.id.tag);
}

FeedClient::Handlers Track::handlers() {
  return {std::bind_front(&Track::take, this), std::bind_front(&Track::lose, this),
          std::bind_front(&Track::set_trouble, this)};
}

void Track::set_trouble(const std::string& why) {
  const std::lock_guard lock(mutex_);
  trouble_ = why;
}

void Track::take_base(const feed::Batch& batch) try {
  for (const feed::Run& run : batch.runs) base_->add(run.entries);
  if (!batch.cursor) return;
  const std::uint64_t bytes = base_->finish(batch.slots).bytes;
  base_.reset();
  const std::lock_guard lock(mutex_);
  copying_ = {};
  state_.base_bytes = bytes;
  state_.from = batch.cursor->time + batch.cursor->doubt.value_or(feed::Doubt()).later;
  state_.reaches = {{batch.slots, *batch.cursor}};
} catch (const std::runtime_error&) {
  const std::lock_guard lock(mutex_);
  failure_ = std::current_exception();
}

void Track::take(const feed::Batch& batch) {
  for (const feed::Run& run : batch.runs) common_.bytes += run.entries.size();
  set_trouble({});
  if (base_) return take_base(batch);
  while (common_.unsaved > kMostUnsaved && !ending_) std::this_thread::sleep_for(5ms);

  const std::lock_guard lock(mutex_);
  if (!batch.cursor)
    return void(failure_ = std::make_exception_ptr(std::runtime_error("a node sent a second copy")));
  for (TrackState::Reach& reach : state_.reaches) reach.slots = reach.slots - batch.slots;
  std::erase_if(state_.reaches, [](const TrackState::Reach& reach) { return reach.slots.empty(); });
  state_.reaches.push_back({batch.slots, *batch.cursor});
  if (batch.runs.empty()) return;
  const std::size_t before = batches_.size();
  ByteWriter out(batches_);
  encode(out, batch);
  common_.unsaved += batches_.size() - before;
}

void Track::lose(const feed::Loss& loss) {
  fmt::print(stderr, "Slots {:.200} need a new base, since {}\n", loss.slots.text(), loss.why);
  const std::lock_guard lock(mutex_);
  copying_ = copying_ - loss.slots;
  for (const TrackState::Reach& reach : std::exchange(state_.reaches, {})) {
    if (const SlotSet lost = reach.slots & loss.slots; !lost.empty())
      state_.reaches.push_back({lost, reach.cursor, true});
    if (const SlotSet kept = reach.slots - loss.slots; !kept.empty())
      state_.reaches.push_back({kept, reach.cursor, reach.lost});
  }
}

SlotSet Track::slots() const {
  const std::lock_guard lock(mutex_);
  return copying_ | state_.live_slots();
}

bool Track::has_base() const {
  const std::lock_guard lock(mutex_);
  return !state_.reaches.empty();
}

std::string Track::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

std::optional<ShareFolder::Section> Track::collect(std::uint64_t file) {
  const std::lock_guard lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  if (state_.reaches.empty()) return std::nullopt;
  if (state_.id.first_file == 0) {
    state_.id.first_file = file;
    storage::PosixFileSystem files(common_.folder.path());
    files.rename(unfinished_name(), ShareFolder::base_name(state_.id));
    files.sync_names();
  }
  state_.changes_bytes += state_.bytes_here = batches_.size();
  common_.unsaved -= batches_.size();
  return ShareFolder::Section{state_, std::exchange(batches_, {})};
}

}  // namespace quorate::tools

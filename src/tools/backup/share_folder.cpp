#include "tools/backup/share_folder.h"

#include <fmt/core.h>

#include <algorithm>
#include <cinttypes>
#include <ranges>

#include "base/numbers.h"
#include "storage/block.h"

namespace quorate::tools {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSharePrefix = "slots-";
constexpr std::uint64_t kFilesInAFolder = 10'000;

// A file of changes, with its first block read.
class ChangesFile {
 public:
  ChangesFile(storage::BlockReader blocks, fs::path path, std::uint64_t number)
      : path_(std::move(path)), number_(number), blocks_(std::move(blocks)) {
    const std::string_view list = next_block(0);
    list_bytes = list.size();
    std::optional<std::vector<TrackState>> listed = decoded<std::vector<TrackState>>(list);
    if (!listed) fail();
    tracks = std::move(*listed);
  }

  void skip(const TrackState& track) {
    if (track.bytes_here != 0) blocks_.skip(storage::kBlockHeaderBytes + track.bytes_here);
  }
  std::string_view next_block(std::uint64_t tag) {
    const std::optional<storage::Block> block = blocks_.next();
    if (!block || block->position != number_ || block->mark != tag) fail();
    return block->payload;
  }
  [[noreturn]] void fail() const {
    throw std::runtime_error(path_.string() + " is missing, cut short or damaged");
  }

  std::vector<TrackState> tracks;
  std::size_t list_bytes = 0;  // As its release encoded them.

 private:
  const fs::path path_;
  const std::uint64_t number_;
  storage::BlockReader blocks_;
};

}  // namespace

SlotSet TrackState::slots_at(Millis time) const {
  SlotSet slots;
  for (const Reach& reach : reaches) {
    if (from < time && time <= reach.cursor.through) slots = slots | reach.slots;
  }
  return slots;
}

SlotSet TrackState::live_slots() const {
  SlotSet slots;
  for (const Reach& reach : reaches) {
    if (!reach.lost) slots = slots | reach.slots;
  }
  return slots;
}

// A recovery ends its slots' track, and the next track is of another lineage.
SlotSet recovered_since(Millis time, const std::vector<TrackState>& tracks) {
  std::vector<std::optional<feed::Lineage>> next(kSlotCount);
  SlotSet recovered;
  for (const TrackState& track : std::views::reverse(tracks)) {
    for (const TrackState::Reach& reach : track.reaches) {
      const feed::Lineage own = reach.cursor.lineage();
      bool differs = false;
      reach.slots.for_each([&](Slot slot) {
        differs |= next[slot].value_or(own) != own;
        next[slot] = track.from >= time ? std::optional(own) : std::nullopt;
      });
      if (reach.lost && differs) recovered = recovered | reach.slots;
    }
  }
  return recovered;
}

std::vector<ShareFolder> ShareFolder::all_in(const fs::path& backup) {
  std::vector<ShareFolder> shares;
  std::error_code absent;
  for (const fs::directory_entry& entry : fs::directory_iterator(backup, absent)) {
    if (entry.path().filename().string().starts_with(kSharePrefix) && entry.is_directory())
      shares.push_back(ShareFolder(entry.path()));
  }
  return shares;
}

ShareFolder::ShareFolder(const fs::path& backup, const SlotSet& slots)
    : path_(backup / fmt::format("{}{}", kSharePrefix, slots.text())) {}

std::string ShareFolder::base_name(TrackId id) {
  return fmt::format("{}-{:016x}.base", id.first_file, id.tag);
}

fs::path ShareFolder::path_of(std::uint64_t file) const {
  return path_ / std::to_string(file / kFilesInAFolder) / fmt::format("{}.changes", file);
}

std::vector<TrackId> ShareFolder::bases() const {
  std::vector<TrackId> ids;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    const std::string name = entry.path().filename();
    TrackId id;
    // NOLINTNEXTLINE(cert-err34-c): the name is made again from the numbers, and compared.
    if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNx64, &id.first_file, &id.tag) == 2 &&
        name == base_name(id))
      ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

std::vector<std::uint64_t> ShareFolder::files() const {
  std::vector<std::uint64_t> numbers;
  for (const fs::directory_entry& folder : fs::directory_iterator(path_)) {
    std::error_code no_folder;
    for (const fs::directory_entry& entry : fs::directory_iterator(folder, no_folder)) {
      const auto number = parse_decimal<std::uint64_t>(entry.path().stem().string());
      if (number && entry.path() == path_of(*number)) numbers.push_back(*number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

std::vector<TrackState> ShareFolder::tracks_in(std::uint64_t file) const {
  ChangesFile changes(read_blocks(path_of(file)), path_of(file), file);
  std::uint64_t size = storage::kBlockHeaderBytes + changes.list_bytes;
  for (const TrackState& track : changes.tracks)
    size += track.bytes_here != 0 ? storage::kBlockHeaderBytes + track.bytes_here : 0;
  if (fs::file_size(path_of(file)) < size)
    changes.fail();  // It may still be on its way from another machine.
  return std::move(changes.tracks);
}

std::optional<std::vector<TrackState>> ShareFolder::last_listed() const {
  const std::vector<std::uint64_t> numbers = files();
  try {
    return numbers.empty() ? std::vector<TrackState>() : tracks_in(numbers.back());
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

std::vector<TrackState> ShareFolder::tracks(std::vector<std::string>& damage) const {
  const std::vector<std::uint64_t> numbers = files();
  std::vector<TrackState> tracks;
  for (const TrackId id : bases()) {
    const auto first = std::ranges::lower_bound(numbers, id.first_file);
    std::optional<TrackState> latest;
    std::partition_point(first, numbers.end(), [&](const std::uint64_t& number) {
      if (number - id.first_file != static_cast<std::uint64_t>(&number - &*first)) return false;
      try {
        for (TrackState& track : tracks_in(number)) {
          if (track.id == id) return latest = std::move(track), true;
        }
      } catch (const std::runtime_error& error) {
        if (std::ranges::count(damage, error.what()) == 0) damage.emplace_back(error.what());
      }
      return false;
    });
    if (latest) tracks.push_back(std::move(*latest));
  }
  return tracks;
}

TrackState ShareFolder::read(HeldFiles& held, std::uint64_t file, TrackId id,
                             absl::FunctionRef<void(const feed::Batch&)> visit) const {
  ChangesFile changes(held.read(path_of(file)), path_of(file), file);
  for (TrackState& track : changes.tracks) {
    if (track.id != id) {
      changes.skip(track);
      continue;
    }
    for (ByteReader in(track.bytes_here != 0 ? changes.next_block(id.tag) : ""); in.left() > 0;) {
      feed::Batch batch;
      decode(in, batch);
      if (!in.ok()) changes.fail();
      visit(batch);
    }
    return std::move(track);
  }
  changes.fail();
}

void ShareFolder::write(std::uint64_t file, const std::vector<Section>& sections) const {
  const fs::path path = path_of(file);
  if (fs::create_directory(path.parent_path())) storage::sync_names_above(path.parent_path());
  storage::PosixFileSystem files(path.parent_path());
  const std::string unfinished = fmt::format("{}{}", kUnfinishedPrefix, file);
  const std::unique_ptr<storage::File> out = files.create(unfinished);
  std::uint64_t size = 0;
  const auto add_block = [&](std::uint64_t tag, std::string_view payload) {
    out->write(size, storage::block_header({file, tag, payload}, 0));
    out->write(size + storage::kBlockHeaderBytes, payload);
    size += storage::kBlockHeaderBytes + payload.size();
  };
  std::vector<TrackState> tracks;
  std::ranges::transform(sections, std::back_inserter(tracks), &Section::track);
  add_block(0, encoded(tracks));
  for (const Section& section : sections) {
    if (!section.batches.empty()) add_block(section.track.id.tag, section.batches);
  }
  out->sync();
  files.rename(unfinished, path.filename());
  files.sync_names();
}

// After a long pause, the old tracks stay until new ones have all of their slots.
void ShareFolder::prune(Millis horizon, const std::vector<TrackState>& growing) const {
  std::vector<std::string> damage;
  const std::vector<TrackState> all = tracks(damage);
  SlotSet newer;
  // The tracks from before a recovery may be the only copy of their keys, however long the shard was down.
  const SlotSet recovered = recovered_since(horizon, all);
  TrackId newest_removed;
  for (auto track = all.rbegin(); track != all.rend(); ++track) {
    const bool replaced = std::ranges::all_of(track->reaches, [&](const TrackState::Reach& reach) {
      return reach.cursor.through < horizon && (reach.slots - (newer - recovered)).empty();
    });
    if (replaced && std::ranges::count(growing, track->id, &TrackState::id) == 0 &&
        remove_unless_pinned(path_ / base_name(track->id)))
      newest_removed = std::max(newest_removed, track->id);
    newer = newer | track->slots_at(track->from + 1);
  }
  // A kill can leave a base that no file lists.
  for (const TrackId id : bases()) {
    if (id < newest_removed && std::ranges::count(all, id, &TrackState::id) == 0)
      fs::remove(path_ / base_name(id));
  }
  const std::vector<TrackId> left = bases();
  for (const std::uint64_t number : files()) {
    if (left.empty() || number >= left.front().first_file) break;
    fs::remove(path_of(number));
    std::error_code not_empty;
    fs::remove(path_of(number).parent_path(), not_empty);
  }
}

}  // namespace quorate::tools

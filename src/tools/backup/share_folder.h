// The files that one `quorate backup --follow` writes for its share of the slots. No file changes once it has
// its name. docs/dev/backup-format.md describes them. All of this throws std::runtime_error, naming the file.
#pragma once

#include <absl/functional/function_ref.h>

#include "replication/feed/messages.h"
#include "storage/archive.h"
#include "tools/backup/held_files.h"
#include "tools/backup/times.h"

namespace quorate::tools {

// A track is a base of some slots, and an unbroken run of their changes. Its files of changes are
// consecutive.
struct TrackId {
  std::uint64_t first_file = 0;
  std::uint64_t tag = 0;

  QUORATE_FIXED_FIELDS(first_file, tag)
  friend auto operator<=>(const TrackId&, const TrackId&) = default;
};

// A track at the end of one file of changes.
struct TrackState {
  // The track gives these slots as they were at each time after `from`, and up to the cursor's `through`.
  struct Reach {
    SlotSet slots;
    feed::Cursor cursor;
    bool lost = false;

    QUORATE_FIELDS(slots, cursor, lost)
  };

  TrackId id;
  std::uint64_t base_bytes = 0;
  Millis from = 0;
  std::vector<Reach> reaches;
  std::uint64_t bytes_here = 0;     // Of changes in this file.
  std::uint64_t changes_bytes = 0;  // In all of its files so far.

  SlotSet slots_at(Millis time) const;
  SlotSet live_slots() const;

  QUORATE_FIELDS(id, base_bytes, from, reaches, bytes_here, changes_bytes)
};

// The slots that have been through a recovery from that time on. The tracks are oldest first.
SlotSet recovered_since(Millis time, const std::vector<TrackState>& tracks);

class ShareFolder {
 public:
  struct Section {
    TrackState track;
    std::string batches;  // Encoded one after another.
  };

  static std::vector<ShareFolder> all_in(const std::filesystem::path& backup);
  ShareFolder(const std::filesystem::path& backup, const SlotSet& slots);

  const std::filesystem::path& path() const { return path_; }
  static std::string base_name(TrackId id);
  std::vector<TrackId> bases() const;        // Oldest first.
  std::vector<std::uint64_t> files() const;  // The numbers of the files of changes, in order.

  std::vector<TrackState> tracks_in(std::uint64_t file) const;
  // As the newest file lists them, whether or not their other files are there. None if that file is damaged.
  std::optional<std::vector<TrackState>> last_listed() const;
  // Each track that has its base, as far as its files go with none missing. It adds a line to `damage` for
  // each file that it could not read.
  std::vector<TrackState> tracks(std::vector<std::string>& damage) const;
  // Visits the track's batches in that file, and returns its state after them.
  TrackState read(HeldFiles& held, std::uint64_t file, TrackId id,
                  absl::FunctionRef<void(const feed::Batch&)> visit) const;

  void write(std::uint64_t file, const std::vector<Section>& sections) const;
  // Removes the tracks that newer ones replace for all times from `horizon` on. It spares those that are
  // `growing`, since they may yet reach such a time, and those that a restore is reading.
  void prune(Millis horizon, const std::vector<TrackState>& growing = {}) const;

 private:
  explicit ShareFolder(std::filesystem::path path) : path_(std::move(path)) {}
  std::filesystem::path path_of(std::uint64_t file) const;

  std::filesystem::path path_;
};

inline constexpr std::string_view kUnfinishedPrefix = ".unfinished-";

}  // namespace quorate::tools

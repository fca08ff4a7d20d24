// What replication needs from the data that it copies. The keyspace implements it, and so does the
// simulator's small store. Everything here runs on the data thread.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/entry.h"
#include "base/slots.h"
#include "replication/key_images.h"

namespace quorate::replication {

// Walks a dataset in small steps while writes go on, producing pieces: runs of whole entries (base/entry.h).
//
// Each piece is stamped with the stream's position at the moment it was made. The contract: start from an
// empty dataset, apply the stream from the position at which the cursor was opened, and apply each piece
// when the stream reaches its stamp. After the last piece the result equals the original. So an effect must
// be harmless on a key that has not arrived yet, and a key's first piece must replace whatever is there.
// Several cursors may be open at once. A cursor is destroyed before clear() is called.
class SnapshotCursor {
 public:
  enum class Step {
    kMore,
    kPinned,  // The next piece was made at this piece's stamp, and gets the same one.
    kDone,    // This was the last piece.
  };

  virtual ~SnapshotCursor() = default;
  // Appends the next piece, of roughly `budget` bytes at most and possibly empty.
  virtual Step next(std::string& piece, std::size_t budget) = 0;
};

// The keys whose values may be wrong in a copy that is being repaired (N4). A key that gets its value from
// one of them joins them, and none leaves. It is destroyed before clear() is called.
class DirtyKeys {
 public:
  virtual ~DirtyKeys() = default;
  virtual std::size_t count() const = 0;
  // For Dataset::snapshot_of.
  virtual std::string names() const = 0;
};

// Says what code a shard's functions have, in sorted lines. Each begins with a library's name and a space.
using Libraries = std::vector<std::string>;

// Follows the library slot of a move's source. The target has a library slot of its own, whose acknowledged
// changes must stand, so it applies none of the source's entries as they come. This base takes nothing.
class LibraryImport {
 public:
  virtual ~LibraryImport() = default;

  // Returns false if the entry is malformed.
  virtual bool apply(std::string_view /*entry*/) { return true; }
  // The source's, as Dataset::libraries_of gives them.
  virtual std::optional<Libraries> libraries_of(const SlotSet& /*moved*/) const { return std::nullopt; }
  // Appends entries that give the target the code that it lacks, and have it withhold those of `moved` that
  // the source withholds. Applies nothing.
  virtual void describe(const SlotSet& /*moved*/, std::string& /*entries*/) const {}
};

// Slots that are not served as usual. The first two sets hold only part of their keys. Each may include slots
// that the shard does not own.
struct Withheld {
  SlotSet restoring;  // No move of them begins.
  SlotSet migrating;
  SlotSet passive;   // They are a standby's, or have stopped for a promotion.
  SlotSet uncopied;  // Those of them that hold no state of their source's.
};

// Whether a request for that slot, or with none for all that are `owned`, concerns any of `slots`.
inline bool touches(const SlotSet& slots, std::optional<Slot> slot, const SlotSet& owned) {
  return slot && *slot != kLibrarySlot ? slots.contains(*slot) : !(slots & owned).empty();
}

class Dataset {
 public:
  virtual ~Dataset() = default;

  // Applies whole entries, with no regard to clocks, and records no effects. Returns false if one is
  // malformed.
  // An entry may have no effects.
  virtual bool apply(std::string_view entries) = 0;

  // A load fills an empty dataset, which nothing may read until end_load() or clear(). Meanwhile apply() may
  // leave its work to other threads, and so tell of a malformed entry only later. `stored_bytes` is the size
  // of the snapshot, if a disk holds it.
  virtual void begin_load(std::uint64_t /*stored_bytes*/) {}
  // False while those threads have enough to do.
  virtual bool load_has_room() { return true; }
  // Each waits up to a few milliseconds, and says whether there is room, or all is applied.
  virtual bool await_load_room() { return true; }
  virtual bool await_load() { return true; }
  // Waits until all is applied. False if an entry was malformed.
  virtual bool end_load() { return true; }

  // Forgets everything, the library slot included, without a long pause.
  virtual void clear() = 0;
  // Takes a short step in giving back the memory of what was cleared. False once none is left.
  virtual bool free_cleared() { return false; }
  // A cursor over `slots` and the library slot.
  virtual std::unique_ptr<SnapshotCursor> snapshot(const SlotSet& slots) = 0;
  // A cursor over everything, which takes several slots by turns, so that all the threads of a load have
  // work.
  virtual std::unique_ptr<SnapshotCursor> interleaved_snapshot() { return snapshot(SlotSet::all()); }
  // Deletes all that these entries, which it has applied, may have changed. Null, with nothing deleted, if
  // that takes in whole slots.
  virtual std::unique_ptr<DirtyKeys> forget(std::string_view entries) = 0;
  // The keys that these entries change, hashed as in a Footprint. None if that takes in whole slots.
  virtual std::optional<std::vector<std::uint64_t>> keys_in(std::string_view entries) const = 0;
  // A cursor over what another copy has forgotten. For those keys its contract is the usual one, given that
  // the reader has all others right. Null if `names` is malformed.
  virtual std::unique_ptr<SnapshotCursor> snapshot_of(std::string_view names) = 0;
  // It takes no notice of the `skipped` slots.
  virtual std::unique_ptr<KeyImages> key_images(const SlotSet& skipped) = 0;
  // Appends entries that empty those of `slots` that hold keys. Applies nothing.
  virtual void describe_drop(const SlotSet& slots, std::string& entries) const = 0;
  // Null if no slot is.
  virtual const Withheld* withheld() const { return nullptr; }
  // None if those slots keep their own code wherever they move, as a standby's do.
  virtual std::optional<Libraries> libraries_of(const SlotSet& /*slots*/) const { return Libraries(); }
  // The result must not outlive the dataset.
  virtual std::unique_ptr<LibraryImport> import_library() const { return std::make_unique<LibraryImport>(); }

  // Roughly how many bytes a snapshot would take, with the pieces that repeat names compressed. Cheap.
  virtual std::uint64_t snapshot_bytes() const = 0;
  // Whether a piece may be much larger than its data, since it spells out names that are shared in memory.
  virtual bool repeats_names(std::string_view /*piece*/) const { return false; }
  // Grows by the bytes of such names as a cursor spells them out.
  virtual std::uint64_t repeated_bytes() const { return 0; }
  // Grows when an entry takes long for its size, by the bytes of ordinary entries that would take as long.
  virtual std::uint64_t hidden_work() const { return 0; }
};

// Entries that replace a library slot with this dataset's.
inline std::string describe_library(Dataset& dataset) {
  std::string entries(kDropLibrary);
  for (const auto cursor = dataset.snapshot({});
       cursor->next(entries, SIZE_MAX) != SnapshotCursor::Step::kDone;) {
  }
  return entries;
}

}  // namespace quorate::replication

// One part of a backup, and the keys that it comes to once all of it is applied.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "keyspace/keyspace.h"
#include "storage/archive.h"

namespace quorate::tools {

// Entries that build some slots from nothing.
struct EntrySource {
  // The entries of the library slot among them change the library that serves `slots`.
  using Visit = absl::FunctionRef<void(std::string_view entries, const SlotSet& slots)>;

  static EntrySource of_file(const std::filesystem::path& folder, const storage::ArchivePart& stored);

  std::string name;
  SlotSet slots;
  std::uint64_t bytes = 0;          // At most.
  std::function<void(Visit)> read;  // The same each time, since the first call takes hold of the files.
};

class SavedPart {
 public:
  using Library = std::map<std::string, std::string>;  // The keys and values of a library slot.
  // The scratch keyspace holds that slot whole.
  using Visit = absl::FunctionRef<void(keyspace::Keyspace& scratch, Slot slot)>;

  // Reads it once. Throws std::runtime_error, naming the file, unless it is sound.
  explicit SavedPart(EntrySource source);

  const std::string& name() const { return source_.name; }
  const SlotSet& slots() const { return source_.slots; }  // As the manifest says.
  std::optional<Slot> unlisted_slot() const;              // One that has entries all the same.
  // Each with the slots that it served. There are several if the slots have moved apart.
  const std::vector<std::pair<SlotSet, Library>>& libraries() const { return libraries_; }

  // Cuts `slots` into at least one run and at most `most`, each with as many that have entries.
  std::vector<SlotSet> split(const SlotSet& slots, std::size_t most) const;
  // Visits each of those slots that has entries. A slot stays in memory until its last entry, which is near
  // the end if the shard took writes meanwhile. Slots that do not fit into `memory` take another reading.
  void replay(const SlotSet& slots, std::uint64_t memory, Visit visit) const;

 private:
  void apply(keyspace::Keyspace& scratch, std::string_view entries, const std::vector<bool>& held) const;

  EntrySource source_;
  std::vector<std::pair<SlotSet, Library>> libraries_;
  std::map<Slot, std::uint64_t> last_blocks_;
};

// This thread's keyspaces hold so much once that one has freed what it can.
std::uint64_t settled_bytes(keyspace::Keyspace& scratch);
void for_each_item(const keyspace::Keyspace& scratch, Slot slot, const keyspace::Keyspace::Visit& visit);

}  // namespace quorate::tools

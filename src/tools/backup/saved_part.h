// One file of a backup, and the keys that it comes to once all of it is applied.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "keyspace/keyspace.h"
#include "storage/archive.h"

namespace quorate::tools {

class SavedPart {
 public:
  using Library = std::map<std::string, std::string>;  // The keys and values of a library slot.
  // The scratch keyspace holds that slot whole.
  using Visit = absl::FunctionRef<void(keyspace::Keyspace& scratch, Slot slot)>;

  // Reads the file once. Throws std::runtime_error, naming it, unless it is sound.
  SavedPart(std::filesystem::path folder, storage::ArchivePart stored);

  std::string name() const { return (folder_ / stored_.file).string(); }
  const SlotSet& slots() const { return stored_.slots; }  // As the manifest says.
  std::optional<Slot> unlisted_slot() const;              // One that has entries all the same.

  // Cuts `slots` into at least one run and at most `most`, each with as many that have entries.
  std::vector<SlotSet> split(const SlotSet& slots, std::size_t most) const;
  // Visits each of those slots that has entries. A slot stays in memory until its last entry, which is near
  // the end if the shard took writes meanwhile. Slots that do not fit into `memory` take another reading.
  Library replay(const SlotSet& slots, std::uint64_t memory, Visit visit) const;

 private:
  void apply(keyspace::Keyspace& scratch, std::string_view entries, const std::vector<bool>& held) const;

  std::filesystem::path folder_;
  storage::ArchivePart stored_;
  std::map<Slot, std::uint64_t> last_blocks_;
};

// This thread's keyspaces hold so much once that one has freed what it can.
std::uint64_t settled_bytes(keyspace::Keyspace& scratch);
void for_each_item(const keyspace::Keyspace& scratch, Slot slot, const keyspace::Keyspace::Visit& visit);

}  // namespace quorate::tools

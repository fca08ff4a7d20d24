#include "tools/backup/saved_part.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "keyspace/strings.h"
#include "tools/backup/contents.h"

namespace quorate::tools {
namespace {

// As under writes, every slot has entries from the file's start to its end.
TEST(SavedPart, GivesEachSlotOnceAsItEndedWithAnyMemory) {
  constexpr Slot kSlots = 40;
  const std::filesystem::path folder = testing::TempDir() + "saved-part-" + std::to_string(::getpid());
  std::filesystem::create_directory(folder);
  storage::PartWriter writer(folder, "shard-0.entries");
  keyspace::Keyspace source;
  for (const char round : {'a', 'b', 'c'}) {
    for (Slot slot = 0; slot < kSlots; ++slot) {
      source.begin(slot, 1);
      keyspace::set_string(source, "overwritten", std::string(100'000, round));
      keyspace::set_string(source, std::string(1, round), "kept");
      writer.add(source.end());
    }
  }
  const storage::ArchivePart stored = writer.finish(SlotSet::all());
  storage::write_manifest(folder, {stored});
  const SavedPart part(EntrySource::of_file(folder, stored));
  const BackupContents contents({.folder = folder}, {}, 1);
  EXPECT_NEAR(contents.bytes_in(SlotSet::all()), kSlots * 100'000, kSlots * 20'000);

  for (const std::uint64_t memory : {0, 500'000, 100'000'000}) {
    std::multiset<Slot> seen;
    part.replay(SlotSet(1, kSlotCount - 1), memory, [&](keyspace::Keyspace& scratch, Slot slot) {
      seen.insert(slot);
      EXPECT_EQ(scratch.digest(slot), source.digest(slot));
    });
    EXPECT_EQ(seen.size(), kSlots - 1);
    EXPECT_EQ(std::set(seen.begin(), seen.end()).size(), kSlots - 1);
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace quorate::tools

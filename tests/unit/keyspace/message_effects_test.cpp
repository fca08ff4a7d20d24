#include "keyspace/message_effects.h"

#include <gtest/gtest.h>

#include "keyspace/apply.h"
#include "keyspace/keyspace.h"

namespace quorate::keyspace {
namespace {

using namespace messaging;  // NOLINT(google-build-using-namespace)

constexpr Slot kHubSlot = slot_of_hub(1);
constexpr Slot kKeysSlot = 5;

class MessageEffects : public ::testing::Test {
 protected:
  static std::string post(std::uint64_t number) {
    return encoded(Post{{7, number}, Post::Kind::kKept, "news", "text"});
  }
  static std::string entries_for(std::uint64_t number) {
    std::string entries;
    describe_change(kHubSlot, change::Append{Epoch(3), post(number)}, entries);
    describe_change(kKeysSlot, change::Keep{post(number)}, entries);
    return entries;
  }
  static std::string described(Keyspace& data) {
    std::string entries;
    describe_messages(data.store().ledger(), SlotSet::all(), entries);
    return entries;
  }
  static void drain(replication::SnapshotCursor& cursor, Keyspace& reader) {
    std::string pieces;
    while (cursor.next(pieces, 1 << 10) != replication::SnapshotCursor::Step::kDone) continue;
    EXPECT_TRUE(reader.apply(pieces));
  }

  MessageEffects() { EXPECT_TRUE(primary_.apply(entries_for(1) + entries_for(2))); }

  Keyspace primary_;
  Keyspace copy_;
};

TEST_F(MessageEffects, ASnapshotReplacesWhatTheStreamHasBroughtBeforeIt) {
  const auto cursor = primary_.snapshot(SlotSet::all());
  EXPECT_TRUE(primary_.apply(entries_for(3)) && copy_.apply(entries_for(3)));
  drain(*cursor, copy_);
  EXPECT_EQ(described(copy_), described(primary_));
  EXPECT_EQ(copy_.store().ledger().log(1).end(), (Place{Epoch(3), 3}));
}

TEST_F(MessageEffects, ARepairTakesBackADeposedPrimarysMessages) {
  EXPECT_TRUE(copy_.apply(entries_for(1) + entries_for(2) + entries_for(9)));
  const auto dirty = copy_.forget(entries_for(9));
  EXPECT_EQ(dirty->count(), 0);
  drain(*primary_.snapshot_of(dirty->names()), copy_);
  EXPECT_EQ(described(copy_), described(primary_));
}

TEST_F(MessageEffects, MessagesMoveWithTheirSlots) {
  const SlotSet moved(kHubSlot, kHubSlot);
  drain(*primary_.snapshot(moved), copy_);
  std::string drop;
  primary_.describe_drop(moved, drop);
  EXPECT_TRUE(primary_.apply(drop));
  const Ledger& source = primary_.store().ledger();
  const Ledger& target = copy_.store().ledger();
  EXPECT_EQ(std::pair(source.log(1).end(), source.kept().size()), std::pair(Place(), std::size_t{2}));
  EXPECT_EQ(std::pair(target.log(1).latest_of(7), target.kept().size()),
            std::pair(std::uint64_t{2}, std::size_t{0}));
}

TEST_F(MessageEffects, AMalformedOneIsRefused) {
  for (const auto& [slot, text] : {std::pair(kKeysSlot, post(1)), std::pair(kHubSlot, std::string("\x7f"))}) {
    std::string entry;
    describe_change(slot, change::Append{Epoch(3), text}, entry);
    EXPECT_FALSE(copy_.apply(entry));
    EXPECT_FALSE(visit_effects(entry, [](Slot, std::string_view, EffectCode) {}));
  }
}

}  // namespace
}  // namespace quorate::keyspace

#include "keyspace/keyspace.h"

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <thread>

#include "base/entry.h"
#include "keyspace/dump.h"
#include "keyspace/hash/hashes.h"
#include "keyspace/strings.h"

namespace quorate::keyspace {
namespace {

constexpr UnixMillis kStart = 1'800'000'000'000;

class KeyspaceTest : public ::testing::Test {
 protected:
  ~KeyspaceTest() override { EXPECT_EQ(follower.digest(), db.digest()); }

  template <typename Body>
  std::string_view entry(Slot slot, Body body) {
    db.begin(slot, now);
    body();
    const std::string_view entries = db.end();
    EXPECT_TRUE(follower.apply(entries));
    return entries;
  }
  void fill(Slot slot, int count, UnixMillis deadline = kNoDeadline, const std::string& prefix = "key") {
    entry(slot, [&] {
      for (int i = 0; i < count; ++i) set_string(db, prefix + std::to_string(i), "value", deadline);
    });
  }
  void fill_hash(std::string_view key, int fields, UnixMillis deadline = kNoDeadline) {
    entry(0, [&] {
      Hash hash(db, key);
      for (int i = 0; i < fields; ++i) hash.set({std::to_string(i), "value", deadline});
    });
  }
  // Runs active expiry until it has nothing to do, and returns the size of its largest step's entries.
  std::size_t sweep(Slot closed = kLibrarySlot) {
    std::size_t largest = 0;
    for (Duration wait{}; wait < 100ms;) {
      const auto step = [&] { wait = db.expire_step([&](Slot slot) { return slot != closed; }); };
      largest = std::max(largest, entry(0, step).size());
    }
    return largest;
  }

  UnixMillis now = kStart;
  Keyspace db;
  Keyspace follower;
};

TEST_F(KeyspaceTest, ItemsOfEveryShapeMatchAModel) {
  const std::size_t sizes[] = {
      0, 1, 20, 100, 126, 127, 128, 2047, 2048, kMaxInlineString, kMaxInlineString + 1};
  const UnixMillis deadlines[] = {kNoDeadline, kStart + 5, kStart + (1LL << 40), INT64_MAX};
  std::map<std::string, std::pair<std::string, UnixMillis>> model;
  Random random(1);
  for (int i = 0; i < 5000; ++i) {
    const std::string key(sizes[random.below(8)], 'k');
    const std::string bytes(sizes[random.below(std::size(sizes))], static_cast<char>(i));
    const UnixMillis deadline = deadlines[random.below(std::size(deadlines))];
    entry(1, [&] {
      Handle handle = db.open(key);
      const std::uint64_t action = handle.item == nullptr ? 0 : random.below(4);
      auto& expected = model[key];
      if (action == 0) {
        set_string(db, handle, bytes, deadline);
        expected = {bytes, deadline};
      } else if (action == 1) {
        db.set_deadline(key, expected.second = deadline);
      } else if (action == 2) {
        const std::size_t offset = random.below(expected.first.size() + 40);
        write_string(db, handle, offset, bytes);
        expected.first.resize(std::max(expected.first.size(), offset));
        expected.first.replace(offset, bytes.size(), bytes);
      } else {
        return void(db.erase(key) && model.erase(key));
      }
      const Item* item = db.find(key);
      ASSERT_TRUE(item->key() == key && string_value(*item) == expected.first);
      ASSERT_EQ(item->deadline(), expected.second);
    });
    ASSERT_EQ(db.count(1), model.size());
  }
}

TEST_F(KeyspaceTest, HashesMatchAModelWhetherPackedOrNot) {
  Random random(2);
  for (const auto& [names, longest] : {std::pair{5, 20}, {100, 250}, {300, 10}, {20, 300}}) {
    std::map<std::string, std::string> model;
    for (int i = 0; i < 3000; ++i) {
      const std::string name = std::to_string(random.below(names)).substr(random.below(2));
      const std::string value(random.below(longest), static_cast<char>(i));
      entry(0, [&] {
        Hash hash(db, "hash");
        if (random.chance(0.6)) {
          ASSERT_EQ(hash.set({name, value}), model.insert_or_assign(name, value).second);
        } else {
          ASSERT_EQ(hash.erase(name), model.erase(name) == 1);
        }
        ASSERT_EQ(hash.exists(), !model.empty());
        ASSERT_EQ(hash.size(), model.size());
        hash.for_each([&](const Field& field) { ASSERT_EQ(field.value, model.at(std::string(field.name))); });
      });
    }
    EXPECT_EQ(follower.digest(), db.digest());
    entry(0, [&] { db.erase("hash"); });
  }
}

// A new thread has given out no codes.
TEST(FieldNames, CommonNamesAreStoredOnceAndReachOtherNodesSpelledOut) {
  std::string stream;
  std::uint64_t digest = 0;
  std::jthread([&] {
    Keyspace db;
    db.begin(0, kStart);
    for (int trip = 0; trip < 1000; ++trip) {
      const std::string rare = "rider " + std::to_string(trip);
      const std::string_view pairs[] = {"destination", "x", "fare in cents", "y", rare, "z"};
      Hash(db, std::to_string(trip)).set_all(pairs);
    }
    EXPECT_EQ(db.find("999")->payload().size(), 1 + 3 + 3 + 12U);
    EXPECT_EQ(Hash(db, "999").find("destination")->value, "x");
    EXPECT_TRUE(Hash(db, "999").erase("destination") && Hash(db, "0").erase("destination"));
    stream = db.end();
    digest = db.digest();
  }).join();
  Keyspace other;
  EXPECT_TRUE(other.apply(stream));
  EXPECT_EQ(other.digest(), digest);
}

TEST_F(KeyspaceTest, AHashThatAnotherNodeCouldPackIsLoadedEvenIfThisOneCannot) {
  std::string entries, spelled(1, 40);
  for (int i = 0; i < 40; ++i)
    spelled += std::string{1, static_cast<char>(i), '\xff'} + std::string(255, 'v');
  EntryWriter writer(entries);
  ByteWriter operands = writer.add(0, "hash", kPutHash);
  operands.varint(kStart + 5);
  operands.string(spelled);
  writer.close();
  ASSERT_TRUE(db.apply(entries) && follower.apply(entries));
  entry(0, [&] {
    EXPECT_EQ(Hash(db, "hash").size(), 40U);
    EXPECT_EQ(db.find("hash")->deadline(), kStart + 5);
  });
}

TEST_F(KeyspaceTest, ATypicalKeyTakesOneSizeClassWithOrWithoutADeadline) {
  const std::string key(20, 'k');
  EXPECT_EQ(size_class(Item::Shape{Type::kString, false, kStart, key, 100}.size()), 128U);
  EXPECT_EQ(size_class(Item::Shape{Type::kString, false, kNoDeadline, key, 100}.size()), 128U);
}

TEST_F(KeyspaceTest, SeeingAnExpiredKeyRecordsItsDeletion) {
  fill(3, 1, kStart + 10);
  now += 10;
  EXPECT_EQ(entry(3, [&] { EXPECT_NE(db.find("key0"), nullptr); }), "");
  now += 1;
  EXPECT_NE(entry(3, [&] { EXPECT_EQ(db.find("key0"), nullptr); }), "");
  EXPECT_EQ(follower.count(3), 0U);
}

TEST_F(KeyspaceTest, ActiveExpiryTakesSmallStepsAndSparesWhatIsNotDue) {
  fill(1, 20000, kStart + 10);
  fill(1, 50, kStart + 20, "later");
  fill(1, 1000, kNoDeadline, "never");
  fill_hash("hash", 20000, kStart + 10);
  now += 11;
  EXPECT_LT(sweep(), 8000U);
  EXPECT_EQ(db.counts().keys, 1050U);
  EXPECT_EQ(db.counts().expiring, 50U);
  now += 10;
  sweep();
  EXPECT_EQ(db.counts().keys, 1000U);
}

TEST_F(KeyspaceTest, ActiveExpiryWaitsForSlotsThatAreClosedOrNotServed) {
  for (const Slot slot : {1, 2, 3}) fill(slot, 1000, kStart + 10);
  now += 11;
  entry(0, [&] { db.expire_step([](Slot) { return true; }); });
  const std::size_t left = db.count(1);
  db.set_served({0, 2});
  sweep(1);
  EXPECT_EQ(std::tuple(db.count(1), db.count(2), db.count(3)), std::tuple(left, 0U, 1000U));
  db.set_served(SlotSet::all());
  sweep();
  EXPECT_EQ(db.counts().keys, 0U);
}

TEST_F(KeyspaceTest, OnlyServedSlotsAreSeenAndFlushed) {
  for (const Slot slot : {Slot{0}, Slot{5}, Slot{9}, Slot{kSlotCount - 1}, kLibrarySlot})
    fill(slot, 30, kNoDeadline, std::to_string(slot) + ":");
  db.set_served(SlotSet(0, 5) | SlotSet(10, kSlotCount - 1));
  std::set<std::string_view> seen;
  std::uint64_t cursor = 0;
  do {
    cursor = db.scan(cursor, [&](const Item& item) { seen.insert(item.key()); });
  } while (cursor != 0);
  EXPECT_EQ(seen.size(), 90U);
  for (int i = 0; i < 50; ++i) EXPECT_TRUE(seen.contains(db.random_item()->key()));
  entry(0, [&] { db.flush(); });
  EXPECT_EQ(db.random_item(), nullptr);
  EXPECT_EQ(std::pair(follower.count(9), follower.count(kLibrarySlot)), std::pair(30UL, 30UL));
}

TEST_F(KeyspaceTest, WorkInAnotherSlotDoesNotSplitTheEntry) {
  std::string_view entries = entry(7, [&] {
    set_string(db, "a", "1");
    const Slot used = db.use_slot(kLibrarySlot);
    set_string(db, "script", "return 1");
    db.use_slot(used);
    set_string(db, "b", "2");
  });
  EXPECT_EQ(take_entry(entries)->whole, kGroupOpening);
  EXPECT_EQ(take_entry(entries)->slot, kLibrarySlot);
  EXPECT_EQ(take_entry(entries)->slot, 7);
  EXPECT_EQ(entries, kGroupClosing);
}

TEST_F(KeyspaceTest, LargeValuesAreFreedInStepsAndEntirely) {
  const std::size_t before = Keyspace::used_bytes();
  fill(0, 20000);
  fill_hash("hash", 20000, kStart + 10);
  const std::size_t full = Keyspace::used_bytes();
  entry(0, [&] {
    db.erase("hash");
    db.flush();
  });
  EXPECT_GT(Keyspace::used_bytes(), full * 9 / 10);
  int steps = 0;
  while (db.free_step() || follower.free_step()) ++steps;
  EXPECT_GT(steps, 200);
  EXPECT_EQ(Keyspace::used_bytes(), before);
}

TEST_F(KeyspaceTest, FreeingKeepsPaceWithValuesThatAreReplaced) {
  const auto replace = [&] {
    entry(0, [&] { db.erase("hash"); });
    fill_hash("hash", 5000, kStart + 10);
    while (follower.free_step()) continue;
    db.free_in_pace();
  };
  const std::size_t empty = Keyspace::used_bytes();
  replace();
  const std::size_t once = Keyspace::used_bytes() - empty;
  for (int turn = 0; turn < 20; ++turn) replace();
  EXPECT_LT(Keyspace::used_bytes() - empty, 2 * once);

  entry(0, [&] { db.erase("hash"); });
  EXPECT_TRUE(db.free_in_pace()) << "with nothing allocated, it takes one small step";
}

TEST_F(KeyspaceTest, DamagedEntriesAreRefusedOrLeaveUsableData) {
  const std::string valid(entry(0, [&] {
    set_string(db, "s", "value", kStart + 5);
    Handle handle = db.open("s");
    write_string(db, handle, 2, "x");
    const std::string_view pairs[] = {"a", "1", "b", "2"};
    Hash(db, "h").set_all(pairs);
    Hash(db, "h").set({"c", "3", kStart + 5});
    db.copy("h", "i");
    db.rename("i", "j");
    Hash(db, "j").erase("a");
  }));
  Keyspace victim;
  Random random(3);
  int refused = 0;
  for (int i = 0; i < 20000; ++i) {
    std::string damaged = valid;
    for (int n = 0; n < 2; ++n)
      damaged[random.below(damaged.size())] = static_cast<char>(random.below(n == 0 ? 0x28 : 256));
    refused += !victim.apply(damaged);
  }
  EXPECT_GT(refused, 5000);
  EXPECT_FALSE(victim.apply(valid.substr(0, valid.size() - 1)));
  std::string piece;
  EXPECT_EQ(victim.snapshot(SlotSet::all())->next(piece, SIZE_MAX), replication::SnapshotCursor::Step::kDone);
  Keyspace copy;
  EXPECT_TRUE(copy.apply(piece));
  EXPECT_EQ(copy.digest(), victim.digest());
}

TEST_F(KeyspaceTest, RestoreRefusesAnEmptyOrCutValue) {
  fill_hash("hash", 200);
  const std::string whole = dump(*db.peek(0, "hash"));
  for (const std::size_t kept : {3, 9, 50}) {
    std::string payload = whole.substr(0, kept);
    ByteWriter(payload).fixed(Digest().add(payload).value());
    ASSERT_TRUE(is_dump(payload));
    EXPECT_EQ(entry(0, [&] { EXPECT_FALSE(restore(db, "hash", payload)) << kept; }), "");
  }
}

// The bytes of effects are kept on disk, so they must not change.
TEST_F(KeyspaceTest, TheFormatIsFixed) {
  using namespace std::string_view_literals;
  EXPECT_EQ(entry(0x102,
                  [&] {
                    set_string(db, "k", "v");
                    db.set_deadline("k", INT64_C(1) << 42);
                    Hash(db, "h").set({"f", "w"});
                    db.erase("k");
                  }),
            "\x19\0\0\0\2\1"
            "\4\1k\0\1v"
            "\x83\x80\x80\x80\x80\x80\x80\1"
            "\x20\1h\1f\0\1w"
            "\2\1k"sv);
}

}  // namespace
}  // namespace quorate::keyspace

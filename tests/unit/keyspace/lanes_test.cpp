// Whatever lanes load must equal what one thread applies.
#include "keyspace/lanes.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/entry.h"
#include "keyspace/hash/hashes.h"
#include "keyspace/hash/packed_hash.h"
#include "keyspace/keyspace.h"
#include "keyspace/session_effects.h"
#include "unit/no_threads.h"

namespace quorate::keyspace {
namespace {

void add_put(EntryWriter& out, Slot slot, std::string_view key, EffectCode code, std::string_view value) {
  ByteWriter operands = out.add(slot, key, code);
  operands.varint(kNoDeadline);
  operands.string(value);
}

// Each slot has field names of its own, and more than there are codes. Sessions write to every slot, and some
// are forgotten through another.
std::vector<std::string> mixed_entries(std::uint64_t seed) {
  Random random(seed);
  sessions::SessionTable table;
  std::vector<std::string> all;
  for (sessions::Sequence sequence = 100; sequence < 40'000; ++sequence) {
    EntryWriter out(all.emplace_back());
    const Slot slot = random.chance(0.01) ? kLibrarySlot : random.below(13);
    const std::string key = std::to_string(random.below(300));
    if (random.chance(0.5)) {
      SpelledHash hash;
      for (int field = 0; field < 20; ++field) hash.add({std::to_string(slot * 15 + field), key});
      add_put(out, slot, key, kPutHash, hash.bytes());
    } else if (random.chance(0.9)) {
      add_put(out, slot, key, kPutString, std::string(random.chance(0.0005) ? 3 << 20 : sequence % 200, 'v'));
    } else if (random.chance(0.99)) {
      out.add(slot, key + "'", kRenameFrom).string(key);
    } else {
      out.add(slot, {}, kDropSlot);
    }
    const sessions::Tag tag{
        .session = 1 + random.below(200), .sequence = sequence, .floor = sequence / 2, .stamp = sequence};
    store_reply(table, out, tag, slot, key, "user");
    if (random.chance(0.1)) forget_session(table, out, random.below(13), tag.session);
    out.close();
  }
  return all;
}

std::string sessions_of(Keyspace& data) {
  std::string entries;
  EntryWriter out(entries);
  describe_sessions(data.store().sessions(), SlotSet::all(), out);
  return entries;
}

void expect_same_as_one_thread(unsigned threads, std::size_t saves_memory_after) {
  const std::size_t used_before = Keyspace::used_bytes();
  {
    const std::vector<std::string> entries = mixed_entries(threads);
    Keyspace loaded, applied;
    {
      Lanes lanes(loaded.store(), {.threads = threads, .batch_bytes = 20'000});
      for (std::size_t index = 0; index < entries.size(); ++index) {
        if (index == saves_memory_after) {
          lanes.save_memory();
          while (!lanes.await_room()) continue;
          EXPECT_EQ(loaded.digest() != Keyspace().digest(), index > 0);
        }
        ASSERT_TRUE(lanes.apply(entries[index]));
      }
      ASSERT_TRUE(lanes.finish());
    }
    for (const std::string& entry : entries) ASSERT_TRUE(applied.apply(entry));
    EXPECT_EQ(loaded.digest(), applied.digest());
    EXPECT_TRUE(sessions_of(loaded) == sessions_of(applied));
    EXPECT_GT(applied.store().sessions().bytes(), 0);
    for (const std::string& entry : mixed_entries(99))
      ASSERT_TRUE(loaded.apply(entry) && applied.apply(entry));
    EXPECT_EQ(loaded.digest(), applied.digest());
  }
  EXPECT_EQ(Keyspace::used_bytes(), used_before);
}

// A new thread has given out no codes yet.
TEST(Lanes, LoadWhatOneThreadWould) {
  for (const unsigned threads : {1, 2, 5}) std::thread(expect_same_as_one_thread, threads, SIZE_MAX).join();
}

TEST(Lanes, LeaveTheRestToTheOwnerWhenMemoryIsShort) {
  for (const std::size_t after : {0, 20'000}) std::thread(expect_same_as_one_thread, 4, after).join();
}

TEST(Lanes, DoWithoutThreadsThatCannotBeStarted) {
  std::thread([] {
    const NoThreads none;
    expect_same_as_one_thread(4, SIZE_MAX);
  }).join();
}

TEST(Lanes, TellOfAMalformedEntry) {
  std::string sound, unknown_type, short_reply;
  EntryWriter out(sound), unknown(unknown_type), reply(short_reply);
  add_put(out, 1, "key", kPutString, "value");
  unknown.add(2, "key", kPutObject).fixed<std::uint16_t>(0);
  reply.add_keyless(3, kStoreReply).varint(1);
  for (EntryWriter* writer : {&out, &unknown, &reply}) writer->close();
  for (const std::string& bad : {unknown_type, short_reply, sound.substr(0, sound.size() - 1)}) {
    Keyspace data;
    Lanes lanes(data.store(), {.threads = 4, .batch_bytes = 100});
    for (int i = 0; i < 100; ++i) lanes.apply(i == 50 ? bad : sound);
    EXPECT_FALSE(lanes.finish());
  }
}

TEST(Lanes, ALoadThatIsGivenUpLeavesNothing) {
  std::thread([] {
    Keyspace data;
    data.begin_load(0);
    for (const std::string& entry : mixed_entries(1)) ASSERT_TRUE(data.apply(entry));
    data.clear();
    while (data.free_step()) continue;
    EXPECT_EQ(data.digest(), 0);
    EXPECT_EQ(Keyspace::used_bytes(), 0);
    EXPECT_EQ(heap.used_bytes(), 0);
  }).join();
}

}  // namespace
}  // namespace quorate::keyspace

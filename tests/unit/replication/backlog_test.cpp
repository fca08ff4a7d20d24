#include "replication/backlog.h"

#include <gtest/gtest.h>

#include "base/entry.h"
#include "base/random.h"

namespace quorate::replication {
namespace {

TEST(Backlog, BehavesAsAString) {
  Random random(1);
  Backlog backlog(16);
  std::string model;
  for (int step = 0; step < 5000; ++step) {
    const Offset somewhere = backlog.start() + random.below(backlog.end() - backlog.start() + 1);
    if (random.chance(0.1)) {
      backlog.cut(somewhere);
      model.resize(somewhere.value);
    } else if (random.chance(0.1)) {
      backlog.trim(somewhere);
      ASSERT_LE(backlog.start(), somewhere);
    } else {
      const std::string bytes(random.below(40), static_cast<char>(step));
      backlog.append(bytes);
      model += bytes;
    }
    std::string held;
    backlog.copy(backlog.start(), backlog.end(), held);
    ASSERT_EQ(held, model.substr(backlog.start().value));
  }
}

TEST(Backlog, ASharedChunkKeepsWhatWasReadFromIt) {
  for (const bool cut : {false, true}) {
    Backlog backlog(4);
    backlog.append("abcd");
    const Backlog::Chunk owner = backlog.chunk({0});
    const std::string_view read = backlog.read({0}, {4});
    cut ? backlog.cut({2}) : backlog.trim({4});
    backlog.append("XY");
    EXPECT_EQ(read, "abcd");
    EXPECT_EQ(backlog.read(backlog.start(), backlog.end()), cut ? "abXY" : "XY");
  }
}

TEST(Backlog, GivesWholeEntriesOnly) {
  std::string stream;
  for (std::size_t size = 0; size < 70; ++size) {
    const std::size_t start = begin_entry(stream, 1);
    stream.append(size, 'x');
    end_entry(stream, start);
  }
  Backlog backlog(32);
  std::string taken;
  std::string scratch;
  for (const char byte : stream) {
    backlog.append({&byte, 1});
    std::string_view run = backlog.entries({taken.size()}, backlog.end(), scratch);
    taken += run;
    while (take_entry(run)) {
    }
    ASSERT_EQ(run, "");
  }
  EXPECT_EQ(taken, stream);
}

}  // namespace
}  // namespace quorate::replication

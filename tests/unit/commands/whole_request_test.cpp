// A copy that gets only part of a request's entries applies none of them.
#include "base/entry.h"
#include "replication/stream.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

class WholeRequestTest : public CommandTest {
 protected:
  void SetUp() override {
    options_.frame_bytes = 64;
    for (int i = 0; i < 40; ++i) {
      run_args({"set", std::to_string(i), "old"});
      before_ += last_entries;
    }
  }

  // What a copy serves if it takes over with this much of the stream.
  std::uint64_t digest_of_heir(std::string_view received) {
    heir_.clear();
    replication::Stream stream(options_, heir_);
    stream.backlog.append(before_ + std::string(received));
    EXPECT_TRUE(stream.apply_through(stream.end()));
    return heir_.digest();
  }

  void expect_all_or_none() {
    const std::uint64_t old = digest_of_heir("");
    for (std::size_t size = 1; size < last_entries.size(); ++size)
      ASSERT_EQ(digest_of_heir(last_entries.substr(0, size)), old) << size << " bytes";
    EXPECT_EQ(digest_of_heir(last_entries), db.digest());
  }

  replication::Options options_;
  keyspace::Keyspace heir_;
  std::string before_;
};

TEST_F(WholeRequestTest, AFlush) {
  run("flushall");
  expect_all_or_none();
}

TEST_F(WholeRequestTest, ATransactionThatLoadsALibrary) {
  run("multi");
  run_args({"function", "load", "#!lua name=l\nredis.register_function('f', function() end)"});
  run("set tariff new");
  run("exec");
  expect_all_or_none();
}

TEST_F(WholeRequestTest, AScriptThatFlushesAndWrites) {
  EXPECT_EQ(run(R"x(eval "redis.call('flushall') return redis.call('incr', 'k')" 0)x"), "1");
  expect_all_or_none();
}

TEST_F(WholeRequestTest, APartThatAnOlderPrimaryKeptHoldsNothingUp) {
  run("flushall");
  std::string_view rest = last_entries;
  std::string kept(take_entry(rest)->whole);
  end_entry(kept, begin_entry(kept, kLibrarySlot));  // Its tenure's first entry.
  run("set k 1");
  digest_of_heir(kept + last_entries);
  EXPECT_NE(heir_.peek(key_slot("k"), "k"), nullptr);
}

}  // namespace
}  // namespace quorate::commands

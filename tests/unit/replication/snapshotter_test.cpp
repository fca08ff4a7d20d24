#include "replication/snapshotter.h"

#include <gmock/gmock.h>

#include "mocks.h"

namespace quorate::replication {
namespace {

// An endless walk, whose cost in processor time a test sets.
class SnapshotterTest : public testing::Test {
 protected:
  struct Data : testing::NiceMock<MockDataset> {
    std::uint64_t repeated_bytes() const override { return walked - walked / spelled_out; }

    Duration per_kibibyte = 2us;
    std::uint64_t spelled_out = 1;  // Pieces are so many times the size of their data.
    std::uint64_t walked = 0;
    Duration spent{};
  };

  struct Cursor : SnapshotCursor {
    explicit Cursor(Data& walked) : data(walked) {}
    Step next(std::string& piece, std::size_t budget) override {
      piece.append(budget, 'x');
      data.walked += budget;
      data.spent += data.per_kibibyte * budget / 1024;
      return Step::kMore;
    }
    Data& data;
  };

  struct Turn {
    std::uint64_t bytes;
    Duration took;
  };

  SnapshotterTest() {
    ON_CALL(data, snapshot).WillByDefault([this](const SlotSet&) { return std::make_unique<Cursor>(data); });
    ON_CALL(disk, snapshot_has_room).WillByDefault(testing::Return(true));
    snapshotter.begin("", true);
  }

  Turn turn(std::uint64_t written = 0) {
    const Turn before{data.walked, data.spent};
    stream.applied = stream.applied + written;
    now = snapshotter.walk(now);
    return {data.walked - before.bytes, data.spent - before.took};
  }

  const Options options{};
  Data data;
  testing::NiceMock<MockDisk> disk;
  Stream stream{options, data};
  Snapshotter snapshotter{options, stream, disk, [this] { return data.spent; }};
  Instant now{1h};
};

TEST_F(SnapshotterTest, CostlyValuesDoNotMakeTheCopyLookSlow) {
  data.per_kibibyte = 40us;
  data.spelled_out = 3;
  ASSERT_GT(turn().took, options.timing.slow_margin);
  for (int i = 0; i < 20; ++i) EXPECT_LT(4 * turn(1000).took, options.timing.slow_margin);
}

TEST_F(SnapshotterTest, StepsAreWholeAgainOnceValuesAreCheap) {
  data.per_kibibyte = 1s;
  turn();
  data.per_kibibyte = 2us;
  for (int i = 0; i < 4; ++i) EXPECT_GT(turn().bytes, 0);
  EXPECT_EQ(turn().bytes, options.step_bytes());
}

TEST_F(SnapshotterTest, ItOutrunsTheStreamWhateverThatCosts) {
  data.per_kibibyte = 1ms;
  data.spelled_out = 3;
  for (const std::uint64_t written : {100, 5'000, 20'000, 70'000, 1'000'000, 100})
    EXPECT_GT(turn(written).bytes / data.spelled_out, written * 3 / 2);
}

}  // namespace
}  // namespace quorate::replication

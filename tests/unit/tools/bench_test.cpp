#include <gmock/gmock.h>

#include "tools/bench/tally.h"

namespace quorate::tools::bench {
namespace {

using resp::Token;
using resp::Type;

TEST(ZipfShare, SharesTogetherFollowZipfsLaw) {
  constexpr unsigned kKeys = 1000000, kThreads = 7, kDraws = 4000000;
  std::vector<ZipfShare> shares;
  double weights = 0;
  for (unsigned thread = 0; thread < kThreads; ++thread)
    weights += shares.emplace_back(kKeys, 0.8, thread, kThreads).weight();

  Random random(1);
  std::vector<unsigned> draws(kKeys);
  for (const ZipfShare& share : shares) {
    for (int left = kDraws * share.weight() / weights; left > 0; --left)
      ++draws.at(share.rank(share.draw(random)));
  }
  double harmonic = 0, expected = 0, seen = 0;
  for (unsigned rank = 1; rank <= kKeys; ++rank) harmonic += std::pow(rank, -0.8);
  for (unsigned rank = 1; rank <= kKeys; ++rank) {
    expected += std::pow(rank, -0.8) / harmonic;
    seen += draws[rank - 1] / double{kDraws};
    ASSERT_NEAR(seen / expected, 1, 0.02) << "through rank " << rank;
  }
}

TEST(Population, CellsHoldFiftyToFiveThousandDrivers) {
  const Population population(Options{.seed = 5});
  for (std::uint32_t number = 0; number + 1 < population.cells(); ++number) {
    const Population::Cell cell = population.cell(number);
    EXPECT_THAT(cell.end_driver - cell.first_driver, testing::AllOf(testing::Ge(50), testing::Le(5000)));
    EXPECT_EQ(population.cell_of(cell.end_driver - 1).number, number);
  }
  EXPECT_EQ(key_slot(population.key(Table::kTrip, 12345)), tag_slot(12345));
}

TEST(Histogram, PercentilesAreCloseAndNeverTooLow) {
  Histogram histogram;
  for (int micros = 1; micros <= 1000000; ++micros) histogram.add(Duration(micros));
  for (const double percent : {0.005, 1.0, 50.0, 99.0, 99.9, 100.0}) {
    EXPECT_GE(histogram.percentile(percent).count(), std::floor(percent * 10000));
    EXPECT_LE(histogram.percentile(percent).count(), percent * 10000 * 1.016);
  }
}

TEST(ShardTally, AWaitingWriteCountsUntilALaterOneIsAcknowledged) {
  ShardTally shard;
  for (const Duration due : {1000ms, 1001ms, 1002ms}) shard.write_wanted(Instant(due));
  shard.write_acknowledged(Instant(1001ms), Instant(1010ms));
  shard.write_acknowledged(Instant(1002ms), Instant(1210ms));
  EXPECT_EQ(shard.longest.length, 200ms);

  shard.write_wanted(Instant(2s));  // The first is still unanswered.
  shard.write_acknowledged(Instant(2s), Instant(2001ms));
  EXPECT_EQ(shard.longest.length, 200ms);
  EXPECT_EQ(shard.longest_with_overtaken, 791ms);
}

TEST(ShardTally, AnOutageRunsFromTheFirstWantedWriteToTheNextAcknowledged) {
  ShardTally shard;
  shard.write_wanted(Instant(1s));
  shard.write_acknowledged(Instant(1s), Instant(1001ms));
  shard.write_wanted(Instant(5s));  // Idle time is no outage.
  shard.write_failed();
  shard.write_wanted(Instant(5200ms));
  shard.write_acknowledged(Instant(5200ms), Instant(5300ms));
  EXPECT_EQ(shard.longest.length, 300ms);

  shard.write_wanted(Instant(6s));
  shard.close(Instant(8s));
  EXPECT_EQ(shard.longest.length, 2s);
  EXPECT_EQ(shard.outages.size(), 2);
}

// One key, and answers chosen by the test.
class Judging : public testing::Test {
 protected:
  Operation send(Kind kind) {
    Operation operation{.kind = kind, .table = info(kind).table};
    std::string request;
    traffic_.send(operation, now_, request);
    return operation;
  }
  Verdict answer(const Operation& operation, Token token) {
    return traffic_.answered(operation, {&token, 1}, now_);
  }
  void acknowledge(const Operation& set) { answer(set, {Type::kSimple, "OK"}); }
  Verdict answer_with(const Operation& read, const Operation& write, std::size_t size = 100) {
    std::string value(population_.filler(size));
    write_hex(value.data(), write.version);
    write_hex(value.data() + 8, write.tag);
    return answer(read, {Type::kBulk, value});
  }
  Verdict count(const Operation& increment, int value) {
    return answer(increment, {Type::kInteger, "", value});
  }

  Options options_{.mix = Mix::parse("tollgate"), .keys = 1, .threads = 1};
  Population population_{options_};
  Traffic traffic_{options_, population_, 0};
  Instant now_ = std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
};

TEST_F(Judging, AReadMustSeeWhatWasAcknowledgedBeforeIt) {
  const Operation first = send(Kind::kSet);
  acknowledge(first);
  const Operation second = send(Kind::kSet);
  const Operation early_read = send(Kind::kGet);
  acknowledge(second);
  EXPECT_EQ(answer_with(early_read, first), Verdict::kRight);
  EXPECT_EQ(answer_with(send(Kind::kGet), first), Verdict::kStale);
  EXPECT_EQ(answer_with(send(Kind::kGet), second), Verdict::kRight);
  EXPECT_EQ(answer(send(Kind::kGet), {Type::kNull}), Verdict::kLost);
  EXPECT_EQ(answer_with(send(Kind::kGet), second, 99), Verdict::kImpossible);
}

TEST_F(Judging, OverlappingAndDoubtfulWritesMayLandInAnyOrder) {
  const Operation doubtful = send(Kind::kSet);
  traffic_.in_doubt(doubtful);
  const Operation slow = send(Kind::kSet);
  acknowledge(send(Kind::kSet));
  acknowledge(slow);
  EXPECT_EQ(answer_with(send(Kind::kGet), slow), Verdict::kRight);
  EXPECT_EQ(answer_with(send(Kind::kGet), doubtful), Verdict::kRight);
}

TEST_F(Judging, ACounterShowsLostAndRefusedIncrements) {
  EXPECT_EQ(count(send(Kind::kIncrement), 1), Verdict::kRight);
  EXPECT_EQ(count(send(Kind::kIncrement), 1), Verdict::kLost);
  traffic_.refused(send(Kind::kIncrement));
  EXPECT_EQ(count(send(Kind::kIncrement), 4), Verdict::kImpossible);
  traffic_.in_doubt(send(Kind::kIncrement));
  EXPECT_EQ(count(send(Kind::kIncrement), 6), Verdict::kImpossible);
  EXPECT_EQ(count(send(Kind::kIncrement), 6), Verdict::kRight);
}

TEST_F(Judging, AFareHoldIsWonOnceUntilItExpires) {
  const Operation winner = send(Kind::kHold);
  EXPECT_EQ(answer(winner, {Type::kNull}), Verdict::kRight);
  now_ += 10s;
  EXPECT_EQ(answer_with(send(Kind::kHold), winner, 300), Verdict::kRight);
  EXPECT_EQ(answer(send(Kind::kReadHold), {Type::kNull}), Verdict::kLost);
  now_ += 21s;
  EXPECT_EQ(answer(send(Kind::kHold), {Type::kNull}), Verdict::kRight);
}

TEST(Backlog, ARedirectedOperationGoesAheadOfYoungerOnes) {
  std::deque<Operation> queue;
  for (const Duration due : {2s, 4s, 1s, 3s}) {
    Operation operation{};
    operation.due = Instant() + due;
    queue_by_age(queue, operation);
  }
  EXPECT_EQ(queue.size(), 4U);
  EXPECT_TRUE(std::ranges::is_sorted(queue, {}, &Operation::due));
}

}  // namespace
}  // namespace quorate::tools::bench

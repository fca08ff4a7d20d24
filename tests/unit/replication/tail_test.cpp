#include "replication/tail.h"

#include <gtest/gtest.h>

namespace quorate::replication {
namespace {

struct TailRecords : testing::Test {
  void add(const log::Record& record) {
    const LogMark from = std::exchange(end, end.next());
    tail.replay(record, from, end);
  }
  void mark(std::uint64_t id, std::uint64_t start, std::uint64_t at) {
    add(log::TailMarked{.id = CopyId(id), .start = {start}, .end = {at}});
  }
  std::pair<int, int> range() const { return {tail.now.start.value, tail.now.end.value}; }
  std::optional<TailProof> proof_after(const Disk::Loaded& loaded) const {
    TailState finished = tail;
    finished.finish_loading(loaded);
    return finished.now.proof;
  }

  TailState tail{Options()};
  LogMark end;
};

TEST_F(TailRecords, ATailGoesOnUnderANewIdFromWhereItIsCut) {
  mark(1, 100, 100);
  add(log::TailGrew{{}, "abcdef"});
  mark(2, 100, 104);
  add(log::TailGrew{{}, "xyz"});

  EXPECT_EQ(range(), std::pair(100, 107));
  EXPECT_EQ(tail.index.find({103})->to, Offset{104});
  EXPECT_EQ(tail.index.find({104})->log_from, LogMark(3));
}

TEST_F(TailRecords, ATailThatBeginsAfreshKeepsNothingOfTheLast) {
  mark(1, 100, 100);
  add(log::TailGrew{{}, "abcdef"});
  mark(2, 103, 103);

  EXPECT_EQ(range(), std::pair(103, 103));
  EXPECT_FALSE(tail.index.find({101}));
}

TEST_F(TailRecords, ALogThatASnapshotHasShortenedClaimsOnlyWhatItHolds) {
  add(log::TailGrew{{}, "def"});
  mark(1, 100, 106);
  add(log::TailGrew{{}, "ghi"});
  mark(1, 100, 109);

  EXPECT_EQ(range(), std::pair(106, 109));
}

TEST_F(TailRecords, AnOpenTailIsCompleteOnlyByItsRingOrACleanStop) {
  mark(1, 100, 100);
  EXPECT_EQ(proof_after({}), TailProof::kNone);
  EXPECT_EQ(proof_after({.gapless = true}), TailProof::kSynced);
  EXPECT_EQ(proof_after({.gapless = true, .complete = true}), TailProof::kComplete);
  add(log::Stopped{});
  EXPECT_EQ(proof_after({.gapless = true}), TailProof::kComplete);
}

TEST_F(TailRecords, ALaterCleanStopDoesNotProveWhatAnEarlierRunCouldNot) {
  add(log::TailMarked{.id = CopyId(1), .proof = TailProof::kSynced});
  add(log::Stopped{});

  EXPECT_EQ(proof_after({.gapless = true, .complete = true}), TailProof::kSynced);
}

}  // namespace
}  // namespace quorate::replication

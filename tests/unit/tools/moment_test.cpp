#include "tools/backup/moment.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "keyspace/strings.h"

namespace quorate::tools {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::Pair;
using testing::UnorderedElementsAre;

class Moment : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directories(share_.path()); }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  static std::string put(Slot slot, std::string_view value) {
    keyspace::Keyspace keys;
    keys.begin(slot, 1);
    keyspace::set_string(keys, "key", value);
    return std::string(keys.end());
  }

  // With an empty base, and one file of changes.
  void save_track(Millis from, Millis through, bool lost, const std::vector<feed::Batch>& batches = {}) {
    ShareFolder::Section section{
        {{++files_, 1}, 0, from, {{slots_, {.through = through, .recoveries = recoveries_}, lost}}}};
    for (const feed::Batch& batch : batches) section.batches += encoded(batch);
    section.track.bytes_here = section.batches.size();
    storage::PartWriter(share_.path(), ShareFolder::base_name(section.track.id)).finish(slots_);
    share_.write(files_, {section});
  }
  FollowedBackup backup() const { return {folder_, slots_}; }

  const SlotSet slots_{0, 1};
  const std::filesystem::path folder_ = testing::TempDir() + "moment-" + std::to_string(::getpid());
  const ShareFolder share_{folder_, slots_};
  std::uint64_t files_ = 0;
  std::uint64_t recoveries_ = 0;
};

TEST_F(Moment, ClocksThatRanAheadLeaveNoClaimOnTheFuture) {
  save_track(10, 3'600'000, true);
  save_track(20, 30, false);
  EXPECT_THAT(backup().spans(), ElementsAre(FieldsAre(11, 30)));
}

TEST_F(Moment, AnOldTrackGoesOnlyOnceANewerOneHasItsSlots) {
  save_track(10, 20, true);
  share_.prune(100);
  EXPECT_THAT(backup().spans(), ElementsAre(FieldsAre(11, 20)));
  save_track(200, 210, false);
  share_.prune(20);
  EXPECT_THAT(backup().spans(), ElementsAre(FieldsAre(11, 20), FieldsAre(201, 210)));
  EXPECT_THROW(backup().sources_at(100), std::runtime_error);
  share_.prune(100);
  EXPECT_THAT(backup().spans(), ElementsAre(FieldsAre(201, 210)));
  EXPECT_THAT(share_.files(), ElementsAre(2));
}

TEST_F(Moment, ATrackThatARecoveryEndedIsKeptForTheWholeSpanAfterThat) {
  save_track(10, 20, true);
  ++recoveries_;
  save_track(200, 210, false);
  share_.prune(100);
  EXPECT_THAT(share_.files(), ElementsAre(1, 2));
  share_.prune(201);
  EXPECT_THAT(share_.files(), ElementsAre(2));
}

TEST_F(Moment, PruningSparesATrackThatIsCatchingUpOrBeingRestored) {
  save_track(10, 20, false);
  const std::vector<TrackState> growing = share_.tracks_in(1);
  save_track(200, 210, false);
  share_.prune(100, growing);
  {
    const SavedPart part(backup().sources_at(20).at(0));
    share_.prune(100);
    EXPECT_THAT(share_.files(), ElementsAre(1, 2));
  }
  share_.prune(100);
  EXPECT_THAT(share_.files(), ElementsAre(2));
}

TEST_F(Moment, ALostFileDoesNotMoveTheLatestTimeBack) {
  save_track(10, 20, false);
  ShareFolder::Section section{share_.tracks_in(1).at(0)};
  const auto save = [&](std::uint64_t file, Millis through) {
    section.track.reaches[0].cursor.through = through;
    share_.write(file, {section});
  };
  save(3, 40);
  EXPECT_THROW(backup().latest(), std::runtime_error);
  EXPECT_EQ(backup().sources_at(20).size(), 1);
  save(2, 30);
  EXPECT_EQ(backup().latest(), 40);
  std::filesystem::resize_file(share_.path() / "0" / "3.changes", 10);
  EXPECT_THROW(backup().latest(), std::runtime_error);
}

// Slot 0 moves to a shard whose clock is behind, and which has another library.
TEST_F(Moment, EachSlotEndsAtItsOwnFirstLateChangeAndHasItsOwnLibrary) {
  save_track(10, 30, false,
             {{slots_, {{11, put(0, "early") + put(kLibrarySlot, "source")}, {21, put(0, "late")}}},
              {{0, 0}, {{18, put(kLibrarySlot, "target")}, {19, put(0, "later")}}},
              {{1, 1}, {{19, put(1, "early")}}}});
  const SavedPart part(backup().sources_at(20).at(0));
  std::vector<std::string> values;
  part.replay(slots_, 1 << 30, [&](keyspace::Keyspace& scratch, Slot slot) {
    values.emplace_back(keyspace::string_value(*scratch.peek(slot, "key")));
  });
  EXPECT_THAT(values, ElementsAre("early", "early"));
  EXPECT_THAT(part.libraries(),
              UnorderedElementsAre(Pair(SlotSet(0, 0), ElementsAre(Pair("key", "target"))),
                                   Pair(SlotSet(1, 1), ElementsAre(Pair("key", "source")))));
}

TEST(Times, AreReadAsPeopleTypeThem) {
  constexpr Millis kTime = 1799409720250;
  EXPECT_EQ(shown_time(kTime), "2027-01-08T12:02:00.250Z");
  for (const char* typed :
       {"2027-01-08T12:02:00.250Z", " 2027-01-08 13:02:00,2509 +01:00\r\n", "1799409720.25", "1h30m ago"})
    EXPECT_EQ(parse_time(typed, kTime + 5'400'000), kTime) << typed;
  for (const char* typed : {"", "12:02", "2027-02-30T12:02:00Z", "2027-01-08T12:02:60Z"})
    EXPECT_THROW(parse_time(typed, kTime), std::invalid_argument) << typed;
  EXPECT_THROW(parse_span("24"), std::invalid_argument);
}

TEST(Times, AreLocalByARuleInTzToo) {
  ::setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3", 1);
  EXPECT_EQ(shown_time(parse_time("2027-01-08 13:02", 0)), "2027-01-08T12:02:00.000Z");
  EXPECT_EQ(shown_time(parse_time("2027-03-28 03:00", 0)), "2027-03-28T01:00:00.000Z");
  for (const char* skipped_or_repeated : {"2027-03-28 02:30", "2027-10-31 02:30"})
    EXPECT_THROW(parse_time(skipped_or_repeated, 0), std::invalid_argument);
  ::unsetenv("TZ");
}

}  // namespace
}  // namespace quorate::tools

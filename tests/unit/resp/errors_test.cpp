#include "resp/errors.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "resp/reply.h"

namespace quorate::resp {
namespace {

TEST(Errors, OnlyTheWholeCodeCounts) {
  EXPECT_TRUE(worth_retrying("TRYAGAIN later"));
  EXPECT_TRUE(worth_retrying("-TRYAGAIN\r\n"));
  EXPECT_FALSE(worth_retrying("ASKING is no redirect"));
  EXPECT_FALSE(invites_repeat(reason_of("INDOUBT it may have run")));
  EXPECT_TRUE(invites_repeat(reason_of("OOM no room")) && !worth_retrying("OOM no room"));
  EXPECT_EQ(reason_of("BUSYKEY Target key name already exists."), Reason::kOther);
  EXPECT_EQ(reason_of(""), Reason::kOther);
}

TEST(Errors, EachRowIsRecognisedByItsText) {
  for (const RefusalRow& row : kRefusals) {
    const Reason found = reason_of(fmt::format(fmt::runtime(row.text), "one", "two", "three"));
    EXPECT_EQ(text_of(found), row.text);
    EXPECT_EQ(scope_of(found), row.scope) << row.text;
  }
}

// Clients act on the first word alone.
TEST(Errors, RowsWithOneFirstWordHaveOneRemedy) {
  for (const RefusalRow& row : kRefusals)
    EXPECT_EQ(remedy_for(reason_of(word_of(row.reason))), row.remedy) << row.text;
}

TEST(Errors, TheWordsOfTheLastReleaseAndOfRedisAreUnderstood) {
  const std::pair<const char*, Reason> known[] = {
      {"TRYAGAIN A restore has not ended here. If it has stopped, run it again with --replace",
       Reason::kRestoring},
      {"-TRYAGAIN The reply may show a write that only one copy holds, until a replica has caught up\r\n",
       Reason::kLoneWrite},
      {"NOPERM User a has no permissions to run the 'eval' command", Reason::kEvalDenied},
      {"NOPERM User a has no permissions to run the 'evalsha' command", Reason::kCommandDenied},
      {"ERR the roll has just been renewed; ask again", Reason::kAskAgain},
      {"ERR max number of clients reached", Reason::kNoSeat},
      {"LOADING Redis is loading the dataset in memory", Reason::kLoading},
      {"READONLY The shard has changed its primary since this import began", Reason::kReadOnly}};
  for (const auto& [text, reason] : known) EXPECT_EQ(reason_of(text), reason) << text;
  EXPECT_EQ(parse_error("-FORGOTTEN 12\r\n").detail, "12");
  EXPECT_EQ(reason_of(parse_error("EXECABORT Transaction discarded because of: OOM no room").detail),
            Reason::kOutOfMemory);
}

TEST(Errors, ACodeOutranksTheWordsAndNeverReachesAClient) {
  Refusal reworded(Reason::kLoneWrite);
  reworded.text = "TRYAGAIN In other words";
  Buffer out;
  write_refusal(out, reworded, true);
  std::string_view rest = out.view(), reply = rest;
  ASSERT_EQ(skip_reply(rest), ReadStatus::kComplete);
  EXPECT_EQ(rest, "");
  EXPECT_EQ(take_code(reply), Reason::kLoneWrite);
  EXPECT_EQ(reply, "-TRYAGAIN In other words\r\n");
  EXPECT_EQ(take_code(reply), std::nullopt);

  reply = "!13\r\n250-TRYAGAIN \r\n";
  EXPECT_EQ(take_code(reply), std::nullopt);
  EXPECT_EQ(reason_of(reply), Reason::kTryAgain);
}

TEST(Errors, CodesKeepTheirNumbers) {
  EXPECT_EQ(static_cast<int>(Reason::kLarge), 26);
  EXPECT_EQ(static_cast<int>(Reason::kSuperseded), 58);
}

TEST(Errors, RedirectsAreParsed) {
  const auto redirect = parse_redirect("-MOVED 12 [::1]:7000\r\n");
  ASSERT_TRUE(redirect);
  EXPECT_EQ(redirect->slot, 12);
  EXPECT_EQ(redirect->owner, (Address{"::1", 7000}));
  for (const char* bad : {"MOVED", "MOVED 1", "MOVED 16384 a:1", "MOVED 1 a", "ERR 1 a:1"})
    EXPECT_FALSE(parse_redirect(bad)) << bad;
}

}  // namespace
}  // namespace quorate::resp

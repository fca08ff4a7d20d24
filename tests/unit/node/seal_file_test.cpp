#include "node/bus/seal_file.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/time.h"
#include "storage/segments.h"

namespace quorate::node {
namespace {

using Match = cluster::FoundSeal::Match;

class SealFileTest : public testing::Test {
 protected:
  SealFileTest() { std::filesystem::create_directories(root); }
  ~SealFileTest() override { std::filesystem::remove_all(root); }

  // One run, which writes a segment, saves its votes and seals, and calls `amid` before it does so again.
  void run(const std::string& amid = "true") {
    const Folder folder(root + "/n");
    TwinFile votes(folder, "votes");
    SealFile seal(folder, votes);
    votes.load();
    seal.load();
    const std::string segment =
        folder.path() + '/' + storage::Segment{++runs, runs, storage::RingId(1)}.name();
    for (const char* state : {"first", "second"}) {
      std::ofstream(segment, std::ios::app) << state;
      votes.save(state);
      seal.save(state);
      if (state[0] == 'f') shell(amid);
    }
  }
  cluster::FoundSeal find() {
    const Folder folder(root + "/n");
    TwinFile votes(folder, "votes");
    votes.load();
    return SealFile(folder, votes).load();
  }
  void shell(const std::string& command) {
    std::this_thread::sleep_for(12ms);  // File times move in ticks of the kernel's clock.
    ASSERT_EQ(std::system(("cd " + root + " && " + command).c_str()), 0) << command;
  }

  const std::string root = testing::TempDir() + "quorate-seal-" + std::to_string(::getpid());
  std::uint64_t runs = 0;
};

TEST_F(SealFileTest, AFolderWithNoSealIsUnknown) {
  EXPECT_EQ(find().match, Match::kUnknown);
  EXPECT_FALSE(find().state);
}

TEST_F(SealFileTest, MatchesItsOwnFilesThroughRunsRenamesAndCompaction) {
  for (int life = 0; life < 3; ++life) run();
  shell("mv n away && mv away n && rm n/log-00000001-* && test $(ls n | grep -c stamp-) = 1");
  EXPECT_EQ(find().match, Match::kYes);
  EXPECT_EQ(find().state, "second");
}

TEST_F(SealFileTest, AChangeOfOwnerChangesOnlyTimesUntilTheNextSeal) {
  run();
  shell("chown -R $(id -u) n && chmod -R g+r n");
  EXPECT_EQ(find().match, Match::kButForTimes);
  run();
  EXPECT_EQ(find().match, Match::kYes);
}

TEST_F(SealFileTest, APowerCutMayTakeTheNameOfTheLastSegmentButNoOther) {
  for (int life = 0; life < 3; ++life) run();
  shell("rm n/log-00000003-* n/sealed-*");
  EXPECT_EQ(find().match, Match::kYes);
  shell("rm n/log-00000002-*");
  EXPECT_EQ(find().match, Match::kNo);
}

TEST_F(SealFileTest, ExposesAnOverwriteThatDeletesLaterFiles) {
  run("cp -a n b && sleep 0.3");
  shell("for file in $(ls n); do test -e b/$file || rm n/$file; done; cp -a b/. n");
  EXPECT_EQ(find().match, Match::kNo);
}

// The program listed the folder before the save whose seal it copied.
TEST_F(SealFileTest, ExposesASlowCopyThatLacksItsOwnTrace) {
  run("mkdir b && cp -a n/sealed-* b");
  shell("sleep 0.2 && rm n/sealed-* && cp -a b/. n");
  EXPECT_EQ(find().match, Match::kNo);
}

TEST_F(SealFileTest, ExposesEachWayOfPuttingACopyBack) {
  for (const char* command : {"rm -r n && cp -a b n", "rm -r n && mv b n", "tar -C b -c . | tar -C n -x",
                              "cp -a b/. n", "cp -r b/. n", "sleep 1.1 && rm n/sealed-* && cp -a b/. n",
                              "rm n/log-* && cp -a b/log-* n", "cp b/votes.* n"}) {
    for (const bool further_run : {false, true}) {
      shell("rm -rf n b");
      run("cp -a n b");
      if (further_run) run();
      shell(command);
      EXPECT_EQ(find().match, Match::kNo) << command << ' ' << further_run;
    }
  }
}

}  // namespace
}  // namespace quorate::node

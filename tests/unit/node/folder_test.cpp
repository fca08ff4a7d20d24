#include "node/folder.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

namespace quorate::node {
namespace {

class FolderTest : public testing::Test {
 protected:
  ~FolderTest() override { std::filesystem::remove_all(path); }

  void overwrite(const std::string& name, std::streamoff at) {
    std::fstream(path + '/' + name, std::ios::in | std::ios::out | std::ios::binary).seekp(at).put('!');
  }
  std::optional<std::string> load() {
    const Folder folder(path);
    return TwinFile(folder, "votes").load();
  }
  void save(std::initializer_list<std::string> values) {
    const Folder folder(path);
    TwinFile file(folder, "votes");
    file.load();
    for (const std::string& value : values) file.save(value);
  }

  const std::string path = testing::TempDir() + "quorate-folder-" + std::to_string(::getpid());
};

TEST_F(FolderTest, KeepsItsIdAndAdmitsOneNode) {
  const NodeId id = Folder(path).id();
  const Folder folder(path);
  EXPECT_EQ(folder.id(), id);
  EXPECT_THROW(Folder{path}, std::system_error);
}

TEST_F(FolderTest, LoadsTheLatestSaveOfAnySize) {
  EXPECT_EQ(load(), std::nullopt);
  save({std::string(1 << 20, 'a')});
  EXPECT_EQ(load(), std::string(1 << 20, 'a'));
  save({"b", "c"});
  EXPECT_EQ(load(), "c");
  save({""});
  EXPECT_EQ(load(), "");
}

TEST_F(FolderTest, ATornSaveLeavesTheOneBeforeAndTheNextSaveSparesThat) {
  save({"first", "second"});
  for (const int at : {18, 4096 + 18}) overwrite("votes.0", at);
  EXPECT_EQ(load(), "first");
  save({"third"});
  EXPECT_EQ(load(), "third");
  for (const int at : {18, 4096 + 18}) overwrite("votes.0", at);
  EXPECT_EQ(load(), "first");
}

TEST_F(FolderTest, ADamagedByteTakesNoVoteBack) {
  for (const int copy : {0, 4096}) {
    for (int at = 0; at < 52; ++at) {
      save({std::string(5000, 'a'), std::string(5000, 'b'), "first", "second"});
      overwrite("votes.0", copy + at);
      EXPECT_EQ(load(), "second") << copy + at;
    }
  }
}

TEST_F(FolderTest, ADamagedIdIsTakenFromTheMap) {
  save({"vote"});
  const NodeId id = Folder(path).id();
  TwinFile(Folder(path), "map").save("map");
  for (const char digit : {'!', id.hex()[3] == '0' ? '1' : '0'}) {
    std::fstream(path + "/node-id", std::ios::in | std::ios::out).seekp(3).put(digit);
    EXPECT_EQ(load(), "vote");
    EXPECT_EQ(Folder(path).id(), id);
  }
}

TEST_F(FolderTest, AFileThatCannotBeReadIsNotTakenForAnEmptyOne) {
  save({"first", "second"});
  for (const char* name : {"/node-id", "/votes.0"}) {
    std::filesystem::rename(path + name, path + "/aside");
    std::filesystem::create_symlink("/proc/self/mem", path + name);  // Reading its first page gives EIO.
    EXPECT_THROW(load(), std::system_error) << name;
    std::filesystem::rename(path + "/aside", path + name);
  }
  EXPECT_EQ(load(), "second");
}

TEST_F(FolderTest, ANodeThatLostItsIdInheritsNoVotes) {
  save({"vote"});
  overwrite("node-id", 3);
  EXPECT_EQ(load(), std::nullopt);
}

}  // namespace
}  // namespace quorate::node

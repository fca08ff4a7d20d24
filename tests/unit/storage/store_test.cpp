// A Store on a real folder, stepped by hand, and crashed by dropping it.
#include "storage/store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/random.h"
#include "os/whole_file.h"
#include "storage/block.h"
#include "storage/compression.h"
#include "storage/posix_file_system.h"
#include "storage/posix_shared_memory.h"
#include "storage/segments.h"
#include "unit/no_threads.h"

namespace quorate::storage {
namespace {

namespace fs = std::filesystem;
using replication::Disk;
using testing::ElementsAre;
using testing::IsEmpty;

class StoreTest : public testing::Test {
 protected:
  StoreTest() {
    std::string name = testing::TempDir() + "quorate-store-XXXXXX";
    root_ = ::mkdtemp(name.data());
    fs::create_directory(folder());
    fs::create_directory(rings());
    options_.ring_bytes = 4096;
    options_.segment_bytes = 1000;
  }
  ~StoreTest() override {
    fs::remove_all(rings());
    fs::remove_all(root_);
  }

  fs::path folder() const { return root_ / name_; }
  fs::path rings() const { return "/dev/shm" / root_.filename(); }
  Disk& disk() { return store_->disk(); }

  void open() {
    store_.reset();
    memory_.emplace(rings(), folder(), node_);
    files_.emplace(folder());
    store_.emplace(*files_, *memory_, options_, Signals{[] {}, [] {}, [] {}}, RingId(++runs_));
  }

  // Ends the last run as kill -9 would, and loads what it left.
  void restart(bool keeps_old_log = false) {
    open();
    pieces_.clear();
    records_.clear();
    while (const auto piece = disk().load_piece()) pieces_.emplace_back(*piece);
    while (const auto record = disk().load_record()) records_.emplace_back(*record);
    damaged_ = disk().snapshot_damaged();
    loaded_ = disk().finish_loading(Disk::Ending::kAfterLastRecord);
    disk().keep_old_log(keeps_old_log);
  }

  void append_synced(const std::string& record) {
    const replication::LogMark end = disk().append(record, {});
    disk().request_sync();
    while (disk().synced() < end) turn();
  }

  void turn() {
    disk().begin_turn();
    disk().end_turn({});
    store_->write_log();
  }

  // Where in the last segment this record ends.
  std::streamoff end_of(const std::string& record) {
    const std::string sized = static_cast<char>(record.size()) + std::string(3, '\0') + record;
    return static_cast<std::streamoff>(os::read_file_if_present(last_segment())->rfind(sized) + sized.size());
  }

  void publish(const std::string& piece) {
    disk().begin_snapshot();
    disk().add_piece(piece, false);
    disk().publish_snapshot();
    turn();
    store_->write_snapshot();
    ASSERT_EQ(disk().snapshot(), Disk::Snapshot::kPublished);
  }

  std::vector<std::string> fetch(replication::LogMark from, replication::LogMark to) {
    const std::unique_ptr<replication::LogCursor> cursor = disk().open_cursor();
    cursor->fetch(from, to);
    store_->write_snapshot();
    std::vector<std::string> records;
    while (const auto record = cursor->next_record()) records.emplace_back(*record);
    return records;
  }

  void lose_rings() {
    fs::remove_all(rings());
    fs::create_directory(rings());
  }

  fs::path last_segment() { return folder() / list_segments(*files_).back().name(); }

  static void flip(const fs::path& path, std::streamoff at) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(at).get();
    file.seekp(at).put(static_cast<char>(byte ^ 1));
  }

  fs::path root_;
  std::string name_ = "node";
  NodeId node_;
  Options options_;
  std::uint64_t runs_ = 0;
  std::optional<PosixFileSystem> files_;
  std::optional<PosixSharedMemory> memory_;
  std::optional<Store> store_;
  std::vector<std::string> pieces_;
  std::vector<std::string> records_;
  bool damaged_ = false;
  Disk::Loaded loaded_;
};

TEST_F(StoreTest, TheRingCompletesTheLogAfterACrash) {
  restart();
  append_synced("a");
  disk().append("b", "c");
  for (int crash = 0; crash < 2; ++crash) {
    restart();
    EXPECT_THAT(records_, ElementsAre("a", "bc"));
    EXPECT_TRUE(loaded_.complete);
  }
  append_synced("d");
  lose_rings();
  restart();
  EXPECT_THAT(records_, ElementsAre("a", "bc", "d"));
  EXPECT_FALSE(loaded_.complete);
  EXPECT_TRUE(loaded_.gapless);
}

TEST_F(StoreTest, AnOlderFolderIsNotComplete) {
  restart();
  append_synced("a");
  fs::copy(folder(), root_ / "old");
  append_synced("b");
  fs::remove_all(folder());
  fs::rename(root_ / "old", folder());
  restart();
  EXPECT_THAT(records_, ElementsAre("a"));
  EXPECT_FALSE(loaded_.complete || loaded_.gapless);
}

TEST_F(StoreTest, ALaterRunsRingExposesAnOlderFolder) {
  restart();
  append_synced("a");
  fs::copy(folder(), root_ / "old");
  restart();
  append_synced("b");
  fs::remove_all(folder());
  fs::rename(root_ / "old", folder());
  restart();
  EXPECT_FALSE(loaded_.complete || loaded_.gapless);
}

TEST_F(StoreTest, ATornTailIsNoGap) {
  options_.segment_bytes = 1 << 20;
  restart();
  append_synced("a");
  append_synced("b");
  lose_rings();
  flip(last_segment(), end_of("b") - 1);
  restart();
  EXPECT_THAT(records_, ElementsAre("a"));
  EXPECT_TRUE(loaded_.gapless);
  EXPECT_FALSE(loaded_.complete);
  append_synced("c");
  restart();
  EXPECT_THAT(records_, ElementsAre("a", "c"));
}

// A power cut may garble any page that is being written.
TEST_F(StoreTest, NoWriteTouchesAPageThatHoldsSyncedRecords) {
  options_ = {};
  std::vector<std::string> synced;
  for (const std::size_t size : {1, 4000, 4020, 4052, 4053, 1, 200'000, 200'000, 1}) {
    restart();
    append_synced(synced.emplace_back(size, 'a'));
    const std::string before = *os::read_file_if_present(last_segment());
    append_synced(std::string(size, 'b'));
    lose_rings();
    std::string after = *os::read_file_if_present(last_segment());
    for (std::size_t page = 0; page < after.size(); page += kPageBytes) {
      if (page >= before.size() || before.compare(page, kPageBytes, after, page, kPageBytes) != 0)
        after.replace(page, kPageBytes, kPageBytes, '?');
    }
    std::ofstream(last_segment(), std::ios::binary) << after;
    restart();
    ASSERT_TRUE(records_ == synced) << size;
    EXPECT_TRUE(loaded_.gapless);
  }
}

TEST_F(StoreTest, ARunWritesToNoFileOfAnEarlierOne) {
  restart();
  append_synced("a");
  const fs::path earlier = last_segment();
  fs::last_write_time(earlier, {});
  restart();
  append_synced("b");
  EXPECT_EQ(fs::last_write_time(earlier), fs::file_time_type());
}

TEST_F(StoreTest, PaddingCountsAsSpaceThatTheLogTakes) {
  options_ = {};
  restart();
  for (int i = 0; i < 10; ++i) append_synced("a");
  EXPECT_EQ(disk().log_space(), 10 * kPageBytes);
  restart();
  EXPECT_GE(disk().log_space(), 9 * kPageBytes);
  append_synced("b");
  publish("piece");
  append_synced("c");
  EXPECT_EQ(disk().log_space(), kPageBytes);
}

TEST_F(StoreTest, AFileThatEndsInsideItsLastBlockHasNoGap) {
  options_.segment_bytes = 1 << 20;
  restart();
  append_synced("a");
  append_synced("b");
  lose_rings();
  fs::resize_file(last_segment(), end_of("b") - 1);
  restart();
  EXPECT_THAT(records_, ElementsAre("a"));
  EXPECT_TRUE(loaded_.gapless);
  EXPECT_FALSE(loaded_.complete);
  append_synced("c");
  restart();
  EXPECT_THAT(records_, ElementsAre("a", "c"));
}

TEST_F(StoreTest, AnyFlippedBitBeforeTheTailIsAGap) {
  options_.segment_bytes = 1 << 20;
  restart();
  append_synced("first");
  const auto size = end_of("first");
  append_synced("second");
  const fs::path segment = last_segment();
  for (std::streamoff at = 0; at < std::streamoff{kPageBytes}; at += at < 2 * size ? 1 : 97) {
    flip(segment, at);
    restart();
    EXPECT_EQ(records_.size(), at < size ? 0 : 1);  // Padding follows the record.
    EXPECT_FALSE(loaded_.gapless || loaded_.complete) << at;
    flip(segment, at);
  }
}

// The zeros of a lost write, or of a hole, look like the space that is prepared after the log's end.
TEST_F(StoreTest, ZerosBeforeASyncedBlockAreAGapAndAfterTheLastAreNot) {
  options_ = {};
  restart();
  for (int i = 0; i < 100; ++i) append_synced(std::string(300, 'x'));
  const fs::path segment = last_segment();
  lose_rings();
  restart();
  EXPECT_EQ(records_.size(), 100);
  EXPECT_TRUE(loaded_.gapless);
  std::fstream(segment, std::ios::in | std::ios::out | std::ios::binary).seekp(8192 + 100)
      << std::string(8192, '\0');
  restart();
  EXPECT_EQ(records_.size(), 8192 / kPageBytes);
  EXPECT_FALSE(loaded_.gapless);
}

TEST_F(StoreTest, DamageThatCannotBeSetAsideYetHoldsUpTheLog) {
  restart();
  append_synced("a");
  const fs::path segment = last_segment();
  flip(segment, end_of("a") - 1);
  append_synced("b");
  std::ofstream(folder() / "damaged-1") << "in the way";
  restart();
  disk().append("c", {});
  disk().request_sync();
  turn();
  EXPECT_TRUE(disk().failing());

  fs::remove(folder() / "damaged-1");
  restart();
  append_synced("c");
  EXPECT_TRUE(fs::equivalent(segment, folder() / "damaged-1" / segment.filename()));
  EXPECT_THAT(latest_damaged_files(folder()).value().report, testing::HasSubstr(segment.filename()));
}

TEST_F(StoreTest, ASegmentThatHasVanishedIsAGap) {
  restart();
  append_synced("a");
  const fs::path segment = last_segment();
  lose_rings();
  fs::remove(segment);
  fs::create_symlink("elsewhere", segment);
  restart();
  EXPECT_THAT(records_, IsEmpty());
  EXPECT_FALSE(loaded_.gapless);
}

TEST_F(StoreTest, RecordsWaitForRoomInTheRing) {
  restart();
  replication::LogMark end;
  for (int i = 0; i < 20; ++i) end = disk().append(std::string(1000, static_cast<char>('a' + i)), {});
  EXPECT_LT(disk().keep(), end);
  append_synced("last");
  restart();
  ASSERT_EQ(records_.size(), 21);
  EXPECT_EQ(records_[19], std::string(1000, 'a' + 19));
}

TEST_F(StoreTest, AWaitingRecordSharesItsBodyUntilItIsInTheRing) {
  restart();
  const auto owner = std::make_shared<char[]>(1000, 'b');
  for (int i = 0; i < 20; ++i) disk().append("head", {owner.get(), 1000}, owner);
  EXPECT_GT(owner.use_count(), 1);
  append_synced("last");
  EXPECT_EQ(owner.use_count(), 1);
  restart();
  ASSERT_EQ(records_.size(), 21);
  EXPECT_EQ(records_[19], "head" + std::string(1000, 'b'));
}

TEST_F(StoreTest, ASnapshotReplacesTheLogBeforeIt) {
  restart();
  for (int i = 0; i < 10; ++i) append_synced(std::string(600, 'x'));
  publish("piece");
  append_synced("after");
  EXPECT_LE(list_segments(*files_).size(), 2);
  restart();
  EXPECT_THAT(pieces_, ElementsAre("piece"));
  EXPECT_THAT(records_, ElementsAre("after"));
  EXPECT_TRUE(loaded_.complete && !damaged_);

  flip(folder() / kSnapshotName, 42);
  restart();
  EXPECT_TRUE(damaged_);
  fs::remove(folder() / kSnapshotName);
  restart();
  EXPECT_TRUE(damaged_);
}

TEST_F(StoreTest, AnOldLogStaysUntilItIsGivenUp) {
  restart();
  for (const bool restarts : {false, true}) {
    const replication::LogMark start = disk().append("first", {});
    for (int i = 0; i < 5; ++i) append_synced(std::string(900, 'x'));
    disk().keep_old_log(true);
    publish("piece");
    const replication::LogMark end = disk().synced();
    if (restarts) restart(true);
    EXPECT_EQ(fetch(start, end).size(), 5);
    EXPECT_GT(disk().old_log().space, 4500);
    disk().keep_old_log(false);
    store_->write_snapshot();
    EXPECT_EQ(list_segments(*files_).size(), 1);
    EXPECT_GT(disk().old_log().start, start);
  }
}

TEST_F(StoreTest, AnOldLogCanLoseOnlyItsStart) {
  restart();
  disk().keep_old_log(true);
  for (int i = 0; i < 10; ++i) append_synced(std::string(900, 'x'));
  const replication::LogMark start = disk().synced();
  for (int i = 0; i < 5; ++i) append_synced(std::string(900, 'y'));
  publish("piece");
  const std::size_t segments = list_segments(*files_).size();
  const std::uint64_t space = disk().old_log().space;
  disk().trim_old_log(start);
  store_->write_snapshot();
  EXPECT_LT(list_segments(*files_).size(), segments);
  EXPECT_EQ(disk().old_log().start, start);
  EXPECT_NEAR(disk().old_log().space, space / 3.0, 2);
  EXPECT_EQ(fetch(start, disk().synced()).size(), 5);
}

TEST_F(StoreTest, ACursorSkipsWhatALaterRunHasReplaced) {
  options_.segment_bytes = 1 << 20;
  restart();
  append_synced("kept");
  append_synced("old");
  open();
  while (disk().load_record()) disk().mark_record();
  disk().finish_loading(Disk::Ending::kBeforeMarkedRecord);
  append_synced("new");
  EXPECT_THAT(fetch({}, disk().synced()), ElementsAre("kept", "new"));
}

TEST_F(StoreTest, FilesLargeEnoughToPassTheCacheReadBack) {
  options_ = {.segment_bytes = 3 << 20};
  Random random(1);
  const auto noise = [&] {
    std::string bytes(1 + random.below(random.chance(0.5) ? 100 : 900'000), '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random.below(256)); });
    return bytes;
  };
  std::vector<std::string> pieces(50);
  std::vector<std::string> records(50);
  std::ranges::generate(pieces, noise);
  std::ranges::generate(records, noise);
  restart();
  disk().begin_snapshot();
  for (const std::string& piece : pieces) disk().add_piece(piece, false);
  disk().publish_snapshot();
  for (const std::string& record : records) append_synced(record);
  store_->write_snapshot();
  restart();
  EXPECT_TRUE(pieces_ == pieces && records_ == records);
  EXPECT_TRUE(loaded_.complete && loaded_.gapless && !damaged_);

  fs::resize_file(folder() / kSnapshotName, 4 << 20);
  flip(folder() / list_segments(*files_).front().name(), 5 << 19);
  restart();
  EXPECT_TRUE(damaged_ && !loaded_.gapless);
}

TEST_F(StoreTest, CompressedPiecesComeBackAmongOthersAndAfterASnapshotThatWasGivenUp) {
  Random random(1);
  std::vector<std::string> pieces;
  for (const std::size_t size : {1, 100, 1 << 17, 1 << 17, 1 << 20, 7, 3 << 20, 1 << 16, 5}) {
    std::string& piece = pieces.emplace_back(size, 'n');
    for (std::size_t at = 0; at < size; at += size == 1 << 20 ? 1 : 50)
      piece[at] = static_cast<char>(random.below(256));
  }
  restart();
  append_synced("first");
  for (int attempt = 0; attempt < 2; ++attempt) {
    disk().begin_snapshot();
    for (const std::string& piece : pieces) disk().add_piece(piece, piece.size() != 7);
    store_->write_snapshot();
  }
  disk().publish_snapshot();
  append_synced("a");
  store_->write_snapshot();
  restart();
  EXPECT_TRUE(pieces_ == pieces && !damaged_);
  EXPECT_LT(disk().snapshot_bytes(), 3 << 19);
}

// Enough for threads to share, with one huge piece.
std::vector<std::string> many_pieces() {
  Random random(1);
  std::vector<std::string> pieces(500);
  for (std::string& piece : pieces) {
    piece.resize(&piece == &pieces[400] ? 18 << 20 : 1 + random.below(60'000));
    for (char& letter : piece) letter = static_cast<char>('a' + random.below(16));
  }
  return pieces;
}

TEST_F(StoreTest, ALargeSnapshotComesBackInOrderWithThreadsOrWithoutAndShowsItsDamage) {
  const std::vector<std::string> pieces = many_pieces();
  restart();
  for (const bool threads : {false, true}) {
    std::optional<NoThreads> none;
    if (!threads) none.emplace();
    disk().begin_snapshot();
    for (std::size_t i = 0; i < pieces.size(); ++i) disk().add_piece(pieces[i], i % 7 != 3);
    disk().publish_snapshot();
    append_synced("a");
    store_->write_snapshot();
    restart();
    EXPECT_TRUE(pieces_ == pieces && !damaged_);
  }
  flip(folder() / kSnapshotName, 3 << 20);
  restart();
  EXPECT_TRUE(damaged_);
  EXPECT_NEAR(pieces_.size(), 200, 30);
  EXPECT_TRUE(std::equal(pieces_.begin(), pieces_.end(), pieces.begin()));
}

TEST_F(StoreTest, ALargeSnapshotOfOneFrameStillLoads) {
  const std::vector<std::string> pieces = many_pieces();
  std::ofstream file(folder() / kSnapshotName);
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    std::string bytes(ZSTD_compressBound(pieces[i].size()), '\0');
    ZSTD_inBuffer in{pieces[i].data(), pieces[i].size()};
    ZSTD_outBuffer out{bytes.data(), bytes.size()};
    ASSERT_EQ(ZSTD_compressStream2(context.get(), &out, &in, ZSTD_e_flush), 0);
    bytes.resize(out.pos);
    file << block_header({i + kCompressedBlock, 0, bytes}, 0) << bytes;
  }
  file << block_header({pieces.size(), 0, ""}, 0) << std::flush;
  restart();
  EXPECT_TRUE(pieces_ == pieces && !damaged_);
}

TEST_F(StoreTest, ARingKeepsNoRecordThatIsSynced) {
  restart();
  for (int lap = 0; lap < 3; ++lap) append_synced(std::string(1500, 's'));
  disk().append("unsynced", {});
  const std::string ring = *os::read_file_if_present(fs::directory_iterator(rings())->path());
  EXPECT_THAT(ring, testing::HasSubstr("unsynced"));
  EXPECT_EQ(ring.find(std::string(8, 's')), std::string::npos);
}

TEST_F(StoreTest, AnEncryptedRingShowsNothingAndCompletesTheLog) {
  std::vector<std::string> all;
  for (int run = 0; run < 20; ++run) {
    restart();
    ASSERT_EQ(records_, all);
    ASSERT_TRUE(loaded_.complete || run == 0);
    append_synced(all.emplace_back(333 + run, 's'));
    disk().append(all.emplace_back("plain"), {});
    disk().encrypt_ring();
    if (run % 2 == 0) append_synced(all.emplace_back("never kept"));
    for (const int size : {700, 901}) {
      const replication::LogMark end = disk().append(all.emplace_back(size + run, 'u'), {});
      ASSERT_EQ(disk().keep(), end);
    }
    EXPECT_EQ(os::read_file_if_present(fs::directory_iterator(rings())->path())->find("uuuuuuuu"),
              std::string::npos);
    disk().append("lost, since nobody kept it", {});
  }
}

TEST_F(StoreTest, AnEncryptedRingProvesNothingWithAnotherKey) {
  restart();
  disk().encrypt_ring();
  append_synced("a");
  disk().append("b", {});
  disk().keep();
  flip(folder() / "ring-key", 3);
  restart();
  EXPECT_THAT(records_, ElementsAre("a"));
  EXPECT_FALSE(loaded_.complete);
}

TEST_F(StoreTest, OnlyASyncKeepsARecordWhileTheKeyCannotBeSaved) {
  restart();
  fs::create_symlink("nowhere/key", folder() / "ring-key");
  disk().encrypt_ring();
  const replication::LogMark first = disk().append("a", {});
  EXPECT_LT(disk().keep(), first);
  turn();
  EXPECT_EQ(disk().keep(), first);

  const replication::LogMark second = disk().append("b", {});
  EXPECT_EQ(disk().keep(), first);
  fs::remove(folder() / "ring-key");
  store_->write_log();
  EXPECT_EQ(disk().keep(), second);
  restart();
  EXPECT_THAT(records_, ElementsAre("a", "b"));
}

TEST_F(StoreTest, RingsDoNotPileUp) {
  const auto count = [&] { return std::distance(fs::directory_iterator(rings()), {}); };
  for (int run = 0; run < 3; ++run) {
    restart();
    append_synced("a");
    EXPECT_EQ(count(), 1);
  }
}

TEST_F(StoreTest, RunsThatDieWhileLoadingLeaveOneRingBetweenThem) {
  restart();
  append_synced("a");
  disk().append("b", {});
  for (int run = 0; run < 5; ++run) open();
  EXPECT_EQ(std::distance(fs::directory_iterator(rings()), {}), 2);
  restart();
  EXPECT_THAT(records_, ElementsAre("a", "b"));
}

TEST_F(StoreTest, NodesAreCountedInShortStepsAmongManyOtherFiles) {
  options_.ring_bytes = 16 << 10;
  restart();
  for (int i = 0; i < 2500; ++i) std::ofstream(rings() / std::to_string(i)).flush();
  NodeCount count(rings());
  EXPECT_EQ(count.step(), std::nullopt);
  EXPECT_EQ(count.step(), std::nullopt);
  EXPECT_EQ(count.step(), 1);
}

TEST_F(StoreTest, ACopyOfAFolderLeavesTheOriginalsRingAlone) {
  restart();
  append_synced("a");
  disk().append("b", {});
  fs::create_directory(root_ / "copy");
  fs::copy(folder(), root_ / "copy/node");
  name_ = "copy/node";
  restart();
  disk().forget_earlier_rings();
  append_synced("other");

  name_ = "node";
  restart();
  EXPECT_THAT(records_, ElementsAre("a", "b"));
  EXPECT_TRUE(loaded_.complete);
}

// As in containers that share a ring folder, and each have their folder at the same path.
TEST_F(StoreTest, ANodeLeavesTheRingOfAnotherAlone) {
  restart();
  append_synced("a");
  disk().append("b", {});
  fs::rename(folder(), root_ / "first");
  fs::create_directory(folder());
  node_.bytes[0] = 1;
  restart();
  disk().forget_earlier_rings();
  append_synced("other");

  fs::remove_all(folder());
  fs::rename(root_ / "first", folder());
  node_ = {};
  restart();
  EXPECT_THAT(records_, ElementsAre("a", "b"));
  EXPECT_TRUE(loaded_.complete && loaded_.gapless);
}

TEST_F(StoreTest, AFileThatCannotBeReadIsNotTakenForDamage) {
  restart();
  append_synced("a");
  publish("piece");
  append_synced("b");
  for (const fs::path& file : {last_segment(), folder() / kSnapshotName}) {
    fs::rename(file, root_ / "aside");
    fs::create_symlink(file, file);
    EXPECT_THROW(restart(), std::system_error);
    fs::rename(root_ / "aside", file);
  }
  restart();
  EXPECT_THAT(records_, ElementsAre("b"));
}

// Segments of eight pages, of which a snapshot has just made three into spares.
class RecyclingTest : public StoreTest {
 protected:
  static constexpr Disk::Thrift kThrift{.blank_end = false, .spare_bytes = 1 << 20};

  RecyclingTest() {
    options_ = {.segment_bytes = 8 * kPageBytes, .small_block_bytes = 3 * kPageBytes};
    restart();
    disk().set_thrift(kThrift);
    for (int i = 0; i < 32; ++i) append_synced("stale");
    publish("piece");
  }

  std::ptrdiff_t spares() {
    return std::ranges::count_if(files_->list(),
                                 [](const auto& name) { return name.starts_with(kSparePrefix); });
  }
  std::string last_bytes() { return *os::read_file_if_present(last_segment()); }
  void cut_power(const std::string& leaving) {
    std::ofstream(last_segment(), std::ios::binary) << leaving;
    lose_rings();
    restart();
  }
};

TEST_F(RecyclingTest, OldBlocksAreNeitherLoadedNorFetchedNorTakenForAGap) {
  EXPECT_EQ(spares(), 3);
  const replication::LogMark start = disk().synced();
  std::vector<std::string> all;
  for (const std::size_t size : {1, 4052, 5000, 1, 13'000, 1, 20'000, 1, 9000, 1, 1}) {
    append_synced(all.emplace_back(size, 'n'));
    ASSERT_TRUE(fetch(start, disk().synced()) == all);
    disk().rewind();
    for (const std::string& record : all) ASSERT_TRUE(disk().load_record() == record);
    ASSERT_FALSE(disk().load_record());
    ASSERT_TRUE(disk().finish_loading(Disk::Ending::kAfterLastRecord).gapless);
  }
  EXPECT_EQ(spares(), 0);
  ASSERT_NE(last_bytes().find("stale"), std::string::npos);
  cut_power(last_bytes());
  EXPECT_TRUE(records_ == all && loaded_.gapless && loaded_.torn_block.empty());
}

TEST_F(RecyclingTest, AWriteThatLeavesAnyOfItsPagesOldIsATornTail) {
  append_synced("a");
  const std::string before = last_bytes();
  append_synced(std::string(10'000, 'b'));
  const std::string after = last_bytes();
  ASSERT_EQ(before.substr(0, kPageBytes), after.substr(0, kPageBytes));
  for (unsigned old_pages = 1; old_pages < 8; ++old_pages) {
    std::string torn = after;
    for (const std::size_t page : {1, 2, 3}) {
      if ((old_pages << 1 >> page) % 2 != 0)
        torn.replace(page * kPageBytes, kPageBytes, before, page * kPageBytes, kPageBytes);
    }
    cut_power(torn);
    EXPECT_THAT(records_, ElementsAre("a"));
    EXPECT_TRUE(loaded_.gapless && loaded_.frayed);
  }
}

TEST_F(RecyclingTest, AnyOtherBlockInPlaceOfASyncedOneIsAGap) {
  append_synced("a");
  const std::string before = last_bytes();
  append_synced("b");
  append_synced("c");
  const std::string after = last_bytes();
  for (const std::string& bytes : {before.substr(0, 2 * kPageBytes) + after.substr(2 * kPageBytes),
                                   before.substr(0, kPageBytes) + after.substr(2 * kPageBytes)}) {
    cut_power(bytes);
    EXPECT_THAT(records_, ElementsAre("a"));
    EXPECT_FALSE(loaded_.gapless);
  }
}

TEST_F(RecyclingTest, ALogThatMustEndBlankLeavesItsSpareAtOnce) {
  append_synced("a");
  disk().set_thrift({});
  turn();
  store_->write_snapshot();
  EXPECT_EQ(spares(), 0);
  cut_power(last_bytes());
  EXPECT_THAT(records_, ElementsAre("a"));
  EXPECT_TRUE(loaded_.gapless && !loaded_.frayed);
  append_synced("b");
  restart();
  EXPECT_THAT(records_, ElementsAre("a", "b"));
}

TEST_F(RecyclingTest, ACursorGetsNothingWrongFromAFileThatIsRecycledUnderIt) {
  const replication::LogMark start = disk().synced();
  append_synced("a");
  const replication::LogMark middle = disk().synced();
  const std::unique_ptr<replication::LogCursor> cursor = disk().open_cursor();
  cursor->fetch(start, middle);
  store_->write_snapshot();
  append_synced("b");
  cursor->fetch(middle, disk().synced());
  store_->write_snapshot();
  EXPECT_EQ(cursor->next_record(), "b");

  const replication::LogMark end = disk().synced();
  for (int i = 0; i < 30; ++i) append_synced("c");
  publish("piece");
  for (int i = 0; i < 8; ++i) append_synced("d");
  cursor->fetch(end, disk().synced());
  store_->write_snapshot();
  EXPECT_EQ(cursor->next_record(), std::nullopt);
}

TEST_F(RecyclingTest, AFileThatOneWriteMadeFarTooLongBecomesNoSpare) {
  append_synced(std::string(4 * options_.segment_bytes, 'a'));
  append_synced("b");
  publish("piece");
  for (const std::string& name : files_->list()) {
    if (!name.starts_with(kSparePrefix)) continue;
    EXPECT_LE(files_->open(name)->size(), options_.segment_bytes);
  }
  EXPECT_GT(spares(), 0);
}

TEST_F(RecyclingTest, ASnapshotFreesTheLogThatWasStillInTheRingWhenItBegan) {
  disk().append(std::string(4 * options_.segment_bytes, 'a'), {});
  disk().begin_snapshot();
  disk().append("b", {});
  disk().add_piece("piece", false);
  disk().publish_snapshot();
  turn();
  store_->write_snapshot();
  ASSERT_EQ(list_segments(*files_).size(), 1);
  EXPECT_LE(last_bytes().size(), options_.segment_bytes);
  cut_power(last_bytes());
  EXPECT_THAT(records_, ElementsAre("b"));
}

TEST_F(RecyclingTest, NeitherAKeptLogNorAnEarlierRunsFileBecomesASpare) {
  disk().keep_old_log(true);
  for (int i = 0; i < 32; ++i) append_synced("kept");
  publish("piece");
  EXPECT_EQ(spares(), 0);
  disk().keep_old_log(false);
  store_->write_snapshot();
  EXPECT_EQ(spares(), 4);
  restart();
  disk().set_thrift(kThrift);
  append_synced("a");
  publish("piece");
  EXPECT_EQ(spares(), 0);
}

TEST_F(RecyclingTest, SparesThatAnOperatorRemovesHoldUpNoWrite) {
  for (const std::string& name : files_->list()) {
    if (name.starts_with(kSparePrefix)) files_->remove(name);
  }
  const replication::LogMark end = disk().append("a", {});
  disk().request_sync();
  turn();
  EXPECT_EQ(disk().synced(), end);
}

TEST_F(StoreTest, ACleanExitLeavesNoRing) {
  restart();
  append_synced("a");
  store_->close();
  EXPECT_TRUE(fs::is_empty(rings()));
}

}  // namespace
}  // namespace quorate::storage

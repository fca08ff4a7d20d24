#include "node/overruled.h"

#include <fmt/core.h>

#include "base/entry.h"
#include "keyspace/list/partial_lists.h"
#include "os/worker.h"
#include "replication/stream.h"
#include "storage/archive.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "overruled-";
constexpr std::size_t kPieceBytes = 256 << 10;
constexpr std::size_t kMaxQueuedPieces = 16;
constexpr Duration kRetryAfter = 2s;

std::string describe_backups(const fs::path& folder) {
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.path().filename().string().starts_with(kPrefix) &&
        fs::exists(entry.path() / storage::kManifestName))
      return fmt::format(
          "holds writes that a recovery overruled, or that older folders lack. Restore, move or delete the "
          "backup {}",
          fs::absolute(entry.path()).string());
  }
  return {};
}

void append_entries_of(const SlotSet& slots, std::string_view run, std::string& entries) {
  while (const std::optional<Entry> entry = take_entry(run)) {
    if (entry->slot == kLibrarySlot || (entry->slot < kSlotCount && slots.contains(entry->slot)))
      entries.append(entry->whole);
  }
}

// A replica may have acknowledged writes that it has only buffered.
void add_unapplied(const replication::Stream& stream, const SlotSet& slots, std::string& entries) {
  std::string scratch;
  for (Offset at = stream.applied; at < stream.end();) {
    const std::string_view run = stream.backlog.entries(at, stream.end(), scratch);
    if (run.empty()) return;
    at = at + run.size();
    append_entries_of(slots, run, entries);
  }
}

std::string name_of_backup(ShardId shard, Position position, const SlotSet& slots) {
  return fmt::format("{}shard-{}-tenure-{}-offset-{}-slots-{}", kPrefix, shard.value, position.tenure.value,
                     position.offset.value, slots.size());
}

}  // namespace

class OverruledStore::Job {
 public:
  Job(fs::path path, SlotSet slots, replication::EntrySource source, std::function<void()> wake)
      : path_(std::move(path)), slots_(std::move(slots)), source_(std::move(source)), wake_(std::move(wake)) {
    post([this] {
      if (std::error_code error; fs::exists(path_ / storage::kManifestName, error))
        return void(ended_ = true);
      fs::create_directory(path_);
      writer_.emplace(path_, "shard-0.entries");
    });
  }

  void step() {
    if (!source_ || worker_.waiting() >= kMaxQueuedPieces) return;
    std::string piece;
    const bool last = source_(piece);
    post([this, piece = std::move(piece)] {
      if (!piece.empty()) writer_->add(piece);
    });
    if (!last) return;
    source_ = nullptr;
    post([this] {
      storage::write_manifest(path_, {writer_->finish(slots_)});
      ended_ = true;
    });
  }

  bool ended() const { return ended_; }
  const std::string& failure() const { return failure_; }  // Once it has ended.

 private:
  void post(std::function<void()> task) {
    worker_.post([this, task = std::move(task)] {
      try {
        if (!ended_) task();
      } catch (const std::system_error& error) {
        failure_ = error.code().message();
        writer_.reset();
        std::error_code ignored;
        fs::remove_all(path_, ignored);
        ended_ = true;
      }
      wake_();
    });
  }

  const fs::path path_;
  const SlotSet slots_;
  replication::EntrySource source_;
  const std::function<void()> wake_;
  std::optional<storage::PartWriter> writer_;
  std::string failure_;
  std::atomic<bool> ended_ = false;
  os::TaskQueue worker_{"overruled"};  // Last, so that its tasks end first.
};

OverruledStore::OverruledStore(fs::path folder, Health& health, net::Errands& errands,
                               std::function<void()> wake)
    : folder_(std::move(folder)),
      health_(health),
      wake_(std::move(wake)),
      backups_("overruled", folder_, describe_backups, health, errands) {}

OverruledStore::~OverruledStore() = default;

// The dataset does not change meanwhile, since the copy has no role.
bool OverruledStore::step(const replication::Overruled& data, Instant now) {
  const auto open = [&]() -> replication::EntrySource {
    return [&stream = data.stream, slots = data.slots,
            cursor = std::shared_ptr(data.stream.dataset.snapshot(data.slots))](std::string& entries) {
      const bool last = cursor->next(entries, kPieceBytes) == replication::SnapshotCursor::Step::kDone;
      if (last) add_unapplied(stream, slots, entries);
      return last;
    };
  };
  return step(copy_job_, name_of_backup(*data.stream.shard, data.position, data.slots), data.slots, open,
              now);
}

// A tail of protocol level 4 has no images, so a restore gives each key only as far as its writes made it.
bool OverruledStore::step(const replication::OverruledTail& tail, Instant now) {
  const auto open = [&]() -> replication::EntrySource {
    return [slots = tail.slots, source = tail.open(), whole_keys = tail.whole_keys,
            lists = keyspace::PartialLists()](std::string& entries) mutable {
      std::string run, kept;
      const bool last = source(run);
      append_entries_of(slots, run, whole_keys ? entries : kept);
      lists.rewrite(kept, entries);
      return last;
    };
  };
  return step(tail_job_, name_of_backup(tail.shard, tail.position, tail.slots) + "-log", tail.slots, open,
              now);
}

bool OverruledStore::step(std::unique_ptr<Job>& job, const std::string& name, const SlotSet& slots,
                          const std::function<replication::EntrySource()>& open, Instant now) {
  if (!job) {
    if (now < retry_at_) return false;
    try {
      job = std::make_unique<Job>(folder_ / name, slots, open(), wake_);
    } catch (const std::system_error& error) {
      fail(fmt::format("starting a thread: {}", error.code().message()), now);
      return false;
    }
  }
  job->step();
  if (!job->ended()) return false;
  const std::string failure = std::exchange(job, nullptr)->failure();
  if (!failure.empty()) {
    fail(failure, now);
    return false;
  }
  failing_ = false;
  backups_.expect_files();
  backups_.check();
  return true;
}

void OverruledStore::fail(std::string_view why, Instant now) {
  failing_ = true;
  health_.set("overruled",
              fmt::format("cannot save data that a recovery overruled, or that older folders lack, "
                          "and stays idle until it can: {}",
                          why));
  retry_at_ = now + kRetryAfter;
}

void OverruledStore::remind() {
  if (!failing_) backups_.check();
}

}  // namespace quorate::node

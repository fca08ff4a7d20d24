#include "node/overruled.h"

#include <fmt/core.h>

#include "base/entry.h"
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

}  // namespace

// The dataset does not change meanwhile, since the copy has no role.
class OverruledStore::Job {
 public:
  Job(fs::path path, const replication::Overruled& data, std::function<void()> wake)
      : path_(std::move(path)), cursor_(data.stream.dataset.snapshot(data.slots)), wake_(std::move(wake)) {
    post([this] {
      if (std::error_code error; fs::exists(path_ / storage::kManifestName, error))
        return void(ended_ = true);
      fs::create_directory(path_);
      writer_.emplace(path_, "shard-0.entries");
    });
  }

  void step(const replication::Overruled& data) {
    if (!cursor_ || worker_.waiting() >= kMaxQueuedPieces) return;
    std::string piece;
    const bool last = cursor_->next(piece, kPieceBytes) == replication::SnapshotCursor::Step::kDone;
    if (last) add_unapplied(data.stream, data.slots, piece);
    post([this, piece = std::move(piece)] { writer_->add(piece); });
    if (!last) return;
    cursor_.reset();
    post([this, slots = data.slots] {
      storage::write_manifest(path_, {writer_->finish(slots)});
      ended_ = true;
    });
  }

  bool ended() const { return ended_; }
  const std::string& failure() const { return failure_; }  // Once it has ended.

 private:
  // A replica may have acknowledged writes that it has only buffered.
  static void add_unapplied(const replication::Stream& stream, const SlotSet& slots, std::string& entries) {
    std::string scratch;
    for (Offset at = stream.applied; at < stream.end();) {
      std::string_view run = stream.backlog.entries(at, stream.end(), scratch);
      if (run.empty()) return;
      at = at + run.size();
      while (const std::optional<Entry> entry = take_entry(run)) {
        if (entry->slot == kLibrarySlot || slots.contains(entry->slot)) entries.append(entry->whole);
      }
    }
  }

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
  std::unique_ptr<replication::SnapshotCursor> cursor_;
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

bool OverruledStore::step(const replication::Overruled& data, Instant now) {
  if (!job_) {
    if (now < retry_at_) return false;
    const fs::path path =
        folder_ / fmt::format("{}shard-{}-tenure-{}-offset-{}-slots-{}", kPrefix, data.stream.shard->value,
                              data.position.tenure.value, data.position.offset.value, data.slots.size());
    try {
      job_ = std::make_unique<Job>(path, data, wake_);
    } catch (const std::system_error& error) {
      fail(fmt::format("starting a thread: {}", error.code().message()), now);
      return false;
    }
  }
  job_->step(data);
  if (!job_->ended()) return false;
  const std::string failure = std::exchange(job_, nullptr)->failure();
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

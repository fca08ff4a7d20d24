#include "storage/log_fetcher.h"

#include <algorithm>
#include <atomic>

#include "base/bytes.h"
#include "storage/block.h"
#include "storage/segments.h"

namespace quorate::storage {

// It is the data thread's while it is ready, and the snapshot thread's otherwise.
struct LogFetcher::Job {
  std::atomic<bool> ready = true;
  std::uint64_t from = 0;
  std::uint64_t to = 0;
  std::string records;
  // Kept, since the next part most likely follows this one.
  std::optional<BlockReader> blocks;
  std::optional<Block> block;
  std::uint64_t replaced_from = 0;  // A newer segment holds the log from here on.
};

class LogFetcher::Cursor final : public replication::LogCursor {
 public:
  explicit Cursor(LogFetcher& fetcher) : fetcher_(fetcher) {}
  // Closing a file that compaction has removed may take long, so that is left to the other thread.
  ~Cursor() override { fetcher_.post(std::move(job_)); }

  void fetch(replication::LogMark from, replication::LogMark to) override {
    job_->from = from.value;
    job_->to = to.value;
    job_->ready = false;
    taken_ = 0;
    fetcher_.post(job_);
  }

  bool ready() const override { return job_->ready; }

  std::optional<std::string_view> next_record() override {
    ByteReader in(std::string_view(job_->records).substr(taken_));
    const std::string_view record = in.raw(in.fixed<std::uint32_t>());
    if (!in.ok()) return std::nullopt;
    taken_ = job_->records.size() - in.left();
    return record;
  }

 private:
  LogFetcher& fetcher_;
  std::shared_ptr<Job> job_ = std::make_shared<Job>();
  std::size_t taken_ = 0;
};

std::unique_ptr<replication::LogCursor> LogFetcher::open_cursor() { return std::make_unique<Cursor>(*this); }

void LogFetcher::post(std::shared_ptr<Job> job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  signals_.wake_snapshot();
}

std::shared_ptr<LogFetcher::Job> LogFetcher::take() {
  const std::lock_guard lock(mutex_);
  if (jobs_.empty()) return nullptr;
  std::shared_ptr<Job> job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

void LogFetcher::step() {
  while (const std::shared_ptr<Job> job = take()) {
    if (job->ready) continue;
    try {
      read(*job);
    } catch (const std::runtime_error&) {
      job->block.reset();  // Its records end early, which tells of the failure.
    }
    job->ready = true;
    signals_.wake_data();
  }
}

void LogFetcher::read(Job& job) {
  job.records.clear();
  bool just_opened = false;
  for (std::uint64_t at = job.from; at < job.to;) {
    const bool before = job.block && job.block->position <= at && at < job.replaced_from;
    if (before && at < job.block->position + job.block->payload.size()) {
      job.records +=
          job.block->payload.substr(at - job.block->position, std::min(job.to, job.replaced_from) - at);
      at = job.from + job.records.size();
      just_opened = false;
    } else if (before) {
      const std::uint64_t end = job.block->position + job.block->payload.size();
      job.block = job.blocks->next_in_log();
      if (job.block && job.block->position != end) job.block.reset();  // Of another use of the file.
    } else if (std::exchange(just_opened, true) || !open_segment(job, at)) {
      return;
    }
  }
}

bool LogFetcher::open_segment(Job& job, std::uint64_t position) {
  const std::vector<Segment> live = live_segments(list_segments(files_), position);
  if (live.empty()) return false;
  job.replaced_from = live.size() > 1 ? live[1].start : UINT64_MAX;
  job.block = job.blocks.emplace(files_, live.front().name(), live.front().ring.value).next_in_log();
  return true;
}

}  // namespace quorate::storage

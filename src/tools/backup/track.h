// Reads one track of a following backup: writes its base to a file, and then gathers its changes in memory.
#pragma once

#include "tools/backup/backup.h"
#include "tools/backup/feed_client.h"
#include "tools/backup/share_folder.h"

namespace quorate::tools {

// Its feed has threads of its own. Its methods are for one other thread.
class Track {
 public:
  struct Common {
    const BackupJob& job;
    const ShareFolder& folder;
    std::atomic<std::uint64_t> bytes = 0;    // Read so far.
    std::atomic<std::uint64_t> unsaved = 0;  // Of changes. While they are too many, no more are read.
  };

  Track(Common& common, feed::Reader::Options options, const SlotSet& slots);
  // Goes on with a track that an earlier run has saved.
  Track(Common& common, feed::Reader::Options options, TrackState state);
  ~Track();

  SlotSet slots() const;  // That it has not lost.
  bool has_base() const;
  std::string trouble() const;  // Why its last connection failed, unless it has read something since.
  // Once it has its base: takes the changes so far, for that file. The first call names the base. Throws if
  // the base could not be written.
  std::optional<ShareFolder::Section> collect(std::uint64_t file);

 private:
  FeedClient::Handlers handlers();
  void take(const feed::Batch& batch);
  void take_base(const feed::Batch& batch);
  void lose(const feed::Loss& loss);
  void set_trouble(const std::string& why);
  std::string unfinished_name() const;

  Common& common_;
  std::optional<storage::PartWriter> base_;  // The feed's threads' own.
  std::atomic<bool> ending_ = false;

  mutable std::mutex mutex_;
  TrackState state_;
  SlotSet copying_;
  std::string batches_;
  std::string trouble_;
  std::exception_ptr failure_;

  std::optional<FeedClient> feed_;
};

}  // namespace quorate::tools

// Which files of a following backup give each slot as it was at a time.
#pragma once

#include <mutex>

#include "tools/backup/saved_part.h"
#include "tools/backup/share_folder.h"

namespace quorate::tools {

// How long before a named time a restore may end, because no primary knows the time exactly (C7). Any thread
// may add to it.
class Shortfall {
 public:
  void add(const std::optional<feed::Doubt>& doubt);
  std::string describe() const;

 private:
  mutable std::mutex mutex_;
  feed::Doubt widest_;
  bool unknown_ = false;  // Some of the times came with no bound.
};

class FollowedBackup {
 public:
  struct Span {
    Millis first;
    Millis last;
  };

  FollowedBackup(std::filesystem::path folder, SlotSet wanted);

  // The times that it has for all of the wanted slots, oldest first.
  std::vector<Span> spans() const;
  std::string describe() const;  // That in words, with any damage that it has met.
  // The end of the last span. Throws std::runtime_error if there is none, if files have been lost that would
  // have reached a later time, or if a recovery has since changed all the wanted slots.
  Millis latest() const;
  // They hold the changes that are dated before that time. With a `shortfall`, they leave out any that may
  // have been made later, and note there what that can cost as they are read. Throws std::runtime_error
  // unless the time is covered.
  std::vector<EntrySource> sources_at(Millis time, const std::shared_ptr<Shortfall>& shortfall = {}) const;

 private:
  SlotSet uncovered_at(Millis time) const;

  const std::filesystem::path folder_;
  const SlotSet wanted_;
  std::vector<std::pair<ShareFolder, TrackState>> tracks_;  // Newest first.
  std::vector<std::string> damage_;
  SlotSet recovered_;
  std::vector<TrackState> last_listed_;  // By each share's newest file.
  bool ends_in_damage_ = false;          // Such a file of a wanted share cannot be read.
};

}  // namespace quorate::tools

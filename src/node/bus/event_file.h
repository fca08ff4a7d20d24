// Keeps a node's events in its folder, so that they outlast a restart. They are only for people: a write that
// fails loses some, and harms nothing else.
#pragma once

#include <vector>

#include "cluster/state/event.h"
#include "node/folder.h"

namespace quorate::node {

class EventFile {
 public:
  explicit EventFile(const Folder& folder) : folder_(folder) {}

  // Those that EventLog keeps, oldest first. It skips damage. Call it before append().
  std::vector<cluster::Event> load();
  // Once the file has doubled, it is written anew with only those that load() would give.
  void append(const std::vector<cluster::Event>& events);
  // If a user's deed has been appended. The steps of a failover must not queue ahead of its votes.
  void sync_deeds();

 private:
  void compact();

  const Folder& folder_;
  bool has_unsynced_deed_ = false;
  bool named_ = false;  // The file's name is synced.
  std::size_t size_ = 0;
  std::size_t kept_bytes_ = 0;  // As of the last load().
};

}  // namespace quorate::node

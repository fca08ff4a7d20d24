// Keeps the agent's receipt beside the rings, as a small ring with an owner of its own.
#pragma once

#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "cluster/output.h"
#include "node/folder.h"
#include "storage/posix_shared_memory.h"

namespace quorate::node {

class ReceiptStore {
 public:
  ReceiptStore(const std::string& ring_folder, const Folder& folder);

  std::optional<cluster::Receipt> load();
  // Throws std::system_error if there is no room for it.
  void save(const cluster::Receipt& receipt);
  void remove();  // For good. Any thread may call it.

 private:
  std::mutex mutex_;
  bool removed_ = false;
  storage::PosixSharedMemory memory_;
  const storage::RingId ring_;
  std::vector<storage::RingId> earlier_;
  std::span<char> region_;
};

}  // namespace quorate::node

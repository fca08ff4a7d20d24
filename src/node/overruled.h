// Saves data that a recovery has overruled, as a backup in the node's folder, before the copy gives it up.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "base/time.h"
#include "node/folder_alarm.h"
#include "replication/host.h"

namespace quorate::node {

// It belongs to the data thread, and has a thread of its own for the disk while it writes.
class OverruledStore {
 public:
  // `wake` asks for another turn, from any thread.
  OverruledStore(std::filesystem::path folder, Health& health, net::Errands& errands,
                 std::function<void()> wake);
  ~OverruledStore();

  // As Host::set_aside. After a failure it starts again, for as long as it takes.
  bool step(const replication::Overruled& data, Instant now);
  bool step(const replication::OverruledTail& tail, Instant now);
  // Keeps a problem raised until the operator has removed every such backup.
  void remind();

 private:
  class Job;

  bool step(std::unique_ptr<Job>& job, const std::string& name, const SlotSet& slots,
            const std::function<replication::EntrySource()>& open, Instant now);
  void fail(std::string_view why, Instant now);

  const std::filesystem::path folder_;
  Health& health_;
  const std::function<void()> wake_;
  std::unique_ptr<Job> copy_job_;
  std::unique_ptr<Job> tail_job_;
  Instant retry_at_{};
  bool failing_ = false;
  FolderAlarm backups_;
};

}  // namespace quorate::node

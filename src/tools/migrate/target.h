// Reads and writes some slots of the target, whichever of its shards have them.
#pragma once

#include "client/cluster_client.h"
#include "tools/migrate/source.h"
#include "tools/migrate/write_audit.h"

namespace quorate::migrate {

// Its methods throw client::Error when a request's outcome is unknown. It can be used again afterwards.
class Target {
 public:
  Target(const Side& side, SlotSet slots, WriteAudit& audit);

  // Each runs commands for keys, and gives the replies in order. One that is about the server is thrown.
  // The key must be a command's first argument.
  std::vector<resp::Reply> run(const std::vector<client::Routed>& commands);
  // Sends each command once and in order, and returns refusals like other errors.
  std::vector<resp::Reply> run_once(const std::vector<client::Routed>& commands);
  std::vector<Dump> read(const std::vector<Dump>& wanted);  // The same keys.

  std::vector<Shard> shards() const;  // Each with those of its slots that are this one's.
  // Calls `work` for each shard, with one of its slots and a connection to its primary, which is for reads.
  void on_each_shard(absl::FunctionRef<void(Slot, client::Client&)> work);

  // A pass over the keys of its slots.
  void begin_scan();
  bool scan_done() const { return unscanned_.empty(); }
  Keys scan(std::size_t count);

  // Redis and Valkey may lose acknowledged writes when a primary fails. This says, once, that one may have.
  bool may_have_lost_writes();
  bool was_written() const { return was_written_; }  // By this object.

 private:
  template <typename Work>
  auto guarded(Work work);
  std::vector<resp::Reply> audited(const std::vector<client::Routed>& commands, OwnWrites::Send send);
  void look_at_map();

  const Side& side_;
  const SlotSet slots_;
  WriteAudit& audit_;
  std::optional<client::ClusterClient> client_;
  std::shared_ptr<const client::SlotMap> map_ = side_.watcher()->map();
  std::vector<Shard> written_ = shards();  // Where the writes so far have gone.
  bool failed_ = false;
  bool audit_due_ = true;  // Since the last, it has lost a connection or turned to another primary.
  bool was_written_ = false;
  std::vector<Shard> unscanned_;
  Scan scan_;
};

}  // namespace quorate::migrate

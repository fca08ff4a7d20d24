// Rules out other writers at a Redis or Valkey target (M4). It keeps the lock on every server, and checks
// each server's count of each command, since a restart or an operator can lift the lock. Safe from any
// thread.
#pragma once

#include "tools/migrate/own_writes.h"
#include "tools/migrate/servers.h"
#include "tools/migrate/target_lock.h"

namespace quorate::migrate {

// Its methods throw client::Error if a primary does not answer.
class WriteAudit {
 public:
  struct Verdict {
    Obstacles strays;  // They stand for good, since that client was told that it wrote.
    SlotSet
        unexplained;  // Since the last verdict, these slots' counts were too high, or had to start afresh.
  };

  explicit WriteAudit(const Side& side) : side_(side), servers_(side), lock_(side.connection_name()) {}

  // Takes the lock and the first counts. It closes the connections of every other migration, so that none can
  // write again without require_no_strays().
  void begin();
  void end();  // Gives the target's users their rights back.
  // These two are fixed from begin() until the last write.
  bool has_lock() const { return lock_.is_held(); }
  client::Access writers_access() const;
  Verdict inspect();
  // Between a break and the next write, once the connections are open. Throws std::runtime_error unless it
  // can rule out other writers.
  void require_no_strays();
  OwnWrites& own_writes() { return own_; }

 private:
  // What a server says of itself.
  struct Reading {
    std::string run;
    std::string stream;  // The replication id, which changes at a promotion.
    std::string parent;  // The stream that it followed until its promotion. Empty if there was none.
    std::uint64_t offset = 0;
    WriteCounts writes;
    bool has_keys = false;
    std::optional<SlotSet> led;  // If it is one of the side's primaries.
  };
  // A server's count may grow from `reading` by no more than the migration's grows from `own`.
  struct Baseline {
    Reading reading;
    std::optional<SlotSet> slots;  // Those for which `own` counts, unless that is empty.
    WriteCounts own;
  };

  std::map<Address, Reading> read_servers();
  void audit();
  void judge(const Address& server, const Reading& now);
  std::vector<Servers::Server*> check_lock(const std::map<Address, Reading>& readings);

  const Side& side_;
  OwnWrites own_;
  std::mutex mutex_;  // For all that follows.
  Servers servers_;
  TargetLock lock_;
  std::set<std::string> locked_streams_;  // Those that a locked primary was seen to lead.
  Instant audited_at_{};
  std::map<Address, Baseline> baselines_;
  std::map<Address, std::string> strays_;
  SlotSet unexplained_;
};

}  // namespace quorate::migrate

// One slot under test: its objects, what its clients know of who serves it, and all that they recorded.
// Clients keep to one lane, so that a dead shard does not hold up the load on the others. Thread-safe.
#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "base/address.h"
#include "check/promises.h"
#include "drill/workloads.h"

namespace quorate::drill {

class Lane {
 public:
  // `run` makes the keys differ from those of other drills on the same cluster.
  Lane(Slot slot, Address primary, const std::string& run, std::vector<const Workload*> workloads);

  Slot slot() const { return slot_; }
  const std::string& prefix() const { return prefix_; }

  // Clients that pass the same `turn` meet on the same object. Hand every result to record().
  check::Operation next_operation(std::uint64_t turn, Random& random);
  // A read of an object that is being written, if one is.
  std::optional<check::Operation> next_prying_read(Random& random);
  check::Operation next_ledger_entry();
  void record(check::Operation operation, const std::optional<Address>& server);
  void record_through_gateway(check::Operation operation);
  // A read of everything that has been written.
  std::vector<check::Operation> closing_reads();

  Address primary() const;                        // The last node to answer.
  std::vector<Address> former_primaries() const;  // The latest last.

  // When the newest request that succeeded was sent.
  Instant last_write() const;
  Instant last_success() const;
  Instant first_write() const;  // When it was answered.
  check::Outage longest_outage(Instant from, Instant until) const;
  bool lacked_room(Instant from, Instant until) const;  // As a direct client was told in that time.
  // The operations sent since `from` that satisfy `wanted`.
  std::vector<check::Operation> find(Instant from, bool (*wanted)(const check::Operation&)) const;

  // For when the clients have stopped.
  struct ThroughGateway {
    std::size_t answered = 0;
    Duration longest_wait{};
    std::vector<check::Operation> failed;
  };
  const ThroughGateway& through_gateway() const { return through_gateway_; }

  void move_into(check::History& history);

 private:
  struct Object {
    const Workload* workload;
    unsigned serial = 0;
    unsigned answered = 0;
    unsigned writing = 0;
    unsigned unknown = 0;
  };

  std::size_t add_object(const Workload* workload);
  check::Operation instantiate(std::size_t object, std::string_view pattern, bool writes, Random& random);
  std::string ledger_name(std::size_t entry) const;

  const Slot slot_;
  const std::string prefix_;
  mutable std::mutex mutex_;
  std::vector<Object> objects_;
  std::vector<std::size_t> active_;  // For each workload, the object that takes writes.
  std::size_t entries_ = 0;
  std::vector<Address> primaries_;
  Instant last_write_;
  Instant last_success_;
  std::vector<Instant> acknowledged_;
  std::set<Instant> lacked_room_;
  std::deque<check::Operation> operations_;
  ThroughGateway through_gateway_;
};

}  // namespace quorate::drill

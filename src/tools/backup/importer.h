// Sends QUORATE IMPORT to whichever node leads a shard.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "replication/bulk_pace.h"
#include "tools/backup/shards.h"

namespace quorate::tools {

// The request may or may not have taken effect.
struct InDoubt : std::runtime_error {
  using runtime_error::runtime_error;
};

// A later restore or migration has taken some of the slots, so this run must not even be repeated.
struct Overtaken : std::runtime_error {
  Overtaken()
      : runtime_error("a later restore or migration has taken some of these slots, so this one has stopped") {
  }
};

// What one run of a restore asks of one shard (M2).
struct Claim {
  std::string run;  // The shard's number for it.
  SlotSet slots;
  std::optional<std::string> pattern;  // If it replaces only the keys that match.
};

// From the reply to QUORATE IMPORT OPEN.
std::string run_in(const resp::Reply& opened);

// Repeats an attempt that throws a passing client::Error. One try at a silent node can take all of the
// patience, so that counts from the first failure.
void persist(absl::FunctionRef<void()> attempt);

// The primary of the shard that has `slot`, as far as any of a restore's threads has found out.
class KnownPrimary {
 public:
  KnownPrimary(const std::vector<Address>& nodes, const client::Access& access, Address primary, Slot slot)
      : nodes_(nodes), access_(access), slot_(slot), primary_(std::move(primary)) {}

  Address address() const;
  void ask_again();

 private:
  const std::vector<Address>& nodes_;
  const client::Access& access_;
  const Slot slot_;
  std::atomic<std::size_t> asked_ = 0;
  mutable std::mutex mutex_;
  Address primary_;
};

// A request that is refused for the moment is repeated, also at the next primary. All else is thrown.
class Importer {
 public:
  // Each of its connections first makes the claim, which the node then checks for each request.
  Importer(KnownPrimary& primary, const client::Access& access, Claim claim = {})
      : primary_(primary), access_(access), claim_(std::move(claim)) {}

  // Throws unless the shard takes a restore now. Returns a number for a new run.
  std::string probe();
  // Ends every earlier run that has any of the slots.
  void claim();
  // Returns the restore's token. Whatever is still on its way with an earlier one will be refused.
  std::string begin(const SlotSet& slots, bool replace);
  // With `ends_key`, no later entries depend on these.
  void add(const std::string& token, std::string_view entries, bool ends_key);
  // Returns once the shard has confirmed all that was added.
  void flush(const std::string& token);
  void end(const std::string& token, std::string_view library);
  // In place of those four: replaces or deletes whole keys of slots that are being served, all at once.
  void put(std::string_view entries);

 private:
  void send_batch(const std::string& token);
  void await_pace(const std::string& token);
  void take_replies(const std::string& token, std::size_t count);
  resp::Reply connect();
  void hang_up();
  void request(absl::FunctionRef<resp::Reply()> exchange, bool patient = true);
  resp::Reply open();
  resp::Reply send(const char* step, const std::string& token, std::string_view entries);

  KnownPrimary& primary_;
  const client::Access& access_;
  const Claim claim_;
  std::optional<client::Client> client_;
  std::size_t request_bytes_ = 0;  // Of entries.
  Instant trusted_until_{};        // That the connection is still open.
  std::string entries_;
  bool continues_key_ = false;         // They do.
  std::deque<std::string> in_flight_;  // Batches that may take effect in any order.
  replication::Delivery delivery_;     // Of those.
  replication::BulkPace pace_{replication::BulkPace::kFarDisks};
};

}  // namespace quorate::tools

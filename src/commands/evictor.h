// Makes room on a full primary by deleting keys that the operator has declared to be a cache. A key can go
// only if it matches one of the patterns, has a deadline of its own and is not a ONCE token. Of each sample
// of such keys, those nearest to their deadlines go.
#pragma once

#include <string>
#include <vector>

#include "commands/host.h"
#include "keyspace/keyspace.h"

namespace quorate::commands {

class Evictor {
 public:
  Evictor(keyspace::Keyspace& db, Host& host) : db_(db), host_(host) {}

  // Globs, separated by spaces.
  void set_patterns(std::string_view patterns);

  // Call it before a write, between the keyspace's begin() and end(). It searches in vain for about a
  // millisecond at most.
  void make_room(Instant now);

  // False once it has been through every key and found nothing.
  bool has_hope() const { return !patterns_.empty() && !exhausted_at_; }
  // It ran out of time, and writes may pass the limit by a little meanwhile.
  bool lends_room() const;

 private:
  struct Candidate {
    Slot slot;
    const keyspace::Item* item;
  };

  bool may_evict(const keyspace::Item& item) const;
  bool free_some(std::int64_t& budget);  // False if it has found nothing.
  void sample(std::int64_t& budget);
  void go_to_next_slot();

  keyspace::Keyspace& db_;
  Host& host_;
  std::vector<std::string> patterns_;
  std::vector<Candidate> candidates_;
  Slot slot_ = 0;  // Where the search has got to.
  std::uint64_t cursor_ = 0;
  std::size_t barren_slots_ = 0;              // Since the last candidate.
  std::optional<std::size_t> full_at_bytes_;  // While it is behind: what was in use when it fell behind.
  std::optional<Instant> exhausted_at_;
  Instant next_search_{};  // While it is exhausted.
};

}  // namespace quorate::commands

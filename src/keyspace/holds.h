// The restores and migrations that a shard has begun and not ended. Their slots hold only part of their keys,
// and so are not served. The list is a key of the library slot, so that every later primary has it too.
//
// A hold moves with its slots, so the list may name slots that the shard has given away or has yet to get. No
// move of a restore's slots begins, but a standby's slots may get such a hold while they move. No slot is in
// two holds.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/slots.h"
#include "replication/dataset.h"

namespace quorate::keyspace {

struct Hold {
  enum class Kind : std::uint8_t { kRestore, kMigration };

  std::string token;  // Empty for a restore that can no longer end.
  SlotSet slots;
  Kind kind = Kind::kRestore;

  QUORATE_FIELDS(token, slots, kind)
};

class Holds {
 public:
  static constexpr std::string_view kKey = "r";

  // From that key's value, which is empty if it is absent.
  explicit Holds(std::string_view value = {});

  const std::string& value() const { return value_; }
  const std::vector<Hold>& all() const { return holds_; }
  const replication::Withheld& withheld() const { return withheld_; }
  const SlotSet* slots_of(Hold::Kind kind, std::string_view token) const;

  // The list once that restore has exactly those slots. Another restore that had any of them can no longer
  // end, so what else it had stays withheld until a later one takes it. A recovered copy can bring back
  // a restore of slots that the shard no longer owns, which no later one could take, so they are left out.
  Holds with_restore(std::string_view token, const SlotSet& slots, const SlotSet& owned) const;
  // The list once that migration has those slots too, which no restore has.
  Holds with_migration(std::string_view token, const SlotSet& slots) const;
  Holds without_migration(std::string_view token) const;
  // The list once `moved` have come from a shard with the list `source`.
  Holds after_move(const Holds& source, const SlotSet& moved) const;
  // The list of a standby, whose `slots` follow a shard with the list `source`.
  Holds mirroring(const Holds& source, const SlotSet& slots) const;

  // Appends the entry that makes this the shard's list.
  void describe(std::string& entries) const;

 private:
  static Holds of(std::vector<Hold> holds);
  std::vector<Hold> with_no_migration_of(const SlotSet& slots) const;

  std::string value_;
  std::vector<Hold> holds_;
  replication::Withheld withheld_;
};

}  // namespace quorate::keyspace

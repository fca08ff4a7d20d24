// A key that changes is normally copied afresh, which is safe to repeat. For a large one that costs too much.
// So only the changed fields of a hash are copied, and the changes to other types are replayed on the target,
// for as long as nothing casts doubt on them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "tools/migrate/feed.h"
#include "tools/migrate/target.h"

namespace quorate::migrate {

class LargeKeys {
 public:
  // Its next copy should come with an offset.
  bool contains(std::string_view key) const { return !keys_.empty() && keys_.contains(std::string(key)); }
  // Copying it holds up the source's other clients.
  bool is_huge(const std::string& key) const;
  // The target now has this. A key that is not huge is taken up only once it is seen to change.
  void copied(const Dump& dump, bool changed);
  // Its next change has it copied afresh.
  void doubt(const std::string& key);
  void doubt_all();

  // False if the key must be copied afresh.
  bool take(Change& change);
  // Sends what was taken, and returns the keys that must be copied afresh after all.
  Keys carry(Source& source, Target& target);

 private:
  struct State {
    bool huge = false;
    bool is_hash = false;  // And the target has all of it but `fields`.
    // The target has the changes up to here. Without it, none is replayed.
    std::optional<std::uint64_t> offset;
    std::int64_t deadline = Dump::kPermanent;
    std::vector<Command> queued;
    absl::flat_hash_set<std::string> fields;
  };
  class Requests;

  static void replay(const std::string& key, State& state, Requests& requests);
  static void copy_fields(const HashPart& part, State& state, Requests& requests);

  absl::flat_hash_map<std::string, State> keys_;
  absl::flat_hash_set<std::string> waiting_;  // Those with changes to carry.
};

}  // namespace quorate::migrate

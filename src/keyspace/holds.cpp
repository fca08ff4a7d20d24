#include "keyspace/holds.h"

#include <algorithm>

#include "keyspace/library.h"

namespace quorate::keyspace {

Holds::Holds(std::string_view value) : value_(value) {
  if (value.empty()) return;
  ByteReader in(value);
  decode(in, holds_);
  if (!in.done()) holds_ = {{"", SlotSet::all()}};
  for (const Hold& hold : holds_) {
    SlotSet& slots = hold.kind == Hold::Kind::kMigration ? withheld_.migrating : withheld_.restoring;
    slots = slots | hold.slots;
  }
}

Holds Holds::of(std::vector<Hold> holds) {
  std::erase_if(holds, [](const Hold& hold) { return hold.slots.empty(); });
  return Holds(holds.empty() ? "" : encoded(holds));
}

const SlotSet* Holds::slots_of(Hold::Kind kind, std::string_view token) const {
  const auto found = std::ranges::find_if(
      holds_, [&](const Hold& hold) { return hold.kind == kind && hold.token == token; });
  return token.empty() || found == holds_.end() ? nullptr : &found->slots;
}

std::vector<Hold> Holds::with_no_migration_of(const SlotSet& slots) const {
  std::vector<Hold> holds = holds_;
  for (Hold& hold : holds) {
    if (hold.kind == Hold::Kind::kMigration) hold.slots = hold.slots - slots;
  }
  return holds;
}

Holds Holds::with_restore(std::string_view token, const SlotSet& slots, const SlotSet& owned) const {
  std::vector<Hold> holds;
  SlotSet abandoned;
  for (const Hold& other : with_no_migration_of(slots)) {
    const bool restores = other.kind == Hold::Kind::kRestore;
    if (restores && other.token == token) continue;
    const SlotSet left = (other.slots & owned) - slots;
    if (restores && (other.token.empty() || left != other.slots)) {
      abandoned = abandoned | left;
    } else {
      holds.push_back(other);
    }
  }
  holds.push_back({"", abandoned});
  holds.push_back({std::string(token), slots});
  return of(std::move(holds));
}

Holds Holds::with_migration(std::string_view token, const SlotSet& slots) const {
  const SlotSet* const had = slots_of(Hold::Kind::kMigration, token);
  const SlotSet own = had != nullptr ? *had | slots : slots;
  std::vector<Hold> holds = with_no_migration_of(own);
  holds.push_back({std::string(token), own, Hold::Kind::kMigration});
  return of(std::move(holds));
}

Holds Holds::without_migration(std::string_view token) const {
  const SlotSet* const own = slots_of(Hold::Kind::kMigration, token);
  return own != nullptr ? of(with_no_migration_of(*own)) : *this;
}

Holds Holds::after_move(const Holds& source, const SlotSet& moved) const { return mirroring(source, moved); }

Holds Holds::mirroring(const Holds& source, const SlotSet& slots) const {
  std::vector<Hold> holds = holds_;
  for (Hold& hold : holds) hold.slots = hold.slots - slots;
  for (const Hold& theirs : source.holds_) {
    auto own = std::ranges::find_if(
        holds, [&](const Hold& hold) { return hold.kind == theirs.kind && hold.token == theirs.token; });
    if (own == holds.end()) own = holds.insert(own, {theirs.token, {}, theirs.kind});
    own->slots = own->slots | (theirs.slots & slots);
  }
  return of(std::move(holds));
}

void Holds::describe(std::string& entries) const { describe_library_value(kKey, value_, entries); }

}  // namespace quorate::keyspace

// Turns effects back into data.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "keyspace/store.h"

namespace quorate::keyspace {

// Returns false at the first malformed effect, with those before it applied.
bool apply_entries(Store& store, std::string_view entries);

// An effect on the sessions or the ledger, which all slots share.
struct TableEffect {
  Slot slot;
  EffectCode code;
  std::string_view operands;
};
// These two do that work between them. Each run is whole entries.
bool apply_to_keys(Store& store, std::span<const std::string_view> runs, std::vector<TableEffect>& left_out);
bool apply_to_table(Store& store, const TableEffect& effect);

// Names each effect, in time that follows its size. Returns false if one is malformed.
bool visit_effects(std::string_view entries,
                   const std::function<void(Slot, std::string_view key, EffectCode)>& visit);
bool visit_operands(
    std::string_view entries,
    const std::function<void(Slot, std::string_view key, EffectCode, std::string_view operands)>& visit);

// Applies the effects of one entry, if there is one, to the object, whatever keys they name. With
// `undo`, it throws once the object has outgrown that log's allowance.
bool replay(std::string_view entry, Object& object, const Undo* undo = nullptr);
// A copy made by replaying the object's walk.
std::unique_ptr<Object> clone(const Object& object);

}  // namespace quorate::keyspace

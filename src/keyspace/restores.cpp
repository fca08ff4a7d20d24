#include "keyspace/restores.h"

#include <algorithm>

namespace quorate::keyspace {

Restores::Restores(std::string_view value) : value_(value) {
  if (value.empty()) return;
  ByteReader in(value);
  decode(in, restores_);
  if (!in.done()) restores_ = {{"", SlotSet::all()}};
  for (const Restore& restore : restores_) slots_ = slots_ | restore.slots;
}

const SlotSet* Restores::slots_of(std::string_view token) const {
  const auto found = std::ranges::find(restores_, token, &Restore::token);
  return token.empty() || found == restores_.end() ? nullptr : &found->slots;
}

std::string Restores::value_with(std::string_view token, const SlotSet& slots, const SlotSet& owned) const {
  std::vector<Restore> restores;
  SlotSet abandoned;
  for (const Restore& other : restores_) {
    if (other.token == token) continue;
    const SlotSet left = (other.slots & owned) - slots;
    if (other.token.empty() || left != other.slots) {
      abandoned = abandoned | left;
    } else {
      restores.push_back(other);
    }
  }
  if (!abandoned.empty()) restores.push_back({"", abandoned});
  if (!slots.empty()) restores.push_back({std::string(token), slots});
  return restores.empty() ? "" : encoded(restores);
}

}  // namespace quorate::keyspace

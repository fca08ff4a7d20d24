#include "node/claims.h"

#include <algorithm>

namespace quorate::node {

SlotClaims::SlotClaims(std::string_view value, RunNumber latest)
    : latest_(latest), claims_(decoded<std::vector<SlotClaim>>(value).value_or(std::vector<SlotClaim>())) {
  std::erase_if(claims_, [&](const SlotClaim& claim) { return !issued(claim.run); });
}

bool SlotClaims::allow(const SlotClaim& claim) const {
  return issued(claim.run) && std::ranges::none_of(claims_, [&](const SlotClaim& other) {
           return other.run > claim.run && !(other.slots & claim.slots).empty();
         });
}

std::string SlotClaims::with(const SlotClaim& claim) const {
  std::vector<SlotClaim> claims = claims_;
  for (SlotClaim& other : claims) other.slots = other.slots - claim.slots;
  claims.push_back(claim);
  std::erase_if(claims, [](const SlotClaim& each) { return each.slots.empty(); });
  std::ranges::sort(claims, {}, &SlotClaim::run);
  return encoded(claims);
}

}  // namespace quorate::node

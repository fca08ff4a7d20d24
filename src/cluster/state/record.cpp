#include "cluster/state/record.h"

#include <xxhash.h>

namespace quorate::cluster {
namespace {

std::uint32_t hash_of(const Address& address) {
  return XXH32(address.host.data(), address.host.size(), address.port);
}

}  // namespace

bool Record::was_led_from(const Address& address) const {
  return std::ranges::count(leaders, hash_of(address)) > 0;
}

void Record::note_leader(const Address& address) {
  if (was_led_from(address)) return;
  if (leaders.size() == kMaxLeaders) leaders.erase(leaders.begin());
  leaders.push_back(hash_of(address));
}

}  // namespace quorate::cluster

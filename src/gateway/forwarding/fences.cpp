// A write that is left in doubt may still run, so its client's next write to the slot names its tag as a
// fence, and the node cancels it. Only the user who sent a write may cancel it. So when a client logs in as
// another, a former self of it cancels its fences under the old login, and its writes wait for that.
#include "gateway/forwarding/forwarder.h"

namespace quorate::gateway {

// A request with no key may touch any slot of its shard.
std::vector<std::string_view> Forwarder::fences_of(const Origin& origin, Slot slot, ShardIndex shard) const {
  std::vector<std::string_view> tags;
  if (origin.fences_.empty()) return tags;
  const Slot whole_shard = sessions::Tag::for_shard(map_[shard].id);
  for (const auto& [target, tag] : origin.fences_) {
    const bool covered = slot == kNoSlot && target < kSlotCount && map_.owner(target) == shard;
    if (covered || target == slot || target == whole_shard) tags.push_back(tag);
  }
  return tags;
}

std::vector<std::string_view> Forwarder::fences_for(const Request& request) const {
  return fences_of(*request.origin, request.slot, request.progress.shard);
}

void Forwarder::leave_fences(Origin& origin, const Profile& old) {
  const auto user = [](const Profile& of) { return of.login->user.empty() ? "default" : of.login->user; };
  if (origin.fences_.empty() || origin.gone_) return;
  if (origin.profile != nullptr && user(old) == user(*origin.profile)) return;
  Former& former = formers_.emplace(origin.id, Former())->second;
  former.fences_.swap(origin.fences_);
  assign(former, old.login, old.protocol);
}

// If the old login no longer works, nothing can cancel them, and the client is closed.
bool Forwarder::awaits_former(Request& request, ShardIndex shard) {
  for (auto [each, end] = formers_.equal_range(request.origin->id); each != end; ++each) {
    if (fences_of(each->second, request.slot, shard).empty()) continue;
    request.origin->denied |= each->second.denied;
    request.trouble = "TRYAGAIN A write of this connection's earlier user is still in doubt";
    return true;
  }
  return false;
}

void Forwarder::cancel_fences() {
  for (auto next = formers_.begin(); next != formers_.end();) {
    const auto entry = next++;
    Former& former = entry->second;
    if (former.requests() > 0) continue;
    if (former.gone_ || former.fences_.empty()) {
      former.fences_.clear();
      assign(former, nullptr, {});
      formers_.erase(entry);
      continue;
    }
    if (former.denied) continue;
    const auto& fences = former.fences_;
    for (auto fence = fences.begin(); fence != fences.end(); fence = fences.upper_bound(fence->first)) {
      const Slot target = fence->first;
      const auto shard = std::ranges::find_if(map_.active(), [&](ShardIndex each) {
        return target < kSlotCount ? map_.owner(target) == each
                                   : target == sessions::Tag::for_shard(map_[each].id);
      });
      if (shard == map_.active().end()) continue;
      Request& request = empty_write(former, *shard);
      request.slot = target < kSlotCount ? target : kNoSlot;
      submit(request);
    }
  }
  send_submitted(now_);
}

}  // namespace quorate::gateway

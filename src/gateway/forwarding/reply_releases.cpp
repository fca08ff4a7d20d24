#include "gateway/forwarding/reply_releases.h"

#include "base/testing.h"
#include "gateway/forwarding/tags.h"

namespace quorate::gateway {

void ReplyReleases::note_delivery(const Request& request, std::size_t bytes) {
  const ShardIndex shard = request.last_send.shard;
  Session::Kept& kept = request.session->kept[shard];
  if (request.last_send.floor > kept.through) kept.bytes = 0;
  kept.through = std::max(kept.through, request.sequence);
  kept.bytes += bytes;
  if (kept.bytes < worth_bytes_ || request.origin->is_internal) return;
  const auto [release, fresh] = releases_.try_emplace({request.session->id(), shard});
  const Profile& profile = *request.origin->profile;
  if (fresh) release->second.profile = &pool_.join(profile.login, profile.protocol, profile.stale_reads);
  release->second.session = request.session;
}

void ReplyReleases::tend(SubmitEmptyWrite submit) {
  for (auto next = releases_.begin(); next != releases_.end();) {
    const auto entry = next++;
    ReplyRelease& release = entry->second;
    const ShardIndex shard = entry->first.second;
    Session::Kept& kept = release.session->kept[shard];
    if (release.requests() > 0) continue;
    if (kept.bytes < worth_bytes_) {
      LinkPool::leave(*release.profile);
      releases_.erase(entry);
    } else if (release.session->floor() > kept.through) {
      QUORATE_PROBE("a gateway releases stored replies");
      kept.bytes = 0;
      submit({release, shard, kNoSlot, release.session});
    }
  }
}

}  // namespace quorate::gateway

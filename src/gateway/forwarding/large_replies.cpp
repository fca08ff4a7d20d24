#include "gateway/forwarding/large_replies.h"

#include "base/testing.h"
#include "gateway/forwarding/link_pool.h"
#include "gateway/forwarding/tags.h"

namespace quorate::gateway {
namespace {

constexpr Duration kLookForRoomEvery = 2ms;
// One whose client has taken no reply for this long looks only at each tending.
constexpr Duration kLongWait = 100ms;
constexpr std::size_t kLargeBytesOnLink = 2 << 20;

template <typename Test>
bool any_from(const Request& first, Test test) {
  const Request* request = &first;
  while (request != nullptr && !test(*request)) request = request->later;
  return request != nullptr;
}

}  // namespace

void ReplyPace::put_off(Request& request, std::size_t bytes) {
  QUORATE_PROBE("a gateway puts off a large reply");
  request.large_reply.bytes = bytes;
  if (!request.is_tagged()) request.sent_as = Command::Kind::kScriptedRead;  // Its expectation needs a tag.
  reply_size_ = std::max(reply_size_, bytes);
  small_replies_ = 0;
}

bool ReplyPace::is_too_far_ahead(const Request& request, std::size_t most) const {
  if (small_replies_ >= most) return false;
  const Request* ahead = request.earlier;
  for (std::size_t allowed = small_replies_; ahead != nullptr && allowed > 0; --allowed)
    ahead = ahead->earlier;
  return ahead != nullptr;
}

std::optional<WaitUntil> ReplyPace::wait_for_room(Request& request, const DataLink& link, Instant now,
                                                  Instant next_tending) const {
  // A number that waited for a slow reader would hold back its session's floor, and the shard would keep the
  // replies of all other clients. So a chain gives its numbers up, which it may once every send has been
  // refused. One that is in doubt cannot, and does not wait for its client.
  if (any_from(request, [](const Request& each) { return each.in_doubt(); })) return std::nullopt;
  Request::LargeReply& large = request.large_reply;
  const bool had_queued = large.queued_at != kNever;
  large.queued_at = std::min(large.queued_at, now);
  const bool has_room = request.origin->has_room_for(request.command().ticket, large.bytes) &&
                        link.admit_reply(request.origin->id, large.bytes);
  if (request.session && !any_from(request, [](const Request& each) { return each.sent() != nullptr; })) {
    for (Request* each = &request; each != nullptr; each = each->later) Tags::settle(*each);
  }
  if (!request.session) {
    if (!request.writes()) request.sent_as = Command::Kind::kScriptedRead;
    if (had_queued && link.large_bytes < kLargeBytesOnLink && has_room) return std::nullopt;
  }
  request.trouble.since = kNever;
  if (!has_room && now > std::max(large.queued_at, answered_at_) + kLongWait) return WaitUntil{next_tending};
  return WaitUntil{had_queued ? now + kLookForRoomEvery : now, true};
}

}  // namespace quorate::gateway

// A shared link cannot be paused, and nothing shows beforehand how large a reply will be. So a node
// undoes a request that has a large one, and answers LARGE. The forwarder sends it again once its client has
// room, and only a few such at a time, since other clients' replies wait behind them.
#include "base/numbers.h"
#include "base/testing.h"
#include "gateway/forwarding/forwarder.h"

namespace quorate::gateway {
namespace {

using Kind = Request::Kind;
using State = Request::State;

constexpr Duration kLookForRoomEvery = 2ms;
// One whose client has taken no reply for this long looks only at each tending.
constexpr Duration kLongWait = 100ms;
constexpr std::size_t kLargeBytesOnLink = 2 << 20;

template <typename Test>
bool any_from(const Request& first, Test test) {
  const Request* request = &first;
  while (request != nullptr && !test(request->progress)) request = request->progress.later;
  return request != nullptr;
}

}  // namespace

void Forwarder::put_off_large(Request& request, std::string_view error) {
  QUORATE_PROBE("a gateway puts off a large reply");
  Request::Progress& progress = request.progress;
  progress.large_reply = parse_decimal<std::size_t>(error.substr(error.find(' ') + 1)).value_or(1);
  progress.troubled_since = kNever;
  if (request.kind == Kind::kRead) request.kind = Kind::kScriptedRead;  // Its expectation needs a tag.
  request.origin->reply_size_ = std::max(request.origin->reply_size_, progress.large_reply);
  request.origin->small_replies_ = 0;
  take_back(request);
  advance(&request);
}

// All that is sent behind a large reply goes in vain. So after one, a chain starts again with one request at
// a time, and doubles that with each round of small replies.
bool Forwarder::is_too_far_ahead(const Request& request) const {
  std::size_t allowed = request.origin->small_replies_;
  if (allowed >= options_.requests_per_client) return false;
  const Request* ahead = request.progress.earlier;
  for (; ahead != nullptr && allowed > 0; --allowed) ahead = ahead->progress.earlier;
  return ahead != nullptr;
}

// For the first of a chain. If not, it waits, which counts towards no limit.
bool Forwarder::may_fetch_large(Request& request, const DataLink& link) {
  Request::Progress& progress = request.progress;
  // A number that waited for a slow reader would hold back its session's floor, and the shard would keep the
  // replies of all other clients. So a chain gives its numbers up, which it may once every send has been
  // refused. One that is in doubt cannot, and does not wait for its client.
  if (any_from(request, [](const Request::Progress& each) { return each.in_doubt; })) return true;
  const auto is_sent = [](const Request::Progress& each) { return each.state == State::kSent; };
  const bool had_queued = progress.queued_at != kNever;
  progress.queued_at = std::min(progress.queued_at, now_);
  const bool has_room = request.origin->has_room_for(request.ticket, progress.large_reply);
  if (request.session && !any_from(request, is_sent)) {
    for (Request* each = &request; each != nullptr; each = each->progress.later) unnumber(*each);
  }
  if (!request.session) {
    if (std::exchange(progress.stored_read, false)) request.kind = Kind::kScriptedRead;
    if (had_queued && link.large_bytes < kLargeBytesOnLink && has_room) return true;
  }
  progress.troubled_since = kNever;
  progress.state = State::kWaiting;
  waiting_.push_back(&request);
  const bool rests =
      !has_room && now_ > std::max(progress.queued_at, request.origin->answered_at_) + kLongWait;
  if (rests) progress.retry_at = next_tending_;
  next_retry_ = std::min(next_retry_, rests ? next_tending_ : had_queued ? now_ + kLookForRoomEvery : now_);
  return false;
}

}  // namespace quorate::gateway

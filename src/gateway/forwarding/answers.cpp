// What the forwarder makes of a node's answer, or of a link that breaks before one comes.
#include <fmt/core.h>

#include "base/numbers.h"
#include "base/testing.h"
#include "gateway/forwarding/forwarder.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

using Carrier = Request::Carrier;
using Kind = Request::Kind;
using State = Request::State;

// New stamps start this far beyond a shard's horizon, so that it does not catch up with them at once.
constexpr sessions::Stamp kHorizonMargin = 120'000;
// A blocking command that a node has held for this long was in no trouble there.
constexpr Duration kBlockedInPeace = 2s;

bool is_null(std::string_view reply) { return reply == "*-1\r\n" || reply == "$-1\r\n" || reply == "_\r\n"; }

bool may_pass(std::string_view error) {
  return resp::worth_retrying(error) || resp::error_code(error) == "INDOUBT";
}

}  // namespace

void Forwarder::on_reply(DataLink& link, std::string_view reply) {
  now_ = link.heard_at();
  Request& request = *link.in_flight.front();
  if (!request.progress.cancelling && link.preamble_replies++ < request.preamble_commands) return;
  link.preamble_replies = 0;
  link.in_flight.pop_front();
  request.progress.link = nullptr;

  const bool tagged = request.kind != Kind::kRead;
  const bool final =
      tagged ? reply.starts_with(sessions::kFinalReply) : !reply.starts_with('-') || !may_pass(reply);
  (final ? link.served_at : link.refused_at) = now_;
  if (!link.shared) release_link(request, link, final && !reply.starts_with('-'));
  if (!final) return take_refusal(request, error_text(reply));
  take_final(request, reply.substr(tagged ? sessions::kFinalReply.size() : 0));
}

void Forwarder::release_link(Request& request, DataLink& link, bool answered) {
  Origin& origin = *request.origin;
  if (std::erase(origin.blocked_links_, &link) != 0 && now_ > link.busy_since + kBlockedInPeace)
    request.progress.troubled_since = kNever;
  if (request.carrier == Carrier::kWatch && answered) {
    link.borrower = &origin;
    origin.watch_link_ = &link;
  }
  if (origin.watch_link_ == &link && request.carrier == Carrier::kWatch) return;
  // Whatever EXEC's answer, the node has ended the transaction and its watches.
  if (origin.watch_link_ == &link) origin.watch_link_ = nullptr;
  pool_.give_back(link, false, now_);
}

void Forwarder::take_final(Request& request, std::string_view reply) {
  Request::Progress& progress = request.progress;
  state_of(progress.shard).outages[request.kind == Kind::kWrite ? 1 : 0].since = kNever;
  if (progress.overtaken && request.kind != Kind::kWrite && !QUORATE_BROKEN("N7_overtaken")) {
    QUORATE_PROBE("a gateway drops the reply of a read that was overtaken");
    take_back(request);
    return advance(&request);
  }
  if (request.timeout.offset != 0 && is_null(reply) && now_ < request.timeout.at) {
    QUORATE_PROBE("a gateway sends a blocking command anew");
    unnumber(request);
    progress = {.ordered = progress.ordered, .earlier = progress.earlier, .later = progress.later};
    return advance(&request);
  }
  if (request.kind == Kind::kWrite) {
    request.origin->written_shards.add(map_, progress.shard);
    // The slot may have moved while the reply was on its way.
    if (request.slot != kNoSlot && map_.owner(request.slot) != progress.shard)
      request.origin->written_shards.add(map_, map_.owner(request.slot));
  }
  if (progress.failures > 0 && progress.troubled_since != kNever) {
    ++dialler_.stats.delayed;
    dialler_.stats.delay += now_ - progress.troubled_since;
  }
  Request* const later = progress.later;
  if (later != nullptr && !later->progress.in_doubt) later->progress.troubled_since = kNever;
  progress.cancelling&& reply.starts_with("-CANCELLED") ? settle_with_null(request) : settle(request, reply);
  advance(later);
}

void Forwarder::take_refusal(Request& request, std::string_view error) {
  Request::Progress& progress = request.progress;
  const std::string_view code = resp::error_code(error);
  if (code == "INDOUBT" && request.kind == Kind::kWrite && !QUORATE_BROKEN("N8_indoubt"))
    progress.in_doubt = true;
  const bool internal = code == "OUTOFORDER" || code == "FORGOTTEN";
  const bool passing = may_pass(error) || internal;
  // Clients would follow MOVED, and some repeat a whole pipeline after other codes.
  const bool fit_for_client = !passing || code == "TRYAGAIN" || code == "NOREPLICAS";
  request.trouble = fit_for_client ? std::string(error) : fmt::format("TRYAGAIN A node answered {}", error);
  take_back(request);
  if (request.carrier != Carrier::kBlocking)
    progress.troubled_since = std::min(progress.troubled_since, progress.sent_at);
  progress.failures += progress.failures < UINT8_MAX ? 1 : 0;

  bool hopeless = !passing && !progress.in_doubt;
  if (code == "FORGOTTEN") {
    QUORATE_PROBE("a gateway's stamp is behind a shard's horizon");
    const auto horizon = parse_decimal<sessions::Stamp>(error.substr(error.rfind(' ') + 1)).value_or(0);
    if (stamp() < horizon + kHorizonMargin) stamp_offset_ += horizon + kHorizonMargin - stamp();
    hopeless = progress.in_doubt && !QUORATE_BROKEN("N6_restamp");
    if (!hopeless) progress.stamp = stamp();
  }
  if (code == "MOVED" || code == "READONLY") directory_.refresh();

  Request* const later = progress.later;
  if (progress.earlier != nullptr) return advance(&request);
  // A node also refuses what lies right behind a refused write for its slot, whichever client sent it. So a
  // read must not come back in step with that write.
  const Duration step = request.kind == Kind::kWrite ? 500us : 375us;
  progress.retry_at = now_ + step * (1 << std::min<int>(progress.failures, 6));
  if (hopeless) give_up(request);
  if (hopeless || wait_or_give_up(request, !internal && !request.pinned_node)) advance(later);
}

// The request is no longer sent, so those behind it have lost their place.
void Forwarder::take_back(Request& request) {
  request.progress.state = State::kBehind;
  for (Request* later = request.progress.later; later != nullptr; later = later->progress.later) {
    if (later->progress.state != State::kSent || std::exchange(later->progress.overtaken, true)) break;
  }
}

void Forwarder::on_link_lost(DataLink& link, std::string_view why) {
  now_ = dialler_.host.now();
  next_retry_ = Instant::min();
  if (Origin* const origin = link.borrower) {
    std::erase(origin->blocked_links_, &link);
    if (origin->watch_link_ == &link) {
      origin->watch_link_ = nullptr;
      origin->watch_lost_ = true;
    }
  }
  if (link.in_flight.empty()) return;
  ++dialler_.stats.links_lost;
  const std::string trouble =
      fmt::format("TRYAGAIN The gateway lost its link to {}: {}", link.node().text(), why);
  for (Request* const request : link.in_flight) {
    Request::Progress& progress = request->progress;
    progress.link = nullptr;
    progress.in_doubt |= request->kind == Kind::kWrite && !QUORATE_BROKEN("N8_lost_link");
    progress.failures += progress.failures < UINT8_MAX ? 1 : 0;
    const bool was_at_peace =
        request->carrier == Carrier::kBlocking && now_ > link.busy_since + kBlockedInPeace;
    progress.troubled_since = was_at_peace ? now_ : std::min(progress.troubled_since, progress.sent_at);
    request->trouble = trouble;
    take_back(*request);
    if (progress.earlier != nullptr) continue;
    progress.state = State::kWaiting;
    // The first retry is at once. A node that keeps breaking links gets some rest.
    progress.retry_at = progress.failures > 1 ? now_ + 10ms : now_;
    waiting_.push_back(request);
  }
  link.in_flight.clear();
}

void Forwarder::settle_with_null(Request& request) {
  settle(request, request.origin->profile->protocol == resp::Protocol::kResp3 ? "_\r\n" : "*-1\r\n");
}

}  // namespace quorate::gateway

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

bool found_no_memory(std::string_view reply) {
  return reply.starts_with("-OOM ") || reply.starts_with("-EXECABORT Transaction discarded because of: OOM ");
}

bool may_pass(std::string_view error) {
  return resp::worth_retrying(error) || resp::error_code(error) == "INDOUBT";
}

}  // namespace

void Forwarder::on_reply(DataLink& link, std::string_view reply) {
  now_ = link.heard_at();
  Request& request = *link.in_flight.front();
  const bool tagged = request.kind != Kind::kRead;
  const bool dropped = link.preamble_replies < request.dropped_replies();
  // Replies are matched by their order alone, so one of the wrong shape puts all that follow in question.
  const bool is_place = dropped && request.keeps_place() && link.preamble_replies + 1 == request.hints();
  const bool after_messages = tagged && reply.starts_with(sessions::kFinalReplyAfterMessages);
  const bool wrapped = after_messages || reply.starts_with(sessions::kFinalReply);
  const bool fits = dropped  ? reply.starts_with(is_place ? ':' : '+')
                    : tagged ? wrapped
                             : !reply.starts_with('>');
  if (!fits && !reply.starts_with('-')) return link.fail_garbled();
  const bool queued = dropped && link.preamble_replies >= request.hints();
  link.queue_error = queued && !fits ? error_text(reply) : "";
  if (queued && !fits && resp::eval_denied(reply)) request.origin->eval_denied = true;
  if (dropped) {
    if (link.preamble_replies++ == 0) request.progress.understood = request.progress.expects && fits;
    if (is_place && fits) request.place = parse_decimal<std::int64_t>(error_text(reply)).value_or(0);
    if (is_place && request.origin->unblocked_) end_wait(link);
    return;
  }
  link.preamble_replies = 0;
  link.in_flight.pop_front();
  request.progress.link = nullptr;
  link.large_bytes -= request.progress.large_reply;
  if (request.progress.large_reply > 0) next_retry_ = Instant::min();
  if (link.shared && reply.starts_with("-LARGE ")) {
    link.served_at = now_;
    return put_off_large(request, error_text(reply));
  }
  if (!link.shared && reply.starts_with('-') && link.reason_of(reply) == resp::Reason::kReady)
    return take_offer(request, link);

  const bool final = tagged ? wrapped : !reply.starts_with('-') || !may_pass(reply);
  if (final && link.refused_at > link.served_at) link.held_up_at = link.refused_at;
  (final ? link.served_at : link.refused_at) = now_;
  if (!link.shared) release_link(request, link, final, reply.starts_with('-'));
  if (final)
    return take_final(request, reply.substr(tagged ? sessions::kFinalReply.size() : 0), after_messages);
  take_refusal(request, link, error_text(reply));
}

// For one that has no send which may yet run. It keeps its place at the node, and gets a new tag.
void Forwarder::start_afresh(Request& request) {
  Request::Progress& progress = request.progress;
  unnumber(request);
  progress = {.ordered = progress.ordered, .earlier = progress.earlier, .later = progress.later};
}

// The node holds an element for it, until the link brings another request or is closed.
void Forwarder::take_offer(Request& request, DataLink& link) {
  QUORATE_PROBE("a gateway is offered an element");
  link.served_at = now_;
  release_link(request, link, false, true);
  request.progress.troubled_since = kNever;
  request.progress.in_doubt ? take_back(request) : start_afresh(request);
  advance(&request);
  if (link.ready() && link.in_flight.empty()) end_wait(link);
}

void Forwarder::release_link(Request& request, DataLink& link, bool final, bool failed) {
  Origin& origin = *request.origin;
  if (std::erase(origin.blocked_links_, &link) != 0 && now_ > link.busy_since + kBlockedInPeace)
    request.progress.troubled_since = kNever;
  if (request.carrier == Carrier::kWatch && final && !failed) {
    link.borrower = &origin;
    origin.watch_link_ = &link;
  }
  if (origin.watch_link_ == &link && request.carrier == Carrier::kWatch) return;
  // A refused EXEC comes again on this link. Any other has ended the transaction and its watches.
  if (origin.watch_link_ == &link && !final && request.progress.understood) return;
  if (origin.watch_link_ == &link) origin.watch_link_ = nullptr;
  pool_.give_back(link, false, now_);
}

void Forwarder::take_final(Request& request, std::string_view reply, bool after_messages) {
  Request::Progress& progress = request.progress;
  state_of(progress.shard).outages[request.kind == Kind::kWrite && !progress.stored_read ? 1 : 0].since =
      kNever;
  if (request.polls && reply.starts_with(':') && reply != ":0\r\n")
    return poll_again(request, error_text(reply));
  if (progress.overtaken && request.kind != Kind::kWrite && !QUORATE_BROKEN("N7_overtaken")) {
    QUORATE_PROBE("a gateway drops the reply of a read that was overtaken");
    take_back(request);
    return advance(&request);
  }
  if (progress.fences > 0 && request.surely_writes() && !progress.cancelling &&
      progress.fences == fences_for(request).size()) {
    request.origin->fences_.erase(request.slot);
    request.origin->fences_.erase(sessions::Tag::for_shard(map_[progress.shard].id));
  }
  if (request.route == Request::kByKeys ? after_messages : request.route != Request::kNoRoute) {
    Origin::Published& published = request.origin->published[progress.shard];
    published.at = now_;
    published.routes |= request.route;
  }
  if (progress.large_reply == 0) ++request.origin->small_replies_;
  if (request.session) note_delivery(request, reply.size());
  if (request.timeout.offset != 0 && is_null(reply) && now_ < request.timeout.at) {
    QUORATE_PROBE("a gateway sends a blocking command anew");
    start_afresh(request);
    return advance(&request);
  }
  if (request.kind == Kind::kWrite && !progress.stored_read) {
    if (found_no_memory(reply)) request.origin->on_write_failed(request.ticket, false);
    WrittenShards& written = request.origin->written_shards;
    written.add(map_, progress.shard, progress.era, progress.epoch);
    // The slot may have moved while the reply was on its way.
    if (request.slot != kNoSlot && map_.owner(request.slot) != progress.shard)
      written.add(map_, map_.owner(request.slot), progress.era, progress.epoch);
  }
  if (progress.failures > 0 && progress.troubled_since != kNever) {
    ++dialler_.stats.delayed;
    dialler_.stats.delay += now_ - progress.troubled_since;
  }
  if (Origin& origin = *request.origin;
      request.ticket >= origin.answered_through_ && request.worth == Request::Worth::kFull) {
    origin.answered_through_ = request.ticket + 1;
    origin.answered_by_ = progress.shard;
  }
  Request* const later = progress.later;
  if (later != nullptr && !later->progress.in_doubt) later->progress.troubled_since = kNever;
  progress.cancelling&& reply.starts_with("-CANCELLED") ? settle_as_not_run(request) : settle(request, reply);
  advance(later);
}

void Forwarder::poll_again(Request& request, std::string_view number) {
  Request::Progress& progress = request.progress;
  request.origin->request_bytes_ -= request.size();
  request.arguments.resize(request.arguments.rfind('$'));
  request.arguments += fmt::format("${}\r\n{}\r\n", number.size(), number);
  request.origin->request_bytes_ += request.size();
  progress.ever_sent = false;
  progress.retry_at = now_ + 100us * (1 << std::min<int>(progress.failures, 8));
  progress.failures += progress.failures < UINT8_MAX ? 1 : 0;
  progress.state = State::kWaiting;
  waiting_.push_back(&request);
  next_retry_ = std::min(next_retry_, progress.retry_at);
}

void Forwarder::take_refusal(Request& request, const DataLink& link, std::string_view error) {
  Request::Progress& progress = request.progress;
  const std::string_view code = resp::error_code(error);
  if (code == "INDOUBT" && request.kind == Kind::kWrite && !QUORATE_BROKEN("N8_indoubt"))
    progress.in_doubt = true;
  const bool internal = code == "OUTOFORDER" || code == "FORGOTTEN" || code == "OTHERSLOTS";
  const bool passing = may_pass(error) || internal;
  // Clients would follow MOVED, and some repeat a whole pipeline after other codes.
  const bool fit_for_client = !passing || code == "TRYAGAIN" || code == "NOREPLICAS";
  request.trouble = fit_for_client ? std::string(error) : fmt::format("TRYAGAIN A node answered {}", error);
  take_back(request);
  // A node may hold a request before it refuses it. One that it ran was in no trouble until now.
  if (request.carrier != Carrier::kBlocking)
    date_trouble(request, link, code == "INDOUBT" ? now_ : std::max(progress.sent_at, link.served_at));
  progress.failures += progress.failures < UINT8_MAX ? 1 : 0;

  bool hopeless = !passing && !progress.in_doubt;
  if (!passing && progress.in_doubt && !progress.cancelling) progress.last_word = error;
  if (code == "FORGOTTEN") {
    QUORATE_PROBE("a gateway's stamp is behind a shard's horizon");
    const auto horizon = parse_decimal<sessions::Stamp>(error.substr(error.rfind(' ') + 1)).value_or(0);
    if (stamp() < horizon + kHorizonMargin) stamp_offset_ += horizon + kHorizonMargin - stamp();
    hopeless = progress.in_doubt && !QUORATE_BROKEN("N6_restamp");
    if (!hopeless) progress.stamp = stamp();
  }
  if (code == "MOVED" || code == "READONLY" || code == "OTHERSLOTS") directory_.refresh();

  Request* const later = progress.later;
  if (progress.earlier != nullptr) return advance(&request);
  // A node also refuses the writes that lie right behind a refused one for its slot, whichever client sent
  // them. So one that may only read must not come back in step with that write.
  const Duration step = request.surely_writes() ? 500us : 375us;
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
    const bool refused = request == link.in_flight.front() && !link.queue_error.empty();
    progress.in_doubt |= request->kind == Kind::kWrite && !refused && !QUORATE_BROKEN("N8_lost_link");
    if (link.broken && request->carrier != Carrier::kBlocking)
      progress.broken_by = std::make_unique<Address>(link.node());
    progress.failures += progress.failures < UINT8_MAX ? 1 : 0;
    const bool was_at_peace =
        request->carrier == Carrier::kBlocking && now_ > link.busy_since + kBlockedInPeace;
    if (was_at_peace) progress.troubled_since = now_;
    date_trouble(*request, link,
                 link.stalled && !was_at_peace ? std::max(progress.sent_at, link.served_at) : now_);
    request->trouble = trouble;
    // It has no tag, so this send may still run after any later one.
    if (request->pinned_node)
      progress.last_word = "INDOUBT The command may or may not have run." + trouble.substr(trouble.find(' '));
    take_back(*request);
    if (progress.earlier != nullptr) continue;
    progress.state = State::kWaiting;
    // The first retry is at once. A node that keeps breaking links gets some rest.
    progress.retry_at = progress.failures > 1 ? now_ + 10ms : now_;
    waiting_.push_back(request);
  }
  blame_first(link);
  link.in_flight.clear();
}

// The request whose reply was due is not sent again if it would only cost its neighbours another link.
void Forwarder::blame_first(DataLink& link) {
  Request& request = *link.in_flight.front();
  if (!link.queue_error.empty()) {
    request.progress.last_word = "EXECABORT Transaction discarded because of: " + link.queue_error;
  } else if (link.garbled() && ++request.progress.garbled > 1) {
    request.progress.hopeless = true;
    request.trouble = "ERR The node's reply is malformed";
  }
}

// A node has died if it closed the link, and its shard has then gone on without it.
void Forwarder::count_death(Request& request) const {
  Request::Progress& progress = request.progress;
  if (!progress.broken_by || request.pinned_node) return;
  const Shard& shard = map_[progress.shard];
  if (shard.primary == *progress.broken_by || std::ranges::count(shard.replicas, *progress.broken_by) != 0)
    return;
  progress.broken_by.reset();
  ++progress.deaths;
}

// The gateway cannot tell which of the requests that a node had in hand has ended it, if any has.
bool Forwarder::ends_nodes(const Request& request) {
  return request.progress.deaths >= (request.runs_others ? 2 : 3);
}

void Forwarder::settle_as_not_run(Request& request) {
  if (!request.progress.last_word.empty()) {
    request.trouble = request.progress.last_word;
    request.progress.in_doubt = false;
    return give_up(request);
  }
  if (ends_nodes(request)) {
    ++dialler_.stats.refused;
    return settle(request, fmt::format("-ERR The command did not run. It is not sent again, since {} "
                                       "primaries failed while they had it\r\n",
                                       request.progress.deaths));
  }
  const bool unblocked = request.carrier == Carrier::kBlocking && request.origin->unblocked_;
  request.origin->wait_ended_ |= unblocked && request.keeps_place();
  if (request.pinned_shard != kNoShard && !unblocked) return settle(request, kShardLostSlots);
  settle(request, request.origin->profile->protocol == resp::Protocol::kResp3 ? "_\r\n" : "*-1\r\n");
}

}  // namespace quorate::gateway

// How long the forwarder waits for a shard or a link, and what it answers when it gives up.
#include <algorithm>

#include "base/testing.h"
#include "gateway/forwarding/forwarder.h"

namespace quorate::gateway {
namespace {

using Carrier = Request::Carrier;
using State = Request::State;

constexpr Duration kRetryEvery = 20ms;
// Messages wait this long for a new primary's subscribers, whose gateways heard of it at the same moment.
constexpr Duration kTimeToResubscribe = 15ms;
// While a shard is past hope, a request is sent to it this often, and the others are refused unsent.
constexpr Duration kProbeEvery = 100ms;
constexpr Duration kTroubleAtHome = 1s;
constexpr int kTriesAtRetiredShard = 8;
constexpr Duration kTendEvery = 100ms;
constexpr Duration kPatienceAfterEndOfInput = 250ms;
// After that, a healthy node still has this long to greet a link, or to answer what need not block.
constexpr Duration kLastChance = 1s;
// A link that owes a reply and is silent makes the gateway fetch the map. It is closed after the hold time,
// or much sooner if the shard is said not to be serving.
constexpr Duration kSuspiciousSilence = 200ms;
constexpr Duration kSilenceOfSickShard = 1s;
// While a busy node is this far behind a shared link, new requests stay in the gateway.
constexpr Duration kLongestQueue = 1s;
constexpr Duration kLongestHastyWait = 200ms;

// To give up on a poll can cost subscribers their connections.
Duration hasty_wait(const Request& request) { return request.polls ? kLongestQueue : kLongestHastyWait; }

bool is_served(const DataLink& link, Instant now) { return now < link.served_at + kSilenceOfSickShard; }

// A restore withholds some slots, and a lone copy some keys. That says nothing about the shard's others.
bool is_partial(std::string_view error) {
  return error.starts_with("TRYAGAIN A restore has not ended") ||
         error.starts_with("TRYAGAIN The reply may show a write");
}

}  // namespace

Instant Forwarder::turn(Instant now) {
  now_ = now;
  if (std::exchange(followed_version_, map_.version()) != map_.version()) follow_map();
  if (now >= next_tending_) {
    next_tending_ = now + kTendEvery;
    find_silent_links();
    send_receipts();
    cancel_fences();
    pool_.tend(now);
    paths_.tend(now);
  }
  paths_.replace_stalled_links();
  if (now >= next_retry_) retry_waiting();
  return std::min(next_retry_, next_tending_);
}

// It never waits for a primary that has been replaced, which may be frozen or gone.
void Forwarder::follow_map() {
  for (DataLink* const link : pool_.busy_links()) {
    if (link->node() != map_[link->shard].primary && !link->in_flight.front()->pinned_node)
      pool_.drop(*link, "it is no longer the primary");
  }
  for (const ShardIndex shard : map_.active()) {
    ShardState& state = state_of(shard);
    const Shard& latest = map_[shard];
    state.down_since = latest.state == Shard::State::kDown ? std::min(state.down_since, now_) : kNever;
    if (latest.state == Shard::State::kServing) state.holds_up_since = kNever;
    if (std::exchange(state.loading, latest.loading) && !latest.loading) state.loaded_at = now_;
    if (std::exchange(state.epoch, latest.epoch) == latest.epoch) continue;
    state.outages = {};
    if (state.primary.port != 0) dialler_.feel_links_to(latest.primary);
    const bool moved = state.primary != latest.primary || state.slots != latest.slots;
    if (moved && state.primary.port != 0) state.publish_from = now_ + kTimeToResubscribe;
    state.primary = latest.primary;
    state.slots = latest.slots;
  }
  for (Request* const request : waiting_) request->progress.retry_at = now_;
  next_retry_ = now_;
}

void Forwarder::find_silent_links() {
  for (DataLink* const link : pool_.busy_links()) {
    const Request& first = *link->in_flight.front();
    if (now_ > first.progress.sent_at + kLongestHastyWait) answer_hasty_requests(*link);
    const bool blocking = first.carrier == Carrier::kBlocking && !link->shared;
    // A node that takes a long request's bytes, or says that it is working through its clients, is not
    // silent.
    const std::size_t unsent = link->unsent_bytes();
    const bool uploading = unsent < std::exchange(link->unsent_seen, unsent) && !link->shared;
    if (uploading || dialler_.is_busy(link->node())) link->served_at = now_;
    const Duration silence = now_ - std::max({link->busy_since, link->heard_at(), link->served_at});
    if (blocking && first.origin->unblocked_ && silence > kLastChance) {
      end_wait(*link);
      continue;
    }
    const Duration allowed = options_.hold_time + (blocking ? options_.longest_block : 0s);
    const bool endless = blocking && first.timeout.offset == 0;
    const bool sick = map_[link->shard].state != Shard::State::kServing;
    if ((sick ? silence > kSilenceOfSickShard : silence > allowed && !endless) ||
        (!blocking && overdue(*link))) {
      link->stalled = true;
      pool_.drop(*link, "it does not answer");
    } else if (silence > kSuspiciousSilence && !blocking) {
      directory_.refresh();
    }
  }
}

void Forwarder::answer_hasty_requests(DataLink& link) {
  for (Request* const request : link.in_flight) {
    if (request->worth != Request::Worth::kHasty || request->origin == &nobody_ ||
        now_ <= link.in_flight.front()->progress.sent_at + hasty_wait(*request))
      continue;
    Origin& origin = *std::exchange(request->origin, &nobody_);
    --origin.requests_;
    ++nobody_.requests_;
    origin.request_bytes_ -= request->size();
    nobody_.request_bytes_ += request->size();
    origin.on_answer(request->ticket, request->part, "-TRYAGAIN The shard is slow\r\n");
  }
}

void Forwarder::retry_waiting() {
  next_retry_ = kNever;
  for (Request* const request : std::exchange(waiting_, {})) {
    if (now_ < request->progress.retry_at) {
      waiting_.push_back(request);
      next_retry_ = std::min(next_retry_, request->progress.retry_at);
    } else {
      request->progress.state = State::kBehind;
      advance(request);
    }
  }
}

// Time that it has spent in the queue of a node which went on answering is no trouble, and ends any before
// it.
void Forwarder::date_trouble(Request& request, const DataLink& link, Instant began) {
  Request::Progress& progress = request.progress;
  const bool queued =
      link.served_at > progress.sent_at + kLongestQueue && link.held_up_at <= progress.sent_at;
  progress.troubled_since = queued ? began : std::min(progress.troubled_since, began);
}

// Returns true if it gave up. `shard_failed` says that the shard has just refused it or cannot be reached.
bool Forwarder::wait_or_give_up(Request& request, bool shard_failed) {
  Request::Progress& progress = request.progress;
  progress.troubled_since = std::min(progress.troubled_since, now_);
  if (!worth_waiting(request, shard_failed)) return give_up(request), true;
  progress.state = State::kWaiting;
  waiting_.push_back(&request);
  next_retry_ = std::min(next_retry_, progress.retry_at > now_ ? progress.retry_at : now_ + kRetryEvery);
  return false;
}

// For trouble that began at `since`. The shorter wait for a shard that is down starts with that news, and one
// that is loading is waited for as long as a write in doubt, unless the wait holds up other shards' replies.
Instant Forwarder::end_of_patience(ShardIndex shard, Instant since, bool holds_up_others) {
  if (shard == kNoShard) return since + options_.hold_time;
  const ShardState& state = state_of(shard);
  const bool down = state.down_since != kNever;
  if (holds_up_others)
    return std::min(since + options_.hold_time, down ? end_of_holding_up(shard, since) : kNever);
  const Instant end = end_of_hold(shard, since);
  return down && !map_[shard].loading
             ? std::min(end, std::max({since, state.down_since, state.loaded_at}) + options_.down_time)
             : end;
}

Instant Forwarder::end_of_hold(ShardIndex shard, Instant since) {
  const Instant latest = since + std::max(options_.hold_time, options_.doubt_time);
  return map_[shard].loading
             ? latest
             : std::min(latest, std::max(since, state_of(shard).loaded_at) + options_.hold_time);
}

// A write is worth a longer wait for its true reply, but not at the cost of the healthy shards.
Instant Forwarder::end_of_doubt(const Request& request) {
  const Request::Progress& progress = request.progress;
  const bool costly = map_[progress.shard].state == Shard::State::kDown && holds_up_others(request);
  return std::min(progress.troubled_since + options_.doubt_time,
                  costly ? end_of_holding_up(progress.shard, progress.troubled_since) : kNever);
}

// After a restart of the whole cluster, the time for which no shard served has held up no one.
Instant Forwarder::end_of_holding_up(ShardIndex shard, Instant since) {
  Instant& began = state_of(shard).holds_up_since;
  if (map_[shard].loading) began = std::min(began, now_);
  return (began == kNever ? since : std::max(since, began)) + options_.down_time;
}

bool Forwarder::holds_up_others(const Request& request) const {
  const Origin& origin = *request.origin;
  const ShardIndex shard = request.progress.shard;
  if (origin.answered_through_ > request.ticket + 1 && origin.answered_by_ != shard) return true;
  if (!origin.held_back) return false;
  const ShardIndex next = *origin.held_back == kNoSlot ? map_.home() : map_.owner(*origin.held_back);
  return next != kNoShard && next != shard && map_[next].state == Shard::State::kServing;
}

// Commands that any shard can run must not share the fate of one.
void Forwarder::leave_failing_home(std::size_t kind) {
  for (const ShardIndex shard : map_.active()) {
    const Outage& outage = state_of(shard).outages[kind];
    const bool failing = outage.since != kNever && now_ < outage.seen_at + options_.hold_time;
    if (!failing && directory_.move_home(shard)) return;
  }
}

// Before a send. A node may hold each request for a while before it refuses it, so a pipeline must not have
// each of its requests try in turn.
bool Forwarder::past_hope(Request& request, ShardIndex shard) {
  const Request::Progress& progress = request.progress;
  if (progress.in_doubt) {
    const bool retired = request.slot == kNoSlot && !std::ranges::binary_search(map_.active(), shard) &&
                         progress.failures > kTriesAtRetiredShard;
    return retired || (progress.troubled_since != kNever && now_ >= end_of_doubt(request));
  }
  const Outage& outage = state_of(shard).outages[request.surely_writes() ? 1 : 0];
  if (outage.since != kNever && now_ < outage.seen_at + kProbeEvery && !is_partial(outage.error) &&
      outage.seen_at >= end_of_patience(shard, outage.since)) {
    request.trouble = outage.error;
    request.progress.shard = shard;
    return true;
  }
  return progress.troubled_since != kNever && now_ >= end_of_hold(shard, progress.troubled_since);
}

// Refusals may trickle in while a request far back in the queue waits past every limit. A node that is only
// busy keeps its link, whose loss would put every write on it in doubt.
bool Forwarder::overdue(const DataLink& link) const {
  if (is_served(link, now_)) return false;
  const Instant oldest = link.in_flight.front()->progress.sent_at;
  return (link.shared && link.refused_at >= oldest && now_ > oldest + options_.hold_time) ||
         std::ranges::any_of(link.in_flight, [&](const Request* request) {
           const Request::Progress& progress = request->progress;
           return now_ - std::max(options_.doubt_time, options_.hold_time) > progress.troubled_since &&
                  now_ > progress.sent_at + kSuspiciousSilence;
         });
}

// What has been sent cannot be taken back. Clients that time out and connect again would otherwise lengthen
// the node's queue without end, with requests that nobody waits for.
bool Forwarder::must_queue(const Request& request, const DataLink& link) const {
  if (link.in_flight.empty()) return false;
  const Duration behind = now_ - link.in_flight.front()->progress.sent_at;
  if (request.worth == Request::Worth::kHasty) return behind > hasty_wait(request);
  return behind > kLongestQueue && is_served(link, now_) && !request.progress.ever_sent;
}

// Returns true if it gave up. This wait counts towards no limit, since the shard is in no trouble.
bool Forwarder::queue(Request& request) {
  request.progress.troubled_since = kNever;
  if (now_ >= request.origin->patient_until_ || request.worth == Request::Worth::kHasty) {
    request.trouble = "TRYAGAIN The shard is overloaded";
    return give_up(request), true;
  }
  request.progress.state = State::kWaiting;
  waiting_.push_back(&request);
  next_retry_ = std::min(next_retry_, now_ + kRetryEvery);
  return false;
}

bool Forwarder::worth_waiting(const Request& request, bool shard_failed) {
  const Request::Progress& progress = request.progress;
  Instant since = progress.troubled_since;
  if (request.worth == Request::Worth::kHasty) return !shard_failed && now_ < since + hasty_wait(request);
  if (shard_failed) {
    // Once one request has waited in vain, the next ones do not wait at all.
    const std::size_t kind = request.kind == Request::Kind::kWrite && !progress.stored_read ? 1 : 0;
    Outage& outage = state_of(progress.shard).outages[kind];
    if (is_partial(outage.error) != is_partial(request.trouble)) outage.since = kNever;
    // One that has outlasted a request is remembered while that client waits as long for something else.
    const bool proven =
        outage.since != kNever && outage.seen_at >= end_of_patience(progress.shard, outage.since);
    const Duration memory = proven ? 2 * (options_.hold_time + options_.doubt_time) : options_.hold_time;
    if (outage.since == kNever || now_ > outage.seen_at + memory) outage.since = now_;
    outage.seen_at = now_;
    outage.error = request.trouble;
    if (progress.shard == map_.home() && now_ > outage.since + kTroubleAtHome) leave_failing_home(kind);
    if (shard_for(request) == progress.shard) since = std::min(since, outage.since);
  }
  // The first dial of a link is no wait for the shard.
  const bool dialling = !shard_failed && !request.origin->gone_ && now_ < since + kLastChance;
  if (now_ >= request.origin->patient_until_ && !dialling) return false;
  return progress.in_doubt ? now_ < end_of_doubt(request)
                           : now_ < end_of_patience(progress.shard, since, holds_up_others(request));
}

void Forwarder::give_up(Request& request) {
  const Request::Progress& progress = request.progress;
  if (progress.later != nullptr) {
    Instant& since = progress.later->progress.troubled_since;
    const bool may_pass = request.trouble.starts_with("NOREPLICAS") && !progress.later->surely_writes();
    if (!progress.later->progress.in_doubt)
      since = may_pass ? kNever : std::min(since, progress.troubled_since);
  }
  std::string error =
      request.trouble.empty() ? "TRYAGAIN The gateway could get no link to the shard" : request.trouble;
  if (progress.shard != kNoShard && error.starts_with("TRYAGAIN") &&
      map_[progress.shard].state == Shard::State::kDown)
    error = "TRYAGAIN " + map_[progress.shard].why;
  if (progress.in_doubt && !request.origin->is_internal) {
    QUORATE_PROBE("a gateway answers INDOUBT");
    request.origin->doubted = true;
    const sessions::Tag tag{request.session->id(), progress.sequence, progress.floor, 0,
                            progress.stamp,        target_of(request)};
    request.origin->fences_.emplace(tag.slot, tag.encoded());
    error = "INDOUBT The command may or may not have run. " + error.substr(error.find(' ') + 1);
  }
  if (request.kind == Request::Kind::kWrite && !progress.stored_read &&
      (request.runs_others || !request.publishes))
    request.origin->on_write_failed(request.ticket, progress.in_doubt);
  Stats& stats = dialler_.stats;
  if (!request.origin->is_internal && request.worth == Request::Worth::kFull)
    ++(now_ >= request.origin->patient_until_ ? stats.abandoned
       : progress.in_doubt                    ? stats.in_doubt
                                              : stats.refused);
  resp::Buffer reply;
  resp::Writer(reply).error(error);
  settle(request, reply.view());
}

void Forwarder::hurry(Origin& origin) {
  origin.patient_until_ = dialler_.host.now() + kPatienceAfterEndOfInput;
}

// A node that has yet to read a pop may have an element for it, as it would for a client of its own. A WAIT
// takes nothing, so it has a moment to be answered.
void Forwarder::unblock(Origin& origin) {
  origin.unblocked_ = true;
  for (DataLink* const link : std::vector(origin.blocked_links_)) {
    if (origin.gone_ || (link->in_flight.front()->keeps_place() &&
                         link->preamble_replies >= link->in_flight.front()->hints()))
      end_wait(*link);
  }
}

void Forwarder::end_wait(DataLink& link) { pool_.drop(link, "the wait was ended"); }

void Forwarder::abandon(Origin& origin) {
  origin.gone_ = true;
  origin.patient_until_ = Instant::min();
  for (auto [each, end] = formers_.equal_range(origin.id); each != end; ++each) each->second.gone_ = true;
  // Closing the link takes the waiter off the node, which would otherwise hand it the next element.
  unblock(origin);
}

}  // namespace quorate::gateway

#include "gateway/forwarding/sender.h"

#include <fmt/core.h>

#include "base/testing.h"
#include "gateway/forwarding/encoding.h"
#include "gateway/forwarding/slow_requests.h"
#include "gateway/forwarding/timing.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

constexpr Duration kLinksKeepComing = 1s;
constexpr int kTriesAtRetiredShard = 8;

// The gateway cannot tell which of the requests that a node had in hand has ended it, if any has.
bool ends_nodes(const Request& request) {
  return request.trouble.deaths >= (request.command().runs_others ? 2 : 3);
}

// What has been sent cannot be taken back. Clients that time out and connect again would otherwise lengthen
// the node's queue without end, with requests that nobody waits for.
bool is_backlogged(const DataLink& link, const Request& request, Instant now) {
  if (link.in_flight.empty()) return false;
  const Duration behind = now - link.in_flight.front()->last_send.at;
  if (request.command().hasty) return behind > request.command().hasty_wait;
  return behind > kLongestQueue && link.is_served(now) && !request.last_send.happened;
}

// Only its chain orders it (N7), so as the first of that it may take any link.
bool is_plain_read(const Request& request) {
  const Command& command = request.command();
  return !request.goes_as_write() && command.slot != kNoSlot && command.is_ordered() && !command.hasty &&
         !command.publishes && command.route == Command::kNoRoute;
}

// The next request of a chain has waited for the same trouble, unless it may pass where this one could not.
void pass_on_trouble(const Request& refused) {
  Request* const next = refused.later;
  if (next == nullptr || next->in_doubt()) return;
  const bool may_pass = refused.error.reason == resp::Reason::kNoReplicas && !next->surely_writes();
  next->trouble.since = may_pass ? kNever : std::min(next->trouble.since, refused.trouble.since);
}

resp::Refusal withdrawal_of(const Request& request) {
  return {resp::Reason::kError,
          {fmt::format(
              "The command did not run. It is not sent again, since {} primaries failed while they had it",
              request.trouble.deaths)}};
}

// The reason to refuse the requests behind a refused one, if they might otherwise overtake its retry (N7).
std::optional<resp::Reason> reason_for_later(const Request& refused, resp::Reason reason) {
  if (resp::worth_retrying(reason)) return reason;
  if (resp::is_kind_of(reason, resp::Reason::kStandbyWrite)) return resp::Reason::kStandbyWrite;
  if (ends_nodes(refused)) return resp::Reason::kTryAgain;
  return std::nullopt;
}

}  // namespace

// The steps of an ordinary send are inlined, which saves 3% of a request's instructions.

void Sender::advance(Request* request, Instant now) {
  while (request != nullptr && request->is_behind()) {
    Request* const later = request->later;
    if (!try_send(*request, now)) return;
    request = later;
  }
}

bool Sender::try_send(Request& request, Instant now) {
  const ShardIndex shard = shard_for(request);
  if (request.trouble.broken_by) count_death(request);
  if (request.earlier != nullptr) return try_to_follow(request, shard, now);
  if (request.error.reason == resp::Reason::kOverloaded) [[unlikely]]
    pass_on_shedding(request, shard, now);
  if (request.origin->ending.forbids(request.command()) || request.trouble.hopeless ||
      request.command().has_expired(now))
    return meet(Obstacle::kFinal, request, now);
  if (must_not_run(request)) {
    if (!request.in_doubt() || QUORATE_BROKEN("N8_cancel")) return settle_as_not_run(request, now), true;
    QUORATE_PROBE("a gateway cancels a request that may have run");
    request.trouble.doubt = Doubt::kCancelling;
  }
  return try_first(request, shard, now);
}

[[gnu::always_inline]] inline ShardIndex Sender::shard_for(const Request& request) const {
  const Command& command = request.command();
  if (command.slot != kNoSlot) return map_.owner(command.slot);
  if (command.pinned_shard != kNoShard)
    return command.follows_hub ? map_.owner(messaging::kHubSlot) : command.pinned_shard;
  // Only the shard that may have run it can say so.
  return request.in_doubt() ? request.last_send.shard : map_.home();
}

// The client gets a node's refusal only if its whole chain can be refused. A ONCE may be a repeat, and a
// command with several parts may have run elsewhere.
void Sender::pass_on_shedding(Request& first, ShardIndex shard, Instant now) const {
  if (first.trouble.hopeless) return;
  first.error = {};
  std::size_t count = 0;
  for (const Request* each = &first; each != nullptr; each = each->later, ++count) {
    const Command& command = each->command();
    if ((each->in_doubt() && !QUORATE_BROKEN("shed_in_doubt")) || !each->is_behind() || command.has_once ||
        (command.part != 0 && !command.runs_others))
      return;
  }
  if (shard != first.last_send.shard || map_[shard].state != Shard::State::kServing ||
      !first.origin->consents_to_shedding(shard, count, now))
    return;
  QUORATE_PROBE("a gateway passes a node's shedding on");
  for (Request* each = &first; each != nullptr; each = QUORATE_BROKEN("shed_chain") ? nullptr : each->later) {
    each->trouble.hopeless = true;
    each->error = resp::Reason::kOverloaded;
  }
}

// A node has died if it closed the link or was replaced, and its shard has then gone on without it.
void Sender::count_death(Request& request) const {
  std::unique_ptr<Address>& node = request.trouble.broken_by;
  if (request.command().pinned_node) return;
  const Shard& shard = map_[request.last_send.shard];
  if (shard.primary == *node || std::ranges::count(shard.replicas, *node) != 0) return;
  node.reset();
  ++request.trouble.deaths;
}

// It first brings up to date whether the client's wait has ended.
[[gnu::always_inline]] inline bool Sender::must_not_run(Request& request) const {
  const Command& command = request.command();
  Origin& origin = *request.origin;
  if (command.blocks()) {
    // A gateway that was stalled may read a command, or a node's answer, before it reads of its client's end
    // (N11).
    if (request.writes() && (origin.ending.unblocked || !QUORATE_BROKEN("N11_poll")) &&
        !origin.awaits_element())
      origin.ending.wait_ended = true;
    if (origin.ending.wait_ended) return true;
  }
  return (command.pinned_shard != kNoShard && lost_its_slots(command)) || ends_nodes(request) ||
         request.trouble.last_word;
}

bool Sender::lost_its_slots(const Command& command) const {
  const ShardIndex shard = command.pinned_shard;
  if (command.pinned_node) return false;
  if (command.recovery && command.recovery != map_[shard].recovery) return true;
  return map_.retired(shard) || !(command.slots - map_.slots_of(shard)).empty();
}

[[gnu::always_inline]] inline bool Sender::try_first(Request& request, ShardIndex shard, Instant now) {
  if (shard == kNoShard) {
    request.error =
        map_.known() ? resp::Reason::kNoShard : try_again("The gateway has no map of the cluster yet");
    parts_.directory.refresh();
    return meet(Obstacle::kNotReady, request, now);
  }
  // In the common case decide() says Send, whatever else holds.
  const bool untroubled = request.trouble.since == kNever && !request.in_doubt() &&
                          !parts_.health.has_outage(shard, request.surely_writes());
  if (!untroubled && is_past_hope(request, shard, now)) return true;
  if (request.command().publishes) {
    const Instant from = parts_.health.publish_from(shard, now);
    if (now < from) return meet(Obstacle::kNotReady, request, now, from);
  }
  Origin& origin = *request.origin;
  if (request.goes_as_write() && !origin.order.formers.empty()) {
    if (const Former* const former = parts_.formers.awaited_by(origin, request.command().slot, shard)) {
      request.error = try_again("A write of this connection's earlier user is still in doubt");
      request.last_send.shard = shard;
      origin.denied |= former->denied;
      return meet(origin.denied ? Obstacle::kFinal : Obstacle::kNotReady, request, now);
    }
  }
  return try_link(request, shard, now);
}

[[gnu::always_inline]] inline bool Sender::try_link(Request& request, ShardIndex shard, Instant now) {
  const Command& command = request.command();
  Origin& origin = *request.origin;
  NodeLinks& links = command.pinned_node ? parts_.pool.want(*origin.profile, *command.pinned_node, now)
                                         : parts_.pool.primary_of(*origin.profile, shard);
  if (DataLink* const link = link_for(request, links, now)) {
    if (is_backlogged(*link, request, now)) return meet(Obstacle::kBacklog, request, now);
    if (request.large_reply.bytes > 0) {
      if (const auto wait = origin.pace.wait_for_room(request, *link, now, parts_.next_tending))
        return parts_.room.add(request, *wait), false;
    }
    return send(request, shard, *link, now), true;
  }
  request.last_send.shard = shard;
  const Dialler& dialler = parts_.dialler;
  if ((dialler.is_busy(links.node) && !links.denied && !request.in_doubt()) ||
      (dialler.is_crowded(links.node) && now < links.greeted_at + kLinksKeepComing))
    return meet(Obstacle::kBacklog, request, now);
  if (!links.backoff.failing()) return meet(Obstacle::kNotReady, request, now);
  request.error = links.failure;
  // A blocked command is in doubt whenever its link ends, and its client would take the silence for the wait.
  if (links.denied && (!request.in_doubt() || command.blocks())) {
    origin.denied |= !command.pinned_node && !command.hasty;
    return meet(Obstacle::kFinal, request, now);
  }
  parts_.directory.refresh();
  return meet(links.denied || command.pinned_node ? Obstacle::kNotReady : Obstacle::kShardFailed, request,
              now);
}

// A request may leave before the one ahead of it is answered only if it travels right behind it. A read's
// reply is then dropped if that one must go again, and the node runs a write only if that one has run.
bool Sender::try_to_follow(Request& request, ShardIndex shard, Instant now) {
  const Request& earlier = *request.earlier;
  const Sent* const ahead = earlier.sent();
  const Origin& origin = *request.origin;
  if (ahead == nullptr || ahead->overtaken || !ahead->link->shared || earlier.last_send.shard != shard ||
      request.command().carrier != Command::Carrier::kShared || origin.ending.forbids(request.command()) ||
      request.trouble.hopeless || request.trouble.last_word || request.large_reply.bytes > 0 ||
      ends_nodes(request) || ends_nodes(earlier) || is_backlogged(*ahead->link, request, now) ||
      origin.pace.is_too_far_ahead(request, options_.requests_per_client)) {
    return false;
  }
  if (request.command().publishes && now < parts_.health.publish_from(shard, now)) return false;
  if (request.goes_as_write()) {
    if (!earlier.goes_as_write() && !QUORATE_BROKEN("N7_write_waits")) return false;
    const auto& session =
        request.session ? request.session : parts_.tags.shared_session(*origin.profile, shard);
    if (earlier.goes_as_write() && earlier.session != session) return false;
  }
  send(request, shard, *ahead->link, now);
  return true;
}

[[gnu::always_inline]] inline DataLink* Sender::link_for(Request& request, NodeLinks& links, Instant now) {
  using enum Command::Carrier;
  const Origin& origin = *request.origin;
  const Command::Carrier carrier = request.command().carrier;
  if (carrier == kShared || request.is_cancelling())
    return parts_.pool.quickest_link(*origin.profile, links, is_plain_read(request), now);
  return parts_.pool.borrow(*origin.profile, links, request.dialled, now);
}

void Sender::send(Request& request, ShardIndex shard, DataLink& link, Instant now) {
  const Command& command = request.command();
  Origin& origin = *request.origin;
  if (QUORATE_BROKEN("N5_same_tag")) Tags::settle(request);
  if (request.goes_as_write() && !request.session) parts_.tags.number(request, shard, now);
  if (request.last_send.happened) ++parts_.dialler.stats.resends;
  // A blocked client that follows its slot from one owner to the next is in no trouble.
  if (command.keeps_place() && request.last_send.epoch != map_[shard].epoch &&
      map_[shard].state == Shard::State::kServing)
    request.trouble.since = kNever;
  request.trouble.broken_by.reset();
  request.last_send = {
      true, shard,          request.session ? request.session->floor() : 0, map_.era(), map_[shard].epoch,
      now,  map_.replaced()};
  const bool cancels = request.session && !origin.order.cancels.empty() && !QUORATE_BROKEN("N7_fence");
  const std::size_t named = cancels ? origin.order.cancels.due_before(command.slot, shard, map_).size() : 0;
  request.attempt = Sent{&link, static_cast<std::uint32_t>(named), named > 0 || has_expectation(request),
                         static_cast<std::uint32_t>(link.in_flight.size())};
  request.sent()->is_last_look = origin.ending.unblocked && command.has_last_look();
  if (command.route != Command::kNoRoute) {
    const std::uint64_t publisher = (std::hash<std::string>()(parts_.dialler.gateway_id) + 2 * origin.id) | 1;
    origin.order.take_turn(command.ticket, link.number(), publisher);
    origin.order.keep_trail(map_.recoveries());
  }
  if (command.blocks() && !link.shared) {
    link.borrower = &origin;
    origin.blocked_links.push_back(&link);
  }
  link.shard = shard;
  if (link.in_flight.empty()) link.busy_since = now;
  link.in_flight.push_back(&request);
  link.large_bytes += request.large_reply.bytes;
  if ((link.request_bytes += command.size()) > Loads::kManyBytes && link.shared) [[unlikely]]
    parts_.loads.limit(link, now);
  link.note_sender(request);
  encode(request, map_, now, options_.longest_block, link.output());
  link.flush();
}

Situation Sender::situation_of(const Request& request, Obstacle obstacle) const {
  const Command& command = request.command();
  const Origin& origin = *request.origin;
  return {.obstacle = obstacle,
          .troubled_since = request.trouble.since,
          .patient_until = origin.ending.patient_until,
          .hasty_wait = command.hasty ? std::optional(command.hasty_wait) : std::nullopt,
          .in_doubt = request.in_doubt(),
          .shard_is_gone = request.trouble.failures > kTriesAtRetiredShard && command.slot == kNoSlot &&
                           !std::ranges::binary_search(map_.active(), shard_for(request)),
          .holds_up_others = origin.is_held_up_by(command.ticket, request.last_send.shard, map_),
          .client_is_gone = origin.ending.gone};
}

// Returns true if it has given the request up. The wait of one in doubt goes by the shard that may have run
// it.
bool Sender::is_past_hope(Request& request, ShardIndex shard, Instant now) {
  const bool writes = request.surely_writes();
  const ShardHealth health = parts_.health.of(request.in_doubt() ? request.last_send.shard : shard, writes);
  const Decision decision = decide(situation_of(request, Obstacle::kNone), health, options_, now);
  if (const Refuse* const refuse = std::get_if<Refuse>(&decision.action);
      refuse && *refuse == Refuse::kWithShardsError) {
    request.error = parts_.health.error_of(shard, writes);
    request.last_send.shard = shard;
  }
  return carry_out(decision, request, now);
}

bool Sender::meet(Obstacle obstacle, Request& request, Instant now, Instant retry_at) {
  Instant& since = request.trouble.since;
  if (obstacle == Obstacle::kShardFailed && request.command().follows_hub) obstacle = Obstacle::kNotReady;
  if (obstacle != Obstacle::kFinal) since = obstacle == Obstacle::kBacklog ? kNever : std::min(since, now);
  const ShardIndex shard = request.last_send.shard;
  if (obstacle == Obstacle::kShardFailed && !request.command().hasty)
    parts_.health.note_failure(shard, request.writes(), request.error, now);
  ShardHealth health = parts_.health.of(shard, request.writes());
  if (shard_for(request) != shard) health.outage = {};  // Its next attempt goes elsewhere.
  Situation situation = situation_of(request, obstacle);
  situation.retry_at = retry_at;
  // A loader may close its end behind its batch, and still read. Turns drops those who have given up.
  if (obstacle == Obstacle::kBacklog && !request.origin->ending.gone) situation.patient_until = kNever;
  return carry_out(decide(situation, health, options_, now), request, now);
}

// Returns true if it has given the request up.
bool Sender::carry_out(const Decision& decision, Request& request, Instant now) {
  if (decision.starts_holding_up) parts_.health.note_holding_up(request.last_send.shard, now);
  if (const WaitUntil* const wait = std::get_if<WaitUntil>(&decision.action)) parts_.room.add(request, *wait);
  const Refuse* const refuse = std::get_if<Refuse>(&decision.action);
  if (refuse == nullptr) return false;
  if (*refuse == Refuse::kAsOverloaded) request.error = resp::Reason::kOverloaded;
  give_up(request, now);
  return true;
}

void Sender::give_up(Request& request, Instant now) {
  const Command& command = request.command();
  Origin& origin = *request.origin;
  pass_on_trouble(request);
  Origin::Ending& ending = origin.ending;
  const bool was_to_end = command.blocks() && (ending.unblocked || ending.wait_ended);
  if (was_to_end || (now >= ending.patient_until && !command.hasty)) ending.cut_at(command.ticket);
  resp::Refusal error =
      request.error.text.empty() ? try_again("The gateway could get no link to the shard") : request.error;
  if (const ShardIndex shard = request.last_send.shard;
      shard != kNoShard && resp::is_kind_of(error.reason, resp::Reason::kTryAgain) &&
      map_[shard].state == Shard::State::kDown)
    error = try_again(map_[shard].why);
  // Its node counts what is shed, and Turns refuses the input behind it.
  const bool shed = request.trouble.hopeless && error.reason == resp::Reason::kOverloaded;
  // If each refusal prolonged the one that caused it, a client that never pauses would be refused for good.
  const bool is_held_back = request.trouble.last_word || request.trouble.unless_repeat;
  if (const auto for_later = reason_for_later(request, error.reason); for_later && !shed && !is_held_back)
    origin.on_refusal(request, *for_later);
  if (request.in_doubt() && !origin.is_internal) {
    QUORATE_PROBE("a gateway answers INDOUBT");
    origin.order.cancels.add({request.session->id(), request.sequence, request.last_send.floor, 0,
                              request.stamp, target_of(request, map_)});
    error = as_doubt(error);
  }
  if (request.writes() && (command.runs_others || !command.publishes))
    origin.on_write_failed(command.ticket, request.in_doubt());
  Stats& stats = parts_.dialler.stats;
  if (!origin.is_internal && !command.hasty && !command.timeout.is_firm && !shed)
    ++(now >= origin.ending.patient_until ? stats.abandoned
       : request.in_doubt()               ? stats.in_doubt
                                          : stats.refused);
  refuse(request, error, now);
}

void Sender::refuse(Request& request, const resp::Refusal& cause, Instant now) {
  resp::Buffer reply;
  const Profile* const profile = request.origin->profile;  // An origin that has been abandoned may have none.
  resp::Writer writer(reply, profile != nullptr ? profile->protocol : resp::Protocol::kResp2);
  write_refusal(*request.origin, cause, request.fate(), writer);
  settle(request, reply.view(), now);
}

void Sender::settle_as_not_run(Request& request, Instant now) {
  const Command& command = request.command();
  Origin& origin = *request.origin;
  request.trouble.doubt = Doubt::kNone;
  if (request.trouble.last_word || ends_nodes(request)) {
    request.error = request.trouble.last_word ? *request.trouble.last_word : withdrawal_of(request);
    return void(meet(Obstacle::kFinal, request, now));
  }
  // A null would say that the wait had timed out, and what is behind it may rely on what it waited for.
  if (command.blocks() && origin.ending.wait_ended) {
    origin.ending.cut_at(command.ticket);
    const bool is_refused = request.writes() && !origin.awaits_element();
    return is_refused ? refuse(request, resp::Reason::kInputEnded, now) : settle(request, "", now);
  }
  if (command.pinned_shard != kNoShard) return settle(request, kShardLostSlots, now);
  refuse(request, resp::Reason::kCancelled, now);
}

void Sender::settle(Request& request, std::string_view reply, Instant now) {
  const Command& command = request.command();
  Origin& origin = *request.origin;
  if (const Duration stalled = parts_.dialler.host.stalled();
      now + stalled - options_.slow_time >= command.began_at)
    parts_.dialler.host.note_slow(describe_slow(request, reply, map_, now, stalled));
  if (command.is_ordered()) origin.order.remove(request);
  Tags::settle(request);
  origin.pace.note_answer(reply.size(), now);
  origin.remove_request(command);
  if (command.tracked && reply.starts_with('-')) [[unlikely]]
    origin.on_tracked_read_failed(command);
  origin.on_answer(command.ticket, command.part, reply);
  parts_.requests.free(request);
}

}  // namespace quorate::gateway

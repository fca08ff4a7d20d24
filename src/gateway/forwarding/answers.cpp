#include "gateway/forwarding/answers.h"

#include <fmt/core.h>

#include "base/numbers.h"
#include "base/testing.h"
#include "gateway/forwarding/timing.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

using resp::Reason;

// A blocking command that a node has held for this long was in no trouble there.
constexpr Duration kBlockedInPeace = 2s;
constexpr Duration kOutage = 50ms;  // Shorter trouble leaves no backlog to speak of.

bool is_null(std::string_view reply) { return reply == "*-1\r\n" || reply == "$-1\r\n" || reply == "_\r\n"; }

// Whether another attempt may get another answer.
bool may_pass(Reason reason) {
  return resp::worth_retrying(reason) || resp::is_kind_of(reason, Reason::kInDoubt);
}

template <typename Number>
std::optional<Number> number_in(std::string_view error) {
  return parse_decimal<Number>(resp::parse_error(error).detail);
}

// Time that it has spent in the queue of a node which went on answering is no trouble, and ends any before
// it.
void date_trouble(Request& request, const DataLink& link, Instant began) {
  const Instant sent_at = request.last_send.at;
  const bool queued = link.served_at > sent_at + kLongestQueue && link.held_up_at <= sent_at;
  request.trouble.since = queued ? began : std::min(request.trouble.since, began);
}

// For one that has no send which may yet run. It keeps its place at the node, and gets a new tag.
void start_afresh(Request& request) {
  Tags::settle(request);
  request.forget_attempts();
}

// The request whose reply was due is not sent again if it would only cost its neighbours another link.
void blame_first(const DataLink& link) {
  Request& request = *link.in_flight.front();
  if (!link.queue_error.empty()) {
    request.trouble.last_word =
        std::make_unique<resp::Refusal>(resp::Refusal(Reason::kDiscarded, {link.queue_error}));
  } else if (link.garbled() && ++request.trouble.garbled > 1) {
    request.trouble.hopeless = true;
    request.error = {Reason::kError, {"The node's reply is malformed"}};
  }
}

keyspace::ScriptStamp stamp_in(std::string_view reply) {
  resp::Token token;
  resp::read_token(reply, token);
  return decoded<keyspace::ScriptStamp>(token.text).value_or(keyspace::ScriptStamp());
}

// Leaves the reply that comes before it.
std::string_view take_trail(std::string_view& reply) {
  std::string_view rest = reply;
  resp::skip_reply(rest);
  reply.remove_suffix(rest.size());
  resp::Token trail;
  resp::read_token(rest, trail);
  return trail.text;
}

}  // namespace

// Replies are matched by their order alone, so one of the wrong shape puts all that follow in question.
void Answers::on_reply(DataLink& link, std::string_view reply) {
  const Instant now = link.heard_at();
  Request& request = *link.in_flight.front();
  if (link.preamble_replies < request.dropped_replies()) return take_preamble_reply(request, link, reply);
  const bool tagged = request.is_tagged();
  const bool failed = reply.starts_with('-');
  const bool after_messages = tagged && reply.starts_with(sessions::kFinalReplyAfterMessages);
  const bool with_trail = tagged && reply.starts_with(sessions::kFinalReplyWithTrail);
  const bool fits = tagged ? after_messages || with_trail || reply.starts_with(sessions::kFinalReply)
                           : !reply.starts_with('>');
  if (!fits && !failed) return link.fail_garbled();
  link.queue_error.clear();
  link.preamble_replies = 0;
  link.in_flight.pop_front();
  link.request_bytes -= request.command().size();
  link.large_bytes -= request.large_reply.bytes;
  if (request.large_reply.bytes > 0) parts_.room.nudge();

  const Reason reason = failed ? link.reason_of(reply) : Reason::kOther;
  if ((std::exchange(link.was_silent, false) || now - kOutage > request.trouble.since) && !failed &&
      link.shared) [[unlikely]]
    parts_.loads.excuse(now);
  if (reason == Reason::kOverloaded && link.has_code()) return take_shedding(request, link, now);
  if (link.shared && (link.last_cost || !parts_.loads.empty()))
    Loads::note_reply(link, request, reply.size());
  if (link.shared && reason == Reason::kLarge) {
    link.served_at = now;
    request.origin->pace.put_off(request, number_in<std::size_t>(reply).value_or(1));
    request.trouble.since = kNever;
    request.take_back();
    return parts_.sender.advance(&request, now);
  }
  if (!link.shared && reason == Reason::kReady) return take_offer(request, link, now);
  if (reason == Reason::kNeedScript) return bring_script(request, link, resp::parse_error(reply).detail, now);

  const bool final = !failed || (!tagged && !may_pass(reason));
  if (final && link.refused_at > link.served_at) link.held_up_at = link.refused_at;
  (final ? link.served_at : link.refused_at) = now;
  if (!link.shared) {
    if (request.command().blocks() && now > link.busy_since + kBlockedInPeace) request.trouble.since = kNever;
    release_link(request, link, now);
  }
  if (!final) return take_refusal(request, link, resp::Refusal::worded(reason, error_text(reply)), now);
  reply.remove_prefix(tagged ? sessions::kFinalReply.size() : 0);
  // A node that sheds may have refused the expectation alone.
  if (request.command().tracked && !request.sent()->understood) request.origin->drop_cache();
  if (with_trail) request.origin->order.extend_trail(take_trail(reply));
  const Command::Route route = request.command().route;
  const bool published = route == Command::kByKeys ? after_messages : route != Command::kNoRoute;
  take_final(request, reply, published && !with_trail, now);
}

void Answers::take_preamble_reply(Request& request, DataLink& link, std::string_view reply) {
  const bool is_place = request.command().keeps_place() && link.preamble_replies + 1 == request.hints();
  const bool is_stamp = request.command().asks_stamp && link.preamble_replies == 0;
  const bool fits = reply.starts_with(is_place ? ':' : is_stamp ? '$' : '+');
  if (is_stamp && fits) request.sent()->stamp = stamp_in(reply);
  if (!fits && !reply.starts_with('-')) return link.fail_garbled();
  const bool not_queued = !fits && link.preamble_replies >= request.hints();
  link.queue_error = not_queued ? error_text(reply) : "";
  if (link.preamble_replies++ == 0) request.sent()->understood = request.sent()->expects && fits;
  if (is_place && fits) request.place = parse_decimal<std::int64_t>(error_text(reply)).value_or(0);
}

void Answers::release_link(const Request& request, DataLink& link, Instant now) {
  std::erase(request.origin->blocked_links, &link);
  parts_.pool.give_back(link, now);
}

void Answers::take_final(Request& request, std::string_view reply, bool unnamed_messages, Instant now) {
  const Command& command = request.command();
  Sender& sender = parts_.sender;
  parts_.health.note_success(request.last_send.shard, request.writes());
  if (command.polls && reply.starts_with(':') && reply != ":0\r\n")
    return poll_again(request, parse_decimal<std::int64_t>(error_text(reply)).value_or(0), now);
  if (request.sent()->overtaken && !request.goes_as_write() && !QUORATE_BROKEN("N7_overtaken")) {
    QUORATE_PROBE("a gateway drops the reply of a read that was overtaken");
    request.take_back();
    return sender.advance(&request, now);
  }
  note_effects(request, reply, unnamed_messages, now);
  if (request.trouble.unless_repeat && reply.starts_with('-') &&
      resp::reason_of(reply) == Reason::kOverloaded) {
    request.trouble.tokens_absent = true;  // The reply is final, so it would otherwise have been INDOUBT.
    request.trouble.last_word = std::move(request.trouble.unless_repeat);
    Request* const later = request.later;
    sender.settle_as_not_run(request, now);
    return sender.advance(later, now);
  }
  if (command.timeout.offset != 0 && is_null(reply)) {
    // A gateway that was stalled may read this null before it reads that the client left amid the wait.
    Origin::Ending& ending = request.origin->ending;
    ending.wait_ended |= request.sent()->is_last_look || !request.origin->awaits_element();
    if (ending.wait_ended || now < command.timeout.at) {
      QUORATE_PROBE("a gateway sends a blocking command anew");
      start_afresh(request);
      return sender.advance(&request, now);
    }
  }
  if (request.writes()) note_write(request, reply);
  if (!command.scripts.empty()) note_scripts(request, reply);
  if (request.trouble.failures > 0 && request.trouble.since != kNever) {
    ++parts_.dialler.stats.delayed;
    parts_.dialler.stats.delay += now - request.trouble.since;
  }
  if (!command.hasty) request.origin->note_answer(command.ticket, request.last_send.shard);
  Request* const later = request.later;
  if (later != nullptr && !later->in_doubt()) later->trouble.since = kNever;
  const bool cancelled =
      request.is_cancelling() && reply.starts_with('-') && resp::reason_of(reply) == Reason::kCancelled;
  cancelled ? sender.settle_as_not_run(request, now) : sender.settle(request, reply, now);
  sender.advance(later, now);
}

// What a send has done at the shard, whether or not its reply goes to the client.
[[gnu::always_inline]] inline void Answers::note_effects(const Request& request, std::string_view reply,
                                                         bool unnamed_messages, Instant now) {
  const Command& command = request.command();
  const ShardIndex shard = request.last_send.shard;
  ClientOrder& order = request.origin->order;
  const std::size_t named = request.sent()->cancels;
  if (named > 0 && request.surely_writes() && !request.is_cancelling() &&
      named == order.cancels.due_before(command.slot, shard, map_).size())
    order.cancels.erase(command.slot, map_[shard]);
  if (unnamed_messages) {
    ClientOrder::Published& published = order.published[shard];
    published.at = now;
    published.routes |= command.route;
  }
  if (request.large_reply.bytes == 0) request.origin->pace.note_small_reply();
  if (request.session) parts_.releases.note_delivery(request, reply.size());
}

[[gnu::always_inline]] inline void Answers::note_write(const Request& request, std::string_view reply) const {
  const Request::LastSend& send = request.last_send;
  const Slot slot = request.command().slot;
  if (resp::found_no_room(reply)) [[unlikely]] {
    request.origin->on_write_failed(request.command().ticket, false);
    request.origin->on_refusal(request, resp::reason_of(resp::root_error(reply)));
  }
  WrittenShards& written = request.origin->written_shards;
  written.add(map_, send.shard, send.era, send.epoch, send.replaced);
  // The slot may have moved while the reply was on its way.
  if (slot != kNoSlot && map_.owner(slot) != send.shard)
    written.add(map_, map_.owner(slot), send.era, send.epoch, send.replaced);
}

// A transaction that was given up has sent no script. An EVAL may have, whatever its reply.
void Answers::note_scripts(const Request& request, std::string_view reply) {
  const Command& command = request.command();
  if (command.preamble_commands != 0 && (is_null(reply) || reply.starts_with('-'))) return;
  for (const GivenScript& given : command.scripts)
    parts_.dialler.scripts.note_given(given.script(), request.sent()->stamp);
}

// The request goes again with the script, or with word that the gateway lacks it. Only the shard can then
// refuse the call in its place among the client's others.
void Answers::bring_script(Request& request, DataLink& link, std::string_view sha, Instant now) {
  QUORATE_PROBE("a shard asks a gateway for a script");
  link.served_at = now;
  const std::shared_ptr<Script> script = parts_.dialler.scripts.find(sha);
  Request::Trouble& trouble = request.trouble;
  if (!script || !script->mark) {
    trouble.needed.push_back(std::make_shared<Script>(Script{std::string(sha)}));
  } else if (script->brought_on != link.number() || script->brought_at < request.last_send.at ||
             std::exchange(trouble.awaited_script, true)) {
    // Otherwise a whole pipeline would carry the body.
    trouble.needed.push_back(script);
    script->brought_on = link.number();
    script->brought_at = now;
  }
  if (!link.shared) release_link(request, link, now);
  trouble.since = kNever;
  request.take_back();
  parts_.sender.advance(&request, now);
}

void Answers::poll_again(Request& request, std::int64_t number, Instant now) {
  request.poll_number = number;
  request.last_send.happened = false;
  parts_.room.add(request, {now + 100us * (1 << std::min<int>(request.trouble.failures, 8))});
  request.trouble.count_failure();
}

// The node holds an element for it, until the link brings another request or is closed (N11).
void Answers::take_offer(Request& request, DataLink& link, Instant now) {
  QUORATE_PROBE("a gateway is offered an element");
  link.served_at = now;
  release_link(request, link, now);
  request.trouble.since = kNever;
  request.in_doubt() ? request.take_back() : start_afresh(request);
  parts_.sender.advance(&request, now);
  if (link.ready() && link.in_flight.empty()) parts_.pool.end_wait(link);
}

// The shard works, so this is no trouble. Sender::pass_on_shedding decides once those behind it are back too.
void Answers::take_shedding(Request& request, DataLink& link, Instant now) {
  link.served_at = now;
  if (Load* const load = Loads::find(&link.profile(), link.shard)) load->refused_at = now;
  request.take_back();
  request.trouble.since = kNever;
  request.error = Reason::kOverloaded;
  request.origin->pace.start_again();
  Request* const later = request.later;
  if (request.earlier == nullptr && parts_.sender.meet(Obstacle::kBacklog, request, now))
    parts_.sender.advance(later, now);
}

void Answers::take_refusal(Request& request, const DataLink& link, resp::Refusal refusal, Instant now) {
  const Command& command = request.command();
  // A node's doubt about earlier attempts under ONCE says that this send has not run, and no other send can
  // end it. Of the plain refusals, only a NOREPLICAS has vouched for the tokens at every release.
  if (std::optional<resp::Refusal> cause = resp::cause_of_doubt(refusal)) {
    refusal = std::move(*cause);
    request.trouble.tokens_absent = false;
  } else if (refusal.reason == Reason::kNoReplicas) {
    request.trouble.tokens_absent = true;
  }
  const Reason reason = refusal.reason;
  const bool may_have_run = resp::is_kind_of(reason, Reason::kInDoubt);
  if (may_have_run && request.goes_as_write() && !QUORATE_BROKEN("N8_indoubt")) request.put_in_doubt();
  const bool internal = resp::remedy_for(reason) == resp::Remedy::kGateway;
  const bool passing = may_pass(reason) || internal;
  request.take_back();
  // A node may hold a request before it refuses it. One that it ran was in no trouble until now.
  if (!command.blocks())
    date_trouble(request, link, may_have_run ? now : std::max(request.last_send.at, link.served_at));
  request.trouble.count_failure();

  // A migration may last for days, so it is worth only the short wait for a shard that is down.
  const bool lasts =
      reason == Reason::kMigrating && now - parts_.dialler.options.down_time >= request.trouble.since;
  bool hopeless = (!passing || lasts) && !request.in_doubt();
  if (!passing && request.trouble.doubt == Doubt::kInDoubt)
    request.trouble.last_word = std::make_unique<resp::Refusal>(refusal);
  if (reason == Reason::kForgotten) {
    QUORATE_PROBE("a gateway's stamp is behind a shard's horizon");
    parts_.tags.pass_horizon(number_in<sessions::Stamp>(refusal.text).value_or(0), now);
    hopeless = request.in_doubt() && !QUORATE_BROKEN("N6_restamp");
    if (!hopeless) request.stamp = parts_.tags.stamp(now);
  }
  if (reason == Reason::kMoved || reason == Reason::kReadOnly || reason == Reason::kOtherSlots)
    parts_.directory.refresh();
  // Clients would follow MOVED, and some repeat a whole pipeline after other codes.
  const bool fit_for_client =
      !passing || resp::is_kind_of(reason, Reason::kTryAgain) || reason == Reason::kNoReplicas;
  request.error = fit_for_client ? std::move(refusal) : try_again("A node answered " + refusal.text);

  if (request.earlier != nullptr) return parts_.sender.advance(&request, now);
  // A node also refuses the writes that lie right behind a refused one for its slot, whichever client sent
  // them. So one that may only read must not come back in step with that write.
  const Duration step = request.surely_writes() ? 500us : 375us;
  const Instant retry_at = now + step * (1 << std::min<int>(request.trouble.failures, 6));
  const Obstacle obstacle = hopeless                          ? Obstacle::kFinal
                            : internal || command.pinned_node ? Obstacle::kNotReady
                                                              : Obstacle::kShardFailed;
  Request* const later = request.later;
  if (parts_.sender.meet(obstacle, request, now, retry_at)) parts_.sender.advance(later, now);
}

void Answers::on_link_lost(DataLink& link, std::string_view why) {
  parts_.room.nudge();
  if (link.borrower != nullptr) std::erase(link.borrower->blocked_links, &link);
  if (link.in_flight.empty()) return;
  ++parts_.dialler.stats.links_lost;
  const Instant now = parts_.dialler.host.now();
  const resp::Refusal error =
      try_again(fmt::format("The gateway lost its link to {}: {}", link.node().text(), why));
  if (link.shared && !QUORATE_BROKEN("shed_in_doubt")) parts_.loads.excuse(now);
  for (Request* const request : link.in_flight) lose(*request, link, error, now);
  blame_first(link);
  link.in_flight.clear();
}

void Answers::lose(Request& request, const DataLink& link, const resp::Refusal& error, Instant now) {
  const Command& command = request.command();
  Request::Trouble& trouble = request.trouble;
  const bool refused = &request == link.in_flight.front() && !link.queue_error.empty();
  if (request.goes_as_write() && !refused && !QUORATE_BROKEN("N8_lost_link")) request.put_in_doubt();
  // The news of a successor can come before the end of a dead primary's link.
  const bool may_be_dead = link.broken || link.node() != map_[link.shard].primary;
  if (may_be_dead && !command.blocks()) trouble.broken_by = std::make_unique<Address>(link.node());
  trouble.count_failure();
  const bool was_at_peace = command.blocks() && now > link.busy_since + kBlockedInPeace;
  if (was_at_peace) trouble.since = now;
  date_trouble(request, link,
               link.stalled && !was_at_peace ? std::max(request.last_send.at, link.served_at) : now);
  request.error = error;
  // It has no tag, so this send may still run after any later one.
  if (command.pinned_node) trouble.last_word = std::make_unique<resp::Refusal>(as_doubt(error));
  request.take_back();
  // The first retry is at once. A node that keeps breaking links gets some rest.
  if (request.earlier == nullptr) parts_.room.add(request, {trouble.failures > 1 ? now + 10ms : now});
}

}  // namespace quorate::gateway

#include "node/reads/lister.h"

#include "commands/listing.h"
#include "commands/parts.h"
#include "node/clients/dispatcher.h"
#include "resp/reply.h"

namespace quorate::node::reads {
namespace {

void end_listing(Connection& client, std::size_t request_size) {
  client.listing.reset();
  client.extras().answered_input = request_size;
  client.waiting_since = kNever;
}

// A client that asks every primary would get these slots' keys from another node too.
bool could_repeat(const SlotSet& slots, const replication::View& view, const cluster::Routing& routing) {
  const SlotSet own = view.incoming ? view.slots | view.incoming->slots : view.slots;
  return !(slots - own).empty() || !(slots & routing.led_for_others).empty();
}

LateAnswer refuse_repeats(Connection& client, std::size_t size) {
  return [&client, size](resp::Writer& reply, Instant) {
    reply.error(
        "ERR KEYS could repeat or miss keys here, since slots have left this node or it has led another "
        "shard; "
        "use SCAN, or send KEYS through a gateway");
    end_listing(client, size);
    return std::nullopt;
  };
}

}  // namespace

// Gateways and migrations know the map, and ask each shard for its own keys.
bool Lister::applies_to(const Connection& client, const commands::Prepared& request) const {
  const bool only_listens = client.subscriptions && client.protocol == resp::Protocol::kResp2;
  return settings_.scan_moved_slots && request.fault == commands::Prepared::Fault::kNone &&
         request.tag == nullptr && client.authenticated && !client.gateway && !client.is_of_migration() &&
         !client.in_multi && !executor_.parts().db.is_passive() && !only_listens &&
         executor_.permits(client, request) && executor_.host().stand_in_error(client).empty();
}

LateAnswer Lister::list(Connection& client, const commands::Prepared& request, std::string_view bytes,
                        Instant now) {
  const replication::View* const view = replica_.view();
  const SlotSet covered =
      applies_to(client, request) ? lost_slots_.covered(request, view, router_.routing()) : SlotSet();
  if (covered.empty()) return client.listing.reset(), nullptr;
  const commands::Command& command = *request.command;
  const bool paged = command.has(commands::kPaged);
  if (!client.listing) client.listing = std::make_unique<commands::Listing>();
  // This node may have learned of more slots since the request was first offered.
  const SlotSet& slots = client.listing->slots = slots_to_list(command, request.args, covered);
  const cluster::Routing& routing = router_.routing();
  if (!paged && view == nullptr) return refuse(client, bytes.size());
  if (!paged && could_repeat(slots, *view, routing)) return refuse_repeats(client, bytes.size());

  const bool leads = replica_.leading();
  const SlotSet served = leads ? executor_.parts().db.served() : SlotSet();
  const std::optional<Slot> next = next_slot_to_list(command, request.args, paged ? slots : slots - served);
  if (leads && (!next || served.contains(*next))) return {};

  const Shard* const shard = shard_to_ask(paged ? next : std::nullopt, covered);
  client.waiting_since = std::min(client.waiting_since, now);
  const Instant give_up_at = client.waiting_since + router_.options().hold_time;
  if (now >= give_up_at || (shard != nullptr && shard->state == Shard::State::kDown))
    return refuse(client, bytes.size());
  // The other node takes this one's word for who the client is.
  if (shard == nullptr || shard->state != Shard::State::kServing || shard->primary == routing.self ||
      live_.store.behind(now))
    return retry_soon(now);

  const Address& address = routing.nodes[shard->primary].address;
  Line& line = lines_.to(address);
  const Request head{
      .user = std::string(client.user_name()),
      .resp3 = client.protocol == resp::Protocol::kResp3,
      .users = replica_.users(),
      .listed = slots,
      .covered = view != nullptr && view->shard == shard->id ? std::optional(covered) : std::nullopt};
  ++stats_.reads_forwarded;
  const Question question{.exchange = line.send(address, head, bytes),
                          .line = line,
                          .shard = shard->id,
                          .tenure = shard->tenure,
                          .paged = paged,
                          .size = bytes.size(),
                          .retry_at = now + kRetryAfter,
                          .give_up_at = give_up_at + (paged ? Duration() : executor_.options().request_time)};
  return [this, &client, question](resp::Writer& reply, Instant later) {
    return await(client, question, reply, later);
  };
}

// With no slot to list, a primary must still check the arguments. A replica's own also checks `covered`.
const Lister::Shard* Lister::shard_to_ask(std::optional<Slot> slot, const SlotSet& covered) const {
  const cluster::Routing& routing = router_.routing();
  const replication::View* const view = replica_.view();
  if (!slot && view != nullptr) return routing.shard(view->shard);
  return routing.owner(slot.value_or(covered.ranges().front().first));
}

std::optional<Instant> Lister::await(Connection& client, const Question& question, resp::Writer& reply,
                                     Instant now) {
  const Exchange& exchange = *question.exchange;
  if (!exchange.answer) {
    const Shard* const shard = router_.routing().shard(question.shard);
    const bool stands =
        shard != nullptr && shard->tenure == question.tenure && shard->state == Shard::State::kServing;
    if (stands && now < question.give_up_at) return question.give_up_at;
    // A page may only have waited behind another client's KEYS.
    if (!stands || !question.paged) question.line.close();
  } else if (exchange.answer->answered != question.size ||
             (!question.paged && exchange.replies.starts_with('*') &&
              exchange.answer->listed != client.listing->slots)) {
    if (now < question.retry_at) return question.retry_at;
  } else {
    reply.raw(exchange.replies);
    end_listing(client, question.size);
  }
  return std::nullopt;
}

// A client that takes another node for a primary should fetch the map.
LateAnswer Lister::refuse(Connection& client, std::size_t size) const {
  const resp::Reason reason = replica_.leading() ? resp::Reason::kScanElsewhere : resp::Reason::kNotPrimary;
  return [&client, size, reason](resp::Writer&, Instant) {
    client.dispatcher.write_refusal(client, {reason});
    end_listing(client, size);
    return std::nullopt;
  };
}

}  // namespace quorate::node::reads

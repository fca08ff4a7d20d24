#include "messaging/exchange.h"

#include "base/overloaded.h"
#include "base/testing.h"

namespace quorate::messaging {

Exchange::Exchange(Host& host, const Ledger& ledger, std::uint64_t seed, HubLimits limits)
    : host_(host),
      ledger_(ledger),
      limits_(limits),
      outbox_(host, rounds_, ledger, seed, [this](Lane lane, std::string_view post, Instant made_at) {
        publishers_[lane].add_kept(mark(), std::string(post), made_at, now_);
      }) {
  Random random(~seed);
  for (Lane lane = 0; lane < kLanes; ++lane) {
    publishers_.emplace_back(host, wires_, lane, random.nonzero(),
                             [this](PostId id) { outbox_.note_taken(id); });
    listeners_.emplace_back(host, wires_, lane, serials_);
  }
  listeners_[kCommonLane].set_id(listener_id_ = ListenerId(random.nonzero()));
}

void Exchange::follow_map(const Map& map, Instant now) {
  down_ = map.down;
  if (map.spread != spread_) change_spread(map.spread);
  restart(wires_.follow_map(map.self, map.hubs), false, now);
  for (Lane lane = 0; lane < kLanes; ++lane) listeners_[lane].set_hub_down(has_lane(map.down, lane));
}

// Nodes hear of a new level at different moments, and the lanes of the two levels do not meet (P5).
void Exchange::change_spread(Spread spread) {
  spread_ = spread;
  told_through_ = {};
  std::map<Name, std::size_t> names;
  for (Listener& listener : listeners_) names.merge(listener.give_up_names());
  listeners_[kCommonLane].set_id(spread == Spread::kCommon ? listener_id_ : ListenerId());
  for (const auto& [name, subscribers] : names) {
    want(name.text, name.pattern, subscribers, {});
    if (!QUORATE_BROKEN("P5_close")) host_.miss(name.text, name.pattern);
  }
}

// Another lane's messages come from nodes that had not heard of the level, and reach nobody who has (P5).
void Exchange::tell_of_stray_messages(Lane lane, Instant now) {
  if (spread_ != Spread::kCommon || lane == kCommonLane || QUORATE_BROKEN("P5_stray") ||
      QUORATE_BROKEN("P8_one_lane"))
    return;
  const Place end = ledger_.log(lane).end();
  if (std::exchange(told_through_[lane], end) != end) tell_of_loss(now);
}

void Exchange::lead(const Shard& shard, Instant now) {
  stirred_ = true;
  const bool same_tenure = std::exchange(tenure_, shard.tenure) == shard.tenure;
  outbox_.lead(shard.tenure, shard.slots);
  for (Lane lane = 0; lane < kLanes; ++lane) {
    listeners_[lane].set_role(shard.tenure ? std::optional(shard.id) : std::nullopt);
    std::optional<Hub>& hub = hubs_[lane];
    const bool serves = shard.slots.contains(slot_of_hub(lane));
    if (hub && !(serves && same_tenure)) {
      hub->resign();
      hub.reset();
    }
    if (!serves || hub) continue;
    const LaneLog& log = ledger_.log(lane);
    hub.emplace(Hub::Parts{host_, wires_, rounds_, log, limits_}, lane, shard.epoch, now);
    told_through_[lane] = log.bytes() == 0 ? log.end() : Place();
  }
}

void Exchange::restart(LaneSet lanes, bool failed, Instant now) {
  stirred_ = true;
  for (Lane lane = 0; lane < kLanes; ++lane) {
    if (!has_lane(lanes, lane)) continue;
    publishers_[lane].restart(failed, now);
    listeners_[lane].restart(failed, now);
  }
}

void Exchange::link_closed(LinkId link, Instant now) {
  restart(wires_.link_closed(link), true, now);
  for (std::optional<Hub>& hub : hubs_) {
    if (hub) hub->link_closed(link);
  }
}

void Exchange::end_round(Round round, bool passed) {
  stirred_ = true;
  rounds_.end(round, passed);
}

void Exchange::received(LinkId link, std::string_view bytes, Instant now) {
  stirred_ = true;
  const std::optional<Frame> frame = decoded<Frame>(bytes);
  if (!frame) return;
  // A listener that has not heard of the level must not take its lane's heartbeats for a sign of life (P5).
  const bool is_left =
      spread_ == Spread::kCommon && frame->lane != kCommonLane && !QUORATE_BROKEN("P8_one_lane");
  if (!is_left || std::holds_alternative<frame::Offer>(frame->body)) take_as_hub(link, *frame, now);
  if (wires_.leads_to_hub(link, frame->lane)) take_from_hub(*frame, now);
}

void Exchange::take_as_hub(LinkId link, const Frame& frame, Instant now) {
  std::optional<Hub>& hub = hubs_[frame.lane];
  const HubAddress& mapped = wires_.mapped_hub(frame.lane);
  std::visit(Overloaded{[&](const frame::Offer& offer) {
                          if (hub) hub->take(link, offer, now);
                          if (!hub && offer.first) wires_.send(link, frame.lane, frame::Declined{mapped});
                        },
                        [&](const frame::Listen& listen) {
                          hub ? hub->take(link, listen, now)
                              : wires_.send(link, frame.lane, frame::Dismissed{mapped});
                        },
                        [&](const frame::Want& want) { hub ? hub->take(link, want) : void(); },
                        [&](const frame::Ask& ask) { hub ? hub->take(link, ask, now) : void(); },
                        [&](const frame::Leave&) { hub ? hub->forget_listener(link) : void(); },
                        [](const auto& /*from_a_hub*/) {}},
             frame.body);
}

void Exchange::take_from_hub(const Frame& frame, Instant now) {
  const auto* const delivery =
      spread_ == Spread::kByChannel ? std::get_if<frame::Delivery>(&frame.body) : nullptr;
  // Its publisher's earlier messages may be in a lane that is read later (P5).
  if (const std::optional<Post> post = delivery != nullptr ? decoded<Post>(delivery->post) : std::nullopt;
      post && post->spread != spread_) {
    for (Listener& each : listeners_) each.close_subscribers();
  }
  std::optional<HubAddress> hint = listeners_[frame.lane].take(frame.body, now);
  Publisher& publisher = publishers_[frame.lane];
  if (const auto* const taken = std::get_if<frame::Taken>(&frame.body)) publisher.take(*taken, now);
  if (const auto* const declined = std::get_if<frame::Declined>(&frame.body)) {
    publisher.restart(true, now);
    hint = declined->hub;
  }
  if (hint) restart(wires_.follow_hint(frame.lane, *hint), false, now);
}

// What this node says to itself is dealt with in the same turn.
Instant Exchange::work(Instant now) {
  now_ = now;
  do {
    for (const std::string& frame : wires_.take_own()) received(Wires::kSelf, frame, now);
    due_ = outbox_.tick(now);
    for (Lane lane = 0; lane < kLanes; ++lane) {
      if (!hubs_[lane]) continue;
      due_ = std::min(due_, hubs_[lane]->tick(now));
      tell_of_stray_messages(lane, now);
    }
    for (Lane lane = 0; lane < kLanes; ++lane)
      due_ = std::min({due_, publishers_[lane].tick(now), listeners_[lane].tick(now)});
  } while (wires_.has_own());
  stirred_ = false;
  rounds_.begin();
  return stirred_ ? now : due_;
}

void Exchange::publish(std::string_view channel, std::string_view text, Turn turn, Ticket ticket,
                       Instant made_at, Instant now) {
  stirred_ = true;
  publishers_[lane_of(channel)].add(
      mark(), {.channel = channel, .text = text, .turn = turn, .spread = spread_}, ticket, made_at, now);
}

Duration Exchange::stalled_for(Lane lane, Instant now) const {
  return has_lane(down_, lane) && wires_.has_hub(lane) ? Duration::max() : publishers_[lane].stalled_for(now);
}

bool Exchange::is_full(Lane lane, Instant now) const {
  const bool stalled = stalled_for(lane, now) > limits_.stalls_after;
  return publishers_[lane].bytes() > (stalled ? limits_.stalled_bytes : limits_.waiting_bytes);
}

Ledger::Arrival Exchange::keep(Slot slot, Post post, const Trail& after, Instant now) {
  post.spread = spread_;
  const Lane lane = post.lane();
  post.after = after.in(lane);
  return is_full(lane, now) ? outbox_.give_up(slot, post, publishers_[lane].notices_offered())
                            : outbox_.keep(slot, std::move(post));
}

void Exchange::release_kept(Ledger::Arrival through, Instant made_at, Instant now) {
  stirred_ = true;
  now_ = now;
  outbox_.release(through, made_at, now);
}

void Exchange::doubt_kept() {
  stirred_ = true;
  outbox_.doubt();
}

void Exchange::tell_of_loss(Instant now) {
  const LaneSet lanes = lanes_of(spread_, "*", true);
  stirred_ = true;
  for (Lane lane = 0; lane < kLanes; ++lane) {
    if (has_lane(lanes, lane)) publishers_[lane].add(mark(), {.kind = Post::Kind::kLoss}, {}, now, now);
  }
}

std::size_t Exchange::want(std::string_view name, bool pattern, std::size_t subscribers, Ticket ticket) {
  stirred_ = true;
  const LaneSet lanes = lanes_of(spread_, name, pattern);
  std::size_t waits = 0;
  for (Lane lane = 0; lane < kLanes; ++lane)
    waits += has_lane(lanes, lane) && listeners_[lane].want(name, pattern, subscribers, ticket) ? 1 : 0;
  return waits;
}

bool Exchange::awaits_hub(Serial mark, Instant since) const {
  return std::ranges::any_of(publishers_, [&](const Publisher& publisher) {
    const Instant oldest = publisher.waiting_since(mark);
    return oldest != kNever && oldest > since;
  });
}

bool Exchange::catch_up(LaneSet lanes, Serial mark) {
  stirred_ = true;
  bool done = true;
  for (Lane lane = 0; lane < kLanes; ++lane)
    done &= !has_lane(lanes, lane) || listeners_[lane].catch_up(mark);
  return done;
}

std::size_t Exchange::audience_beyond(ShardId shard, std::string_view channel) const {
  const std::optional<Hub>& hub = hubs_[lane_of(channel)];
  return hub ? hub->audience_beyond(shard, channel) : 0;
}

}  // namespace quorate::messaging

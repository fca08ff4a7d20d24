#include "messaging/wires.h"

#include "base/testing.h"

namespace quorate::messaging {

LaneSet Wires::follow_map(const Address& self, const Hubs& hubs) {
  self_ = self;
  LaneSet changed = 0;
  for (Lane lane = 0; lane < kLanes; ++lane) {
    // A slot has no owner for a moment as it moves.
    if (hubs[lane].address.port == 0) continue;
    const bool hinted = hubs_[lane].epoch > std::max(mapped_[lane].epoch, hubs[lane].epoch);
    mapped_[lane] = hubs[lane];
    if (!hinted) changed |= turn_to(lane, hubs[lane]);
  }
  return changed;
}

LaneSet Wires::follow_hint(Lane lane, const HubAddress& hint) {
  if (hint.epoch <= hubs_[lane].epoch) return 0;
  QUORATE_PROBE("hub_by_hint");
  return turn_to(lane, hint);
}

LaneSet Wires::link_closed(LinkId link) {
  LaneSet lost = 0;
  for (Lane lane = 0; lane < kLanes; ++lane) {
    if (links_[lane] != link) continue;
    lost |= 1 << lane;
    links_[lane] = {};
    hubs_[lane] = mapped_[lane];
  }
  return lost;
}

LaneSet Wires::turn_to(Lane lane, const HubAddress& hub) {
  if (std::exchange(hubs_[lane], hub).address == hub.address) return 0;
  if (const LinkId former = std::exchange(links_[lane], {})) {
    const bool used = former == kSelf || std::ranges::count(links_, former) != 0;
    used ? send(former, lane, frame::Leave{}) : host_.close(former);
  }
  return 1 << lane;
}

void Wires::send_to_hub(Lane lane, Frame::Body body) {
  LinkId& link = links_[lane];
  const Address& hub = hubs_[lane].address;
  for (Lane other = 0; !link && other < kLanes; ++other) {
    if (hubs_[other].address == hub) link = links_[other];
  }
  if (!link) link = hub == self_ ? kSelf : host_.connect(hub);
  send(link, lane, std::move(body));
}

void Wires::send(LinkId link, std::string_view frame) {
  link == kSelf ? void(own_.emplace_back(frame)) : host_.send(link, frame);
}

}  // namespace quorate::messaging

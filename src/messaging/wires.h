// Carries frames between this node and each lane's hub, which may be this node itself.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "messaging/frames.h"
#include "messaging/host.h"

namespace quorate::messaging {

// Spaces out the attempts to reach a hub.
class Backoff {
 public:
  Instant due() const { return due_; }
  void fail(Instant now) {
    pause_ = std::clamp<Duration>(2 * pause_, 2ms, 100ms);
    due_ = now + pause_;
  }

 private:
  Duration pause_{};
  Instant due_ = Instant::min();
};

class Wires {
 public:
  static constexpr LinkId kSelf{UINT64_MAX};
  using Hubs = std::array<HubAddress, kLanes>;

  explicit Wires(ListenerHost& host) : host_(host) {}

  // These three return the lanes that now have another link, or none.
  LaneSet follow_map(const Address& self, const Hubs& hubs);
  // A node that is no hub may have a later map. Its word holds until this node's map is as late.
  LaneSet follow_hint(Lane lane, const HubAddress& hint);
  LaneSet link_closed(LinkId link);

  const HubAddress& mapped_hub(Lane lane) const { return mapped_[lane]; }
  bool has_hub(Lane lane) const { return hubs_[lane].address.port != 0; }
  bool leads_to_hub(LinkId link, Lane lane) const { return links_[lane] == link; }

  void send_to_hub(Lane lane, Frame::Body body);  // It has one.
  void send(LinkId link, Lane lane, Frame::Body body) { send(link, encoded(Frame{lane, std::move(body)})); }
  void send(LinkId link, std::string_view frame);
  std::size_t unsent(LinkId link) const { return link == kSelf ? 0 : host_.unsent(link); }
  // The frames that this node has sent itself since the last call.
  std::vector<std::string> take_own() { return std::exchange(own_, {}); }
  bool has_own() const { return !own_.empty(); }

 private:
  LaneSet turn_to(Lane lane, const HubAddress& hub);

  ListenerHost& host_;
  Address self_;
  Hubs mapped_;
  Hubs hubs_;
  std::array<LinkId, kLanes> links_{};  // Lanes with one hub share a link.
  std::vector<std::string> own_;
};

}  // namespace quorate::messaging

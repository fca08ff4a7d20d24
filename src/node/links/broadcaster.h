// Carries classic PUBLISH to the nodes that have a subscriber for it, and to no others.
//
// A few primaries act as hubs, and each channel belongs to one of them. A node tells a channel's hub when it
// wants that channel, and every hub when it wants a pattern. A message goes to its hub, and from there to
// those who want it. Delivery is at most once: messages are lost while a hub fails over.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "cluster/routing.h"
#include "commands/message.h"
#include "node/links/links.h"

namespace quorate::node {

class Broadcaster final : LinkUser {
 public:
  using Deliver =
      std::function<void(std::string_view channel, std::string_view message, commands::MessageId id)>;

  Broadcaster(Links& links, Stats& stats, Deliver deliver);

  void update(const cluster::Routing& routing);
  void publish(std::string_view channel, std::string_view message, commands::MessageId id);
  void set_interest(std::string_view name, bool pattern, bool wanted);
  // Whether every hub that can be reached knows all that this node wants.
  bool settled() const;
  // Call it every turn. It dials lost hubs again, and returns when it is next due.
  Instant tick(Instant now);

 private:
  static constexpr std::size_t kHubs = commands::kMessageLanes;
  using Names = std::set<std::string, std::less<>>;
  using Audiences = std::map<std::string, std::set<LinkId>, std::less<>>;
  struct Uplink {
    LinkId link;
    std::size_t unanswered = 0;
  };

  std::size_t on_link_input(LinkId link, std::string_view bytes) override;
  void on_link_closed(LinkId link) override;

  const Address& hub_of(std::string_view channel) const;
  Uplink* uplink_to(const Address& hub);
  void tell(Uplink& uplink, std::string_view name, bool pattern, bool wanted);
  void forward(LinkId from, std::string_view channel, std::string_view frame);
  void send(LinkId link, std::string_view frame);

  Links& links_;
  Stats& stats_;
  Deliver deliver_;

  // As a client of the hubs. A hub with no port is missing.
  std::array<Address, kHubs> hubs_;
  std::map<Address, Uplink> uplinks_;
  std::array<Names, 2> wanted_;  // Channels, then patterns.
  Instant redial_at_ = kNever;

  // As a hub.
  std::array<Audiences, 2> audiences_;
};

}  // namespace quorate::node

#include "node/links/broadcaster.h"

#include <algorithm>

#include "base/overloaded.h"
#include "commands/arguments.h"
#include "os/clock.h"

namespace quorate::node {
namespace {

constexpr std::size_t kMaxUnsent = 32 << 20;
constexpr Duration kRedialAfter = 100ms;

struct Want {
  std::string_view name;
  bool pattern = false;
  bool wanted = false;
  QUORATE_FIELDS(name, pattern, wanted)
};
struct Noted {};
struct Message {
  std::string_view channel;
  std::string_view text;
  std::uint64_t origin = 0;
  std::uint64_t number = 0;
  QUORATE_FIELDS(channel, text, origin, number)
};
using Frame = std::variant<Want, Noted, Message>;

}  // namespace

Broadcaster::Broadcaster(Links& links, Stats& stats, Deliver deliver)
    : links_(links), stats_(stats), deliver_(std::move(deliver)) {
  links_.set_user(Purpose::kBroadcast, *this);
}

void Broadcaster::update(const cluster::Routing& routing) {
  std::array<Address, kHubs> hubs;
  for (std::size_t i = 0; i < kHubs && routing.nodes.size() > 1; ++i) {
    const cluster::Routing::Shard* const shard = routing.owner(static_cast<Slot>(i * kSlotCount / kHubs));
    if (shard != nullptr) hubs[i] = routing.nodes[shard->contact].address;
  }
  for (std::size_t i = 0; i < kHubs; ++i) {
    if (hubs[i] == hubs_[i]) continue;
    for (const Address& hub : {hubs[i], hubs_[i]}) {
      if (const auto entry = uplinks_.extract(hub)) links_.close(entry.mapped().link);
    }
    redial_at_ = {};
  }
  hubs_ = std::move(hubs);
}

const Address& Broadcaster::hub_of(std::string_view channel) const {
  return hubs_[commands::lane_of(channel)];
}

Broadcaster::Uplink* Broadcaster::uplink_to(const Address& hub) {
  if (hub.port == 0) return nullptr;
  const auto [entry, fresh] = uplinks_.try_emplace(hub);
  Uplink& uplink = entry->second;
  if (!fresh) return &uplink;
  uplink.link = links_.connect(hub, Purpose::kBroadcast);
  for (const bool pattern : {false, true}) {
    for (const std::string& name : wanted_[pattern]) {
      if (pattern || hub_of(name) == hub) tell(uplink, name, pattern, true);
    }
  }
  return &uplink;
}

void Broadcaster::tell(Uplink& uplink, std::string_view name, bool pattern, bool wanted) {
  ++uplink.unanswered;
  send(uplink.link, encoded(Frame(Want{name, pattern, wanted})));
}

void Broadcaster::send(LinkId link, std::string_view frame) {
  std::string size;
  ByteWriter(size).fixed<std::uint64_t>(frame.size());
  links_.send(link, size, frame);
}

void Broadcaster::publish(std::string_view channel, std::string_view message, commands::MessageId id) {
  const Uplink* const uplink = uplink_to(hub_of(channel));
  if (uplink == nullptr) return;
  if (links_.unsent(uplink->link) < kMaxUnsent)
    return send(uplink->link, encoded(Frame(Message{channel, message, id.origin, id.number})));
  ++stats_.broadcasts_dropped;
}

void Broadcaster::set_interest(std::string_view name, bool pattern, bool wanted) {
  for (const Address& hub : pattern ? std::set(hubs_.begin(), hubs_.end()) : std::set{hub_of(name)}) {
    if (Uplink* const uplink = uplink_to(hub)) tell(*uplink, name, pattern, wanted);
  }
  if (wanted) {
    wanted_[pattern].emplace(name);
  } else {
    wanted_[pattern].erase(std::string(name));
  }
}

bool Broadcaster::settled() const {
  return std::ranges::all_of(uplinks_, [](const auto& entry) { return entry.second.unanswered == 0; });
}

Instant Broadcaster::tick(Instant now) {
  if (now < redial_at_) return redial_at_;
  redial_at_ = kNever;
  if (wanted_[0].empty() && wanted_[1].empty()) return kNever;
  for (const Address& hub : hubs_) uplink_to(hub);
  return kNever;
}

std::size_t Broadcaster::on_link_input(LinkId link, std::string_view bytes) {
  const auto uplink = std::ranges::find(uplinks_, link, [](const auto& entry) { return entry.second.link; });
  for (std::size_t used = 0;;) {
    ByteReader in(bytes.substr(used));
    const std::string_view body = in.raw(in.fixed<std::uint64_t>());
    if (!in.ok()) return used;
    used = bytes.size() - in.left();
    const std::optional<Frame> frame = decoded<Frame>(body);
    if (!frame) continue;  // From a later version.
    std::visit(Overloaded{[&](const Want& want) {
                            Audiences& audiences = audiences_[want.pattern];
                            const auto audience = audiences.try_emplace(std::string(want.name)).first;
                            want.wanted ? void(audience->second.insert(link))
                                        : void(audience->second.erase(link));
                            if (audience->second.empty()) audiences.erase(audience);
                            send(link, encoded(Frame(Noted{})));
                          },
                          [&](const Noted&) {
                            if (uplink != uplinks_.end()) --uplink->second.unanswered;
                          },
                          [&](const Message& message) {
                            if (uplink == uplinks_.end()) return forward(link, message.channel, body);
                            deliver_(message.channel, message.text, {message.origin, message.number});
                          }},
               *frame);
  }
}

void Broadcaster::forward(LinkId from, std::string_view channel, std::string_view frame) {
  std::set<LinkId> receivers;
  if (const auto audience = audiences_[0].find(channel); audience != audiences_[0].end())
    receivers = audience->second;
  for (const auto& [pattern, audience] : audiences_[1]) {
    if (commands::glob_match(pattern, channel)) receivers.insert(audience.begin(), audience.end());
  }
  receivers.erase(from);  // It has served its own subscribers.
  for (const LinkId receiver : receivers) {
    if (links_.unsent(receiver) < kMaxUnsent) {
      send(receiver, frame);
    } else {
      ++stats_.broadcasts_dropped;
    }
  }
}

void Broadcaster::on_link_closed(LinkId link) {
  if (std::erase_if(uplinks_, [&](const auto& entry) { return entry.second.link == link; }) > 0) {
    redial_at_ = std::min(redial_at_, os::now() + kRedialAfter);
    return;
  }
  for (Audiences& audiences : audiences_) {
    for (auto& [name, audience] : audiences) audience.erase(link);
    std::erase_if(audiences, [](const auto& entry) { return entry.second.empty(); });
  }
}

}  // namespace quorate::node

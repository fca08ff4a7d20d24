// What a hub says to gateways' listeners. The simulator of messages has the real one, with its rounds and its
// roster. Here every node has the whole log, as late as the cluster brings it.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/overloaded.h"
#include "messaging/frames.h"

namespace quorate::sim::gateways {

class Hub {
 public:
  using Send = std::function<void(std::uint64_t link, messaging::Frame::Body body)>;

  explicit Hub(Send send) : send_(std::move(send)) {}

  // Unless the log `reaches` back, a listener starts at its end. A new one starts behind all that is
  // `committed`, however late this node is, since a real hub has all that anyone has heard of (P1).
  void take(std::uint64_t link, const messaging::Frame::Body& body, bool leads, bool reaches,
            messaging::Place committed) {
    namespace frame = messaging::frame;
    const bool listens = listeners_.contains(link);
    const auto start = [&](const frame::Listen& listen) {
      listeners_.erase(link);
      if (!leads) return send_(link, frame::Dismissed{});
      listeners_[link] = std::ranges::any_of(listen.wants, &frame::Want::subscribers);
      const messaging::Place from = !listen.from ? committed
                                    : reaches    ? *listen.from
                                                 : std::max(*listen.from, end());
      send_(link, frame::Started{listen.ask.serial, {listen.ask.serial, from}});
      for (auto next = log_.upper_bound(from); next != log_.end(); ++next) forward(link, *next);
      send_(link, frame::Heartbeat{listen.ask.serial, end()});
      send_(link, frame::Counted{listen.ask.serial});
    };
    const auto note = [&](const frame::Want& want) {
      listeners_[link] = want.subscribers != 0;
      if (want.serial != 0) send_(link, frame::Noted{want.serial, end()});
      send_(link, frame::Counted{want.change});
    };
    std::visit(Overloaded{start, [&](const frame::Want& want) { listens ? note(want) : void(); },
                          [&](const frame::Ask& ask) {
                            listens ? send_(link, frame::Heartbeat{ask.serial, end()}) : void();
                          },
                          [&](const auto& /*leave*/) { listeners_.erase(link); }},
               body);
  }

  void append(messaging::Place place, const messaging::Post& post) {
    const auto& entry = *log_.emplace(place, encoded(post)).first;
    for (const auto& [link, wants] : listeners_) forward(link, entry);
  }

 private:
  messaging::Place end() const { return log_.empty() ? messaging::Place() : log_.rbegin()->first; }
  void forward(std::uint64_t link, const std::pair<const messaging::Place, std::string>& entry) {
    if (listeners_.at(link)) send_(link, messaging::frame::Delivery{entry.first, 0, entry.second});
  }

  const Send send_;
  std::map<messaging::Place, std::string> log_;
  std::map<std::uint64_t, bool> listeners_;  // By link: whether it wants the simulator's one channel.
};

}  // namespace quorate::sim::gateways

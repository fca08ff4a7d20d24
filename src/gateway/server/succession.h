// One gateway's end of its replacement by another. The old one passes on its listening sockets, and serves on
// them until the new one says that it does. Then it passes on its clients.
#pragma once

#include <functional>

#include "gateway/clients/handover.h"
#include "gateway/server/channel.h"
#include "gateway/server/sockets.h"

namespace quorate::gateway {

class Succession final : Handover::Peer {
 public:
  // Accepts a connection, and shows its client to `introduce` before that gets its input.
  using TakeIn =
      std::function<void(Sockets::Passed passed, const std::function<void(SocketUser&)>& introduce)>;

  Succession(net::Loop& loop, os::Fd socket, Clients& clients, TakeIn take_in = {})
      : channel_(loop, std::move(socket)), handover_(clients, *this), take_in_(std::move(take_in)) {}

  // For the old gateway.
  void offer(std::vector<os::Fd> listeners);
  bool is_replaced() const { return replaced_; }

  // For the new one.
  std::vector<os::Fd> take_listeners() { return std::move(listeners_); }
  bool is_briefed() const { return handover_.is_briefed(); }
  bool doubts_seeds() const { return handover_.doubts_seeds(); }
  void report_serving() { channel_.send({Channel::Frame::Kind::kServing}); }

  // No further client is passed. It ends once those that are under way have arrived.
  void wind_up();
  bool has_ended() const { return ended_; }
  // Acts on all that has come, but for clients. So it may be called in the middle of a request.
  void catch_up();
  // Call it before each turn of the gateway. It returns when it is next due.
  Instant tick(Instant now);

 private:
  void send(std::string message, Socket* socket) override;
  bool has_room() const override { return !channel_.has_unsent(); }
  void take(Channel::Frame frame);

  Channel channel_;
  Handover handover_;
  const TakeIn take_in_;  // Only the new gateway has one.
  std::vector<os::Fd> listeners_;
  std::vector<Channel::Frame> postponed_;
  bool replaced_ = false;
  bool ended_ = false;
  Instant wound_up_by_ = kNever;  // The other gateway may be frozen.
};

}  // namespace quorate::gateway

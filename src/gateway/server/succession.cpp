#include "gateway/server/succession.h"

#include "os/clock.h"

namespace quorate::gateway {
namespace {

using FrameKind = Channel::Frame::Kind;

constexpr Duration kTimeToWindUp = 10s;

}  // namespace

void Succession::offer(std::vector<os::Fd> listeners) {
  channel_.send({.kind = FrameKind::kListeners, .sockets = std::move(listeners)});
  handover_.brief();
}

void Succession::send(std::string message, Socket* socket) {
  Channel::Frame frame{FrameKind::kHandover, std::move(message)};
  if (socket != nullptr) {
    Sockets::Passed passed = Sockets::pass(*socket);
    frame.input = std::move(passed.input);
    frame.sockets.push_back(std::move(passed.socket));
  }
  channel_.send(std::move(frame));
}

void Succession::wind_up() {
  if (wound_up_by_ != kNever) return;
  wound_up_by_ = os::now() + kTimeToWindUp;
  take_in_ ? channel_.send({FrameKind::kNoMore}) : handover_.keep_clients();
}

void Succession::take(Channel::Frame frame) {
  switch (frame.kind) {
    case FrameKind::kListeners:
      listeners_ = std::move(frame.sockets);
      return;
    case FrameKind::kServing:
      replaced_ = true;
      if (wound_up_by_ == kNever) handover_.pass_clients();
      return;
    case FrameKind::kHandover:
      if (frame.sockets.empty() || !take_in_) return handover_.take(frame.body, nullptr);
      return take_in_({std::move(frame.sockets.front()), std::move(frame.input)},
                      [&](SocketUser& client) { handover_.take(frame.body, &client); });
    case FrameKind::kNoMore:
      return wind_up();
  }
}

void Succession::catch_up() {
  channel_.read();
  while (std::optional<Channel::Frame> frame = channel_.receive()) {
    const bool is_news = frame->kind == FrameKind::kHandover && frame->sockets.empty();
    is_news ? take(std::move(*frame)) : postponed_.push_back(std::move(*frame));
  }
}

Instant Succession::tick(Instant now) {
  for (catch_up(); !postponed_.empty();) {
    for (Channel::Frame& frame : std::exchange(postponed_, {})) take(std::move(frame));
  }
  channel_.flush();
  const bool all_sent = !take_in_ && wound_up_by_ != kNever && !channel_.has_unsent();
  ended_ = channel_.has_ended() || all_sent || now >= wound_up_by_;
  if (ended_) return now;
  const Duration pause = handover_.turn();
  return now + (channel_.has_unsent() ? 1ms : pause);
}

}  // namespace quorate::gateway

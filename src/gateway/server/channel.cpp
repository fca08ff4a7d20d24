#include "gateway/server/channel.h"

#include "os/unix_socket.h"

namespace quorate::gateway {

Channel::Channel(net::Loop& loop, os::Fd socket)
    : watch_(loop, std::move(socket), [this](std::uint32_t) { read(); }) {}

void Channel::send(Frame frame) {
  frame.socket_count = frame.sockets.size();
  unsent_.push_back({encoded(encoded(frame)), std::move(frame.sockets)});
  flush();
}

void Channel::flush() {
  for (; !unsent_.empty(); unsent_.pop_front()) {
    auto& [bytes, sockets] = unsent_.front();
    const std::size_t sent = os::send_with_descriptors(watch_.fd(), bytes, sockets);
    if (sent > 0) sockets.clear();
    if (!bytes.erase(0, sent).empty()) return;
  }
}

void Channel::read() {
  // Each read ends at a client's socket. The kernel holds fewer of them than this.
  constexpr int kReadsPerTurn = 512;
  for (int reads = 0; reads < kReadsPerTurn && !ended_; ++reads) {
    const std::size_t before = input_.size();
    ended_ = !os::receive_with_descriptors(watch_.fd(), input_, sockets_);
    if (input_.size() == before) break;
  }
}

std::optional<Channel::Frame> Channel::receive() {
  ByteReader reader(input_);
  const std::string_view bytes = reader.string();
  if (!reader.ok()) return std::nullopt;
  std::optional<Frame> frame = decoded<Frame>(bytes);
  input_.erase(0, input_.size() - reader.left());
  // Without all of its descriptors, a frame would take another client's socket for its own.
  if (!frame || frame->socket_count > sockets_.size()) {
    ended_ = true;
    input_.clear();
    return std::nullopt;
  }
  for (; frame->sockets.size() < frame->socket_count; sockets_.pop_front())
    frame->sockets.push_back(std::move(sockets_.front()));
  return frame;
}

}  // namespace quorate::gateway

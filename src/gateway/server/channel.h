// Frames and descriptors between two gateways on one machine, in order, with no waiting.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "net/loop.h"

namespace quorate::gateway {

class Channel {
 public:
  struct Frame {
    // Gateways of different releases read these numbers.
    enum class Kind : std::uint8_t {
      kListeners,  // From the old gateway, with its listening sockets.
      kServing,    // From the new one, which accepts connections now.
      kHandover,   // The body is a Handover's. A client's socket comes with its unconsumed input.
      kNoMore,     // From the new one, which takes no further clients.
    };

    Kind kind{};
    std::string body;
    std::string input;
    std::uint32_t socket_count = 0;  // The channel sets it.
    QUORATE_FIELDS(kind, body, input, socket_count)

    std::vector<os::Fd> sockets;
  };

  Channel(net::Loop& loop, os::Fd socket);

  void send(Frame frame);
  // Call it soon again while anything is unsent.
  void flush();
  bool has_unsent() const { return !unsent_.empty(); }

  // The loop calls it too, whenever input has come.
  void read();
  std::optional<Frame> receive();
  // The other gateway has closed it. receive() still gives what came before.
  bool has_ended() const { return ended_; }

 private:
  struct Unsent {
    std::string bytes;
    std::vector<os::Fd> sockets;
  };

  net::ReadWatch watch_;
  std::deque<Unsent> unsent_;
  std::string input_;
  std::deque<os::Fd> sockets_;
  bool ended_ = false;
};

}  // namespace quorate::gateway

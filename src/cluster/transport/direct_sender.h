// Turns messages into datagrams that go straight to their addressees, and queues those for this node itself.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "cluster/output.h"
#include "cluster/state/local_map.h"
#include "cluster/wire/messages.h"

namespace quorate::cluster {

struct Delivery {
  Sender from;
  Message message;
};

class DirectSender {
 public:
  explicit DirectSender(const LocalMap& map) : map_(map) {}

  Header header() const;
  void send(const NodeId& to, const Message& message) { send(std::span(&to, 1), message); }
  void send(std::span<const NodeId> to, const Message& message);  // Skips nodes that the map lacks.
  void send_to_address(const Address& to, const Message& message);
  void reply(const Sender& to, const Message& message, const Header& as);

  bool has_loopback() const { return !loopback_.empty(); }
  Delivery take_loopback();
  std::vector<Datagram> take_datagrams() { return std::exchange(datagrams_, {}); }

 private:
  void emit(const Address& to, std::uint64_t key, RunId run, bool follows_run, std::string_view head,
            std::span<const std::string> bodies);

  const LocalMap& map_;
  std::vector<Datagram> datagrams_;
  std::deque<Delivery> loopback_;
};

}  // namespace quorate::cluster

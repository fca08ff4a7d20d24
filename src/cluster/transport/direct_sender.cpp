#include "cluster/transport/direct_sender.h"

#include "base/check.h"
#include "cluster/wire/barred.h"
#include "cluster/wire/datagram.h"
#include "cluster/wire/fragments.h"

namespace quorate::cluster {

Header DirectSender::header() const {
  return {.cluster = map_.cluster,
          .node = map_.id,
          .run = map_.run,
          .version = map_.self().version,
          .roll = map_.roll().number,
          .level = map_.level(),
          .highest_level = map_.self().highest_level};
}

void DirectSender::emit(const Address& to, std::uint64_t key, RunId run, bool follows_run,
                        std::string_view head, std::span<const std::string> bodies) {
  for (const std::string& body : bodies) {
    std::string bytes = make_datagram(key, head, body);
    QUORATE_CHECK(bytes.size() <= kMaxDatagram);
    datagrams_.push_back({to, std::move(bytes), run, follows_run});
  }
}

void DirectSender::send(std::span<const NodeId> to, const Message& message) {
  if (!may_send_unasked(map_, message)) return;
  const std::string head = encoded(header());
  const std::vector<std::string> bodies = datagram_bodies(message);
  for (const NodeId& node : to) {
    if (node == map_.id) {
      loopback_.push_back({Sender{header(), map_.self().address}, message});
    } else if (const NodeEntry* entry = map_.node(node)) {
      emit(entry->address, key_of(node), entry->run, true, head, bodies);
    }
  }
}

void DirectSender::send_to_address(const Address& to, const Message& message) {
  if (may_send_unasked(map_, message)) emit(to, 0, {}, false, encoded(header()), datagram_bodies(message));
}

void DirectSender::reply(const Sender& to, const Message& message, const Header& as) {
  if (to.node == map_.id && to.run == map_.run) {
    loopback_.push_back({Sender{as, map_.self().address}, message});
  } else {
    emit(to.address, key_of(to.node), to.run, false, encoded(as), datagram_bodies(message));
  }
}

Delivery DirectSender::take_loopback() {
  Delivery delivery = std::move(loopback_.front());
  loopback_.pop_front();
  return delivery;
}

}  // namespace quorate::cluster

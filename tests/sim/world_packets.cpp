// How the world carries datagrams, knocks and connections between its machines.
#include "base/check.h"
#include "sim/words.h"
#include "sim/world.h"

namespace quorate::sim {

Machine* World::at(const Address& address) {
  return address.port >= by_port_.size() || by_port_[address.port] == kNobody
             ? nullptr
             : &machines_[by_port_[address.port]];
}

void World::send(Process& from, cluster::Datagram datagram) {
  QUORATE_CHECK(datagram.bytes.size() <= cluster::kMaxDatagram);
  bus_bytes_[from.number()] += datagram.bytes.size();
  const Machine* target = at(datagram.to);
  if (target == nullptr || (filter && !filter(from.number(), target->number, datagram.bytes))) return;
  const auto passage =
      network.pass(from.number(), target->number, 1ULL << kind_of(datagram.bytes), datagram.bytes.size());
  if (stage.tracing(Detail::kPackets)) {
    stage.trace(Detail::kPackets, from.number(), "      to n{}{}: {}", target->number,
                passage ? "" : " (lost)", words(message_in(datagram.bytes)));
  }
  if (!passage) return;
  const Address& source = machines_[from.number()].address;
  if (passage->twice) {
    stage.after(passage->delay + stage.any_scale(10us, 2s),
                [=, this, &from] { deliver(from, source, datagram); });
  }
  stage.after(passage->delay, [this, &from, source, datagram = std::move(datagram)]() mutable {
    deliver(from, source, std::move(datagram));
  });
}

void World::deliver(Process& from, const Address& source, cluster::Datagram datagram) {
  const Machine* target = at(datagram.to);
  if (target == nullptr || !target->powered) return;
  if (target->process != nullptr) return target->process->receive(source, std::move(datagram.bytes));
  // Linux limits the rate of these refusals.
  const auto back = network.pass(target->number, from.number(), kDatagrams);
  if (back && stage.random.chance(0.5))
    stage.after(back->delay, [&from, to = datagram.to] { from.refused(to); });
}

void World::knock(Process& from, const Address& to) {
  const Machine* target = at(to);
  if (target == nullptr) return;
  const auto out = network.pass(from.number(), target->number, kLinkPackets);
  const auto back = network.pass(target->number, from.number(), kLinkPackets);
  if (!out || !back) return;
  stage.after(out->delay, [this, &from, to, target, delay = back->delay] {
    if (target->powered && target->process == nullptr) stage.after(delay, [&from, to] { from.refused(to); });
  });
}

Socket& World::new_socket(NodeNumber node) {
  return sockets_.emplace_back(stage, network, node, plan.link_window);
}

void World::dial(Socket& socket, const Address& to) {
  const Machine* first_target = at(to);
  socket.connect(first_target == nullptr ? 0 : first_target->number, [this, to]() -> Socket::Greeting {
    const Machine* target = at(to);
    if (target == nullptr || !target->powered) return {};
    return {true, target->process == nullptr ? nullptr : &target->process->data().accept()};
  });
}

}  // namespace quorate::sim

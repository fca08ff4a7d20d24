#include "node/bus/datagram_port.h"

#include <linux/errqueue.h>
#include <sys/epoll.h>

#include <algorithm>

#include "os/clock.h"

namespace quorate::node {
namespace {

constexpr int kSocketBufferBytes = 4 << 20;
constexpr unsigned kBatch = 16;
constexpr unsigned kBatchesPerTurn = 32;
constexpr int kSendAttempts = 4;
// After that a translated address may have lapsed, so datagrams go to the name as well.
constexpr Duration kSightingIsSureFor = 1s;
constexpr std::size_t kMaxPeers = 16384;
constexpr std::size_t kLargestDatagram = cluster::kMaxDatagram + DatagramAuth::kOverhead;
static_assert(kLargestDatagram <= 1280 - 48);

// Answers go to a datagram's source, which address translation may have given any port. The port for clients
// is a guess, and only for the log.
Address node_with_bus_at(const Address& source) {
  const int port = source.port > kBusPortOffset ? source.port - kBusPortOffset : source.port;
  return Address{source.host, static_cast<std::uint16_t>(port)}.with_bus(source);
}

}  // namespace

DatagramPort::DatagramPort(net::Loop& loop, os::Fd socket, std::string_view secret, RunId run,
                           net::Resolver& resolver, BusStats& stats, Events events)
    : socket_(loop, std::move(socket),
              [this](std::uint32_t ready) {
                if ((ready & EPOLLERR) != 0) read_refusals();
                if ((ready & EPOLLIN) != 0) receive_some();
              }),
      auth_(secret, run.value),
      resolver_(resolver),
      stats_(stats),
      events_(std::move(events)) {
  os::set_option(socket_.fd(), SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  os::set_option(socket_.fd(), SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  os::set_option(socket_.fd(), IPPROTO_IP, IP_RECVERR, 1);
  os::set_option(socket_.fd(), IPPROTO_IPV6, IPV6_RECVERR, 1);
}

DatagramPort::Peer& DatagramPort::peer_at(const os::Endpoint& endpoint) {
  if (peers_.size() >= kMaxPeers) peers_.clear();
  return peers_[absl::string_view(reinterpret_cast<const char*>(endpoint.get()), endpoint.size())];
}

void DatagramPort::send(const cluster::Datagram& datagram, Instant now) {
  const auto endpoint = resolver_.find(datagram.to.bus(), now);
  if (const auto* seen = datagram.follows_run ? book_.elsewhere(datagram.run, endpoint) : nullptr) {
    send_to(seen->from, datagram, now);
    if (now < seen->at + kSightingIsSureFor) return;
  }
  if (!endpoint) return;
  send_to(*endpoint, datagram, now);
  if (datagram.run) return;
  // A seed's name may stand for many nodes, and its first address be a dead one's or this node's own.
  for (const os::Endpoint& other : resolver_.others(datagram.to.bus()))
    transmit(other, auth_.close(peer_at(other).name, datagram.bytes, now));
}

void DatagramPort::send_to(const os::Endpoint& endpoint, const cluster::Datagram& datagram, Instant now) {
  Peer& peer = peer_at(endpoint);
  if (datagram.run && std::exchange(peer.run, datagram.run) != datagram.run) {
    peer.name = datagram.run.value;
    std::erase_if(peer.spellings, std::mem_fn(&Address::bus_has_name));  // The address has passed to another.
  }
  if (std::ranges::count(peer.spellings, datagram.to) == 0) peer.spellings.push_back(datagram.to);
  transmit(endpoint, auth_.close(peer.name, datagram.bytes, now));
}

// The kernel reports an earlier datagram's refusal by failing the next call, whoever that is for.
void DatagramPort::transmit(const os::Endpoint& to, std::string_view datagram) {
  for (int attempt = 0; attempt < kSendAttempts; ++attempt) {
    if (::sendto(socket_.fd(), datagram.data(), datagram.size(), 0, to.get(), to.size()) < 0) continue;
    stats_.datagrams_sent += 1;
    stats_.bytes_sent += datagram.size();
    return;
  }
}

void DatagramPort::receive_some() {
  struct Place {
    std::array<char, kLargestDatagram> bytes;
    sockaddr_in6 from;
    iovec span;
  };
  std::array<Place, kBatch> places;
  std::array<mmsghdr, kBatch> messages;
  for (unsigned batch = 0; batch < kBatchesPerTurn; ++batch) {
    for (unsigned i = 0; i < kBatch; ++i) {
      Place& place = places[i];
      place.span = {place.bytes.data(), place.bytes.size()};
      messages[i] = {{&place.from, sizeof place.from, &place.span, 1}};
    }
    const int count = ::recvmmsg(socket_.fd(), messages.data(), kBatch, 0, nullptr);
    for (int i = 0; i < count; ++i) {
      handle({reinterpret_cast<sockaddr*>(&places[i].from), messages[i].msg_hdr.msg_namelen},
             {places[i].bytes.data(), messages[i].msg_len});
    }
    if (count < 0 ? errno == EAGAIN : std::cmp_less(count, kBatch)) return;
  }
}

void DatagramPort::handle(const os::Endpoint& from, std::string_view datagram) {
  stats_.datagrams_received += 1;
  stats_.bytes_received += datagram.size();
  const Instant now = os::now();
  const DatagramAuth::Opened opened = auth_.open(datagram, now);
  switch (opened.verdict) {
    using enum DatagramAuth::Opened::Verdict;
    case kRejected:
      stats_.datagrams_rejected += 1;
      if (!opened.other_secret) return;
      stats_.last_unsigned_from.set(from.address().text());
      stats_.datagrams_unsigned += 1;
      return;
    case kMisnamed:
      return transmit(from, opened.bounce);
    case kReturned:
      peer_at(from).name = opened.sender;
      return transmit(from, auth_.close(opened.sender, opened.payload, now));
    case kFresh:
      peer_at(from).name = opened.sender;
      book_.heard(RunId(opened.sender), from, now);
      return events_.received(node_with_bus_at(from.address()), opened.payload);
  }
}

// A closed port says nothing of a run that is known to be at another.
void DatagramPort::refused(const os::Endpoint& endpoint) {
  const Instant now = os::now();
  const Peer& peer = peer_at(endpoint);
  for (const Address& spelling : peer.spellings) {
    const std::optional<os::Endpoint> answer = resolver_.find(spelling.bus(), now);
    const AddressBook::Sighting* seen = book_.elsewhere(peer.run, answer);
    const bool is_there = seen ? now < seen->at + kSightingIsSureFor && !book_.elsewhere(peer.run, endpoint)
                               : answer && answer->address() == endpoint.address();
    if (is_there) events_.refused(spelling);
  }
}

void DatagramPort::read_refusals() {
  for (unsigned i = 0; i < kBatch * kBatchesPerTurn; ++i) {
    sockaddr_in6 to{};
    alignas(cmsghdr) std::array<char, 256> control;
    msghdr message{&to, sizeof to, nullptr, 0, control.data(), control.size()};
    if (::recvmsg(socket_.fd(), &message, MSG_ERRQUEUE) < 0) break;
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    if (header == nullptr || load<sock_extended_err>(CMSG_DATA(header)).ee_errno != ECONNREFUSED) continue;
    refused({reinterpret_cast<sockaddr*>(&to), message.msg_namelen});
  }
  os::socket_error(socket_.fd());  // Clears an error that did not fit in the queue.
}

}  // namespace quorate::node

#include "drill/network.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <pthread.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/bytes.h"
#include "os/clock.h"

namespace quorate::drill {
namespace {

constexpr std::uint32_t kFirstAddress = 0x0ad50001;  // 10.213.0.1
constexpr std::uint32_t kNetmask = 0xffff0000;
constexpr int kMtu = 1500;
constexpr int kDeviceQueue = 10000;
constexpr Duration kLongestQueue = 200ms;  // Before a capped link.

ifreq request_for(std::string_view device) {
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

void configure(ifreq request, unsigned long setting) {
  const os::Fd control(os::checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "opening a socket"));
  os::checked(::ioctl(control.get(), setting, &request), "setting up a test host's link");
}

void set_address(std::string_view device, unsigned long setting, std::uint32_t address) {
  ifreq request = request_for(device);
  store(&request.ifr_addr, sockaddr_in{.sin_family = AF_INET, .sin_addr = {htonl(address)}});
  configure(request, setting);
}

void bring_up(std::string_view device) {
  ifreq request = request_for(device);
  request.ifr_flags = IFF_UP;
  configure(request, SIOCSIFFLAGS);
}

void enter(const os::Fd& space) { os::checked(::setns(space.get(), CLONE_NEWNET), "entering a test host"); }

}  // namespace

Network::Network(std::size_t hosts, std::uint64_t seed) : random_(seed) {
  for (std::size_t host = 0; host <= hosts; ++host) hosts_.push_back(enter_new_host(host));
  thread_ = std::jthread([this](const std::stop_token& stop) { relay(stop); });
  // A relay that waited its turn on a busy machine would delay every link, by seconds once its queues fill.
  const sched_param lowest{.sched_priority = 1};
  ::pthread_setschedparam(thread_.native_handle(), SCHED_FIFO, &lowest);
}

Network::Host Network::enter_new_host(std::size_t number) {
  os::checked(::unshare(CLONE_NEWNET), "making a network namespace (network faults need root)");
  Host host{
      os::Fd(os::checked(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "opening a namespace")),
      os::Fd(os::checked(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "opening /dev/net/tun"))};
  ifreq request = request_for("drill");
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  os::checked(::ioctl(host.device.get(), TUNSETIFF, &request), "making a tun device");
  request.ifr_qlen = kDeviceQueue;
  configure(request, SIOCSIFTXQLEN);
  set_address("drill", SIOCSIFADDR, kFirstAddress + number);
  set_address("drill", SIOCSIFNETMASK, kNetmask);
  bring_up("drill");
  bring_up("lo");
  return host;
}

std::string Network::address(std::size_t host) {
  const std::uint32_t bits = kFirstAddress + host;
  return fmt::format("{}.{}.{}.{}", bits >> 24, bits >> 16 & 255, bits >> 8 & 255, bits & 255);
}

void Network::on_host(std::size_t host, const std::function<void()>& action) const {
  enter(hosts_.at(host).space);
  action();
  enter(hosts_.back().space);
}

void Network::add(Damage damage) {
  const std::lock_guard lock(mutex_);
  harms_.push_back({std::move(damage), os::now()});
}

void Network::repair() {
  const std::lock_guard lock(mutex_);
  harms_.clear();
}

void Network::relay(const std::stop_token& stop) {
  const os::Fd poller(os::checked(::epoll_create1(EPOLL_CLOEXEC), "making the relay"));
  for (std::size_t host = 0; host < hosts_.size(); ++host) {
    epoll_event interest{EPOLLIN, {.u64 = host}};
    os::checked(::epoll_ctl(poller.get(), EPOLL_CTL_ADD, hosts_[host].device.get(), &interest),
                "watching a link");
  }
  std::array<epoll_event, 64> ready;
  std::array<char, kMtu> packet;
  while (!stop.stop_requested()) {
    const int count = ::epoll_wait(poller.get(), ready.data(), ready.size(), in_flight_.empty() ? 50 : 1);
    for (int i = 0; i < count; ++i) {
      const std::size_t from = ready[i].data.u64;
      const ssize_t size = ::read(hosts_[from].device.get(), packet.data(), packet.size());
      if (size > 0) route(from, {packet.data(), static_cast<std::size_t>(size)});
    }
    const auto due = in_flight_.upper_bound(os::now());
    std::for_each(in_flight_.begin(), due, [&](const auto& entry) {
      const Packet& arriving = entry.second;
      std::ignore = ::write(hosts_[arriving.to].device.get(), arriving.bytes.data(), arriving.bytes.size());
    });
    in_flight_.erase(in_flight_.begin(), due);
  }
}

void Network::route(std::size_t from, std::string_view packet) {
  if (packet.size() < sizeof(iphdr)) return;
  const auto header = load<iphdr>(packet.data());
  const std::size_t to = ntohl(header.daddr) - kFirstAddress;
  if (header.version != IPVERSION || to >= hosts_.size()) return;

  const Instant now = os::now();
  Instant arrival = now;
  const std::lock_guard lock(mutex_);
  for (auto& [damage, since, queue_empty_at] : harms_) {
    if (!damage.from.contains(from) || !damage.to.contains(to)) continue;
    if (damage.datagrams_only && header.protocol != IPPROTO_UDP) continue;
    if ((damage.streams_only && header.protocol != IPPROTO_TCP) || packet.size() <= damage.larger_than)
      continue;
    if (damage.flap > 0ms && (now - since) / damage.flap % 2 == 1) continue;
    if (random_.chance(damage.loss)) return;
    if (damage.bytes_per_second > 0) {
      if (queue_empty_at > now + kLongestQueue) return;
      queue_empty_at = std::max(queue_empty_at, now) + Duration(1s) * packet.size() / damage.bytes_per_second;
      arrival += queue_empty_at - now;
    }
    arrival += damage.delay + random_.between(0ms, damage.jitter);
    if (random_.chance(damage.duplication)) {
      // Some copies come so late that they belong to an earlier ballot.
      const Duration lag = random_.between(0ms, random_.chance(0.1) ? 3s : 20ms);
      in_flight_.emplace(arrival + lag, Packet{to, std::string(packet)});
    }
  }
  in_flight_.emplace(arrival, Packet{to, std::string(packet)});
}

}  // namespace quorate::drill

#include "os/peer_end.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "os/fd.h"

namespace quorate::os {
namespace {

// Returns the address's family.
int copy_address(int (*query)(int, sockaddr*, socklen_t*), int socket, void* host, std::uint16_t& port) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  if (query(socket, reinterpret_cast<sockaddr*>(&address), &size) < 0) return AF_UNSPEC;
  if (address.ss_family == AF_INET) {
    const auto& v4 = reinterpret_cast<const sockaddr_in&>(address);
    std::memcpy(host, &v4.sin_addr, sizeof v4.sin_addr);
    port = v4.sin_port;
  } else if (address.ss_family == AF_INET6) {
    const auto& v6 = reinterpret_cast<const sockaddr_in6&>(address);
    std::memcpy(host, &v6.sin6_addr, sizeof v6.sin6_addr);
    port = v6.sin6_port;
  }
  return address.ss_family;
}

// See sock_diag(7).
PeerEnd look_up_peer(const inet_diag_req_v2& peer) {
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST}, peer};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
    std::array<char, 512> attributes;
  } answer{};
  const Fd kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!kernel || ::send(kernel.get(), &request, sizeof request, 0) < 0 ||
      ::recv(kernel.get(), &answer, sizeof answer, 0) < 0)
    return PeerEnd::kPerhapsGone;
  // For a peer elsewhere the kernel gives an error, or a listener that has the same port.
  if (answer.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || answer.body.id.idiag_dport != peer.id.idiag_dport)
    return PeerEnd::kPerhapsGone;
  // A close marks the socket as shut before its packet leaves, and takes away the inode only afterwards.
  constexpr int kReadingIsShut = 1;
  int left = static_cast<int>(answer.header.nlmsg_len - NLMSG_LENGTH(sizeof answer.body));
  for (auto* each = reinterpret_cast<rtattr*>(answer.attributes.data()); RTA_OK(each, left);
       each = RTA_NEXT(each, left)) {
    if (each->rta_type == INET_DIAG_SHUTDOWN && (*static_cast<char*>(RTA_DATA(each)) & kReadingIsShut) != 0)
      return PeerEnd::kGone;
  }
  return answer.body.idiag_inode == 0 ? PeerEnd::kGone : PeerEnd::kOnlyReads;
}

}  // namespace

PeerEnd peer_end(int socket) {
  pollfd watched{socket, POLLRDHUP, 0};
  if (::poll(&watched, 1, 0) <= 0) return PeerEnd::kOpen;
  if ((watched.revents & POLLHUP) != 0) return PeerEnd::kGone;
  inet_diag_req_v2 peer{.sdiag_protocol = IPPROTO_TCP,
                        .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  peer.sdiag_family = copy_address(::getsockname, socket, peer.id.idiag_dst, peer.id.idiag_dport);
  if (peer.sdiag_family == AF_UNIX) return PeerEnd::kOnlyReads;  // A full close would have given POLLHUP.
  copy_address(::getpeername, socket, peer.id.idiag_src, peer.id.idiag_sport);
  return look_up_peer(peer);
}

}  // namespace quorate::os

#include "os/unix_socket.h"

#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>

namespace quorate::os {
namespace {

Fd open_abstract(const std::string& name, int (*attach)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{AF_UNIX};
  const std::size_t size = 1 + name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto* const named = reinterpret_cast<const sockaddr*>(&address);
  return attach(socket.get(), named, offsetof(sockaddr_un, sun_path) + size) == 0 ? std::move(socket) : Fd();
}

// Some bytes, with room for descriptors.
struct Parcel {
  iovec data;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(8 * sizeof(int))> control{};
  msghdr message{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

Fd listen_abstract(const std::string& name) {
  Fd socket = open_abstract(name, ::bind);
  return ::listen(socket.get(), SOMAXCONN) == 0 ? std::move(socket) : Fd();
}

Fd connect_abstract(const std::string& name) { return open_abstract(name, ::connect); }

ucred peer_credentials(int socket) {
  ucred peer{.uid = static_cast<uid_t>(-1)};
  socklen_t size = sizeof peer;
  ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}

std::string unix_path_of(int socket) {
  sockaddr_un address{};
  socklen_t size = sizeof address;
  ::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
  return {address.sun_path, ::strnlen(address.sun_path, sizeof address.sun_path)};
}

std::size_t send_with_descriptors(int socket, std::string_view bytes, std::span<const Fd> descriptors) {
  static_assert(sizeof(Fd) == sizeof(int));
  Parcel parcel{{const_cast<char*>(bytes.data()), bytes.size()}};
  parcel.message.msg_controllen = descriptors.empty() ? 0 : CMSG_SPACE(descriptors.size_bytes());
  if (cmsghdr* const header = CMSG_FIRSTHDR(&parcel.message)) {
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  return std::max<ssize_t>(::sendmsg(socket, &parcel.message, MSG_NOSIGNAL), 0);
}

bool receive_with_descriptors(int socket, std::string& bytes, std::deque<Fd>& descriptors) {
  std::array<char, 64 << 10> buffer;
  Parcel parcel{{buffer.data(), buffer.size()}};
  const ssize_t size = ::recvmsg(socket, &parcel.message, MSG_CMSG_CLOEXEC);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  if (const cmsghdr* const header = CMSG_FIRSTHDR(&parcel.message);
      header && header->cmsg_type == SCM_RIGHTS) {
    for (std::size_t at = 0; CMSG_LEN(at) < header->cmsg_len; at += sizeof(int)) {
      int number = 0;
      std::memcpy(&number, CMSG_DATA(header) + at, sizeof number);
      descriptors.emplace_back(number);
    }
  }
  if ((parcel.message.msg_flags & MSG_CTRUNC) != 0) return false;
  bytes.append(buffer.data(), size);
  return true;
}

}  // namespace quorate::os

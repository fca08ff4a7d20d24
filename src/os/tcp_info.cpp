#include "os/tcp_info.h"

#include <linux/tcp.h>  // The C library's header lacks the later fields, and clashes with this one.
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace quorate::os {
namespace {

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? info : tcp_info{};
}

}  // namespace

Duration least_round_trip(int socket) {
  const tcp_info info = info_of(socket);
  return std::chrono::microseconds(
      std::min(info.tcpi_min_rtt, info.tcpi_rtt));  // The first starts at its top.
}

SegmentCounts segment_counts(int socket) {
  const tcp_info info = info_of(socket);
  return {info.tcpi_data_segs_out,
          info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, info.tcpi_dsack_dups)};
}

}  // namespace quorate::os

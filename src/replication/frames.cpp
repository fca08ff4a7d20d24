#include "replication/frames.h"

#include "base/check.h"

namespace quorate::replication::wire {

void send(Host& host, LinkId link, const Frame& frame, std::string_view bytes) {
  thread_local std::string head;  // Only to spare an allocation.
  head.assign(sizeof(std::uint32_t), '\0');
  encode_head(head, frame, bytes.size());
  const std::size_t size = head.size() - sizeof(std::uint32_t) + bytes.size();
  QUORATE_CHECK(size <= kMostFrameBytes);
  store(head.data(), static_cast<std::uint32_t>(size));
  host.send(link, head, bytes);
}

}  // namespace quorate::replication::wire

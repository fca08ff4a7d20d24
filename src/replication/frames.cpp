#include "replication/frames.h"

#include "base/check.h"
#include "base/testing.h"

namespace quorate::replication::wire {

std::optional<Frame> Reader::next(std::string_view& bytes) {
  if (bytes.empty()) return std::nullopt;
  if (missing_ > 0) return continue_batch(bytes);
  ByteReader in(bytes);
  const std::size_t size = in.fixed<std::uint32_t>();
  malformed_ = size > kMaxFrameBytes;
  if (!in.ok() || malformed_) return std::nullopt;
  if (size <= in.left()) {
    std::optional<Frame> frame = decoded<Frame>(in.raw(size));
    malformed_ = !frame;
    bytes = in.rest();
    return frame;
  }

  const std::size_t absent = size - in.left();
  if (size < large_bytes_ || in.varint() != Frame(Batch{}).index()) return std::nullopt;
  decode(in, batch_.round);
  decode(in, batch_.commit);
  decode(in, batch_.sync);
  const std::size_t length = in.varint();
  if (!in.ok() || length != in.left() + absent) return std::nullopt;
  QUORATE_PROBE("batch_taken_in_parts");
  missing_ = length;
  bytes = in.rest();
  return continue_batch(bytes);
}

Batch Reader::continue_batch(std::string_view& bytes) {
  Batch part = bytes.size() < missing_ ? Batch{.commit = batch_.commit} : batch_;
  part.bytes = bytes.substr(0, missing_);
  bytes.remove_prefix(part.bytes.size());
  missing_ -= part.bytes.size();
  return part;
}

void send(Host& host, LinkId link, const Frame& frame, std::string_view bytes) {
  thread_local std::string head;  // Only to spare an allocation.
  head.assign(sizeof(std::uint32_t), '\0');
  encode_head(head, frame, bytes.size());
  const std::size_t size = head.size() - sizeof(std::uint32_t) + bytes.size();
  QUORATE_CHECK(size <= kMaxFrameBytes);
  store(head.data(), static_cast<std::uint32_t>(size));
  host.send(link, head, bytes);
}

}  // namespace quorate::replication::wire

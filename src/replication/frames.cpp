#include "replication/frames.h"

#include "base/check.h"
#include "base/testing.h"

namespace quorate::replication::wire {

namespace {

std::optional<Frame> frame_in(std::string_view body) {
  ByteReader in(body);
  Frame frame;
  decode(in, frame);
  std::visit(
      [&](auto& message) {
        if constexpr (requires { message.bytes; }) message.bytes = in.rest();
      },
      frame);
  return in.ok() ? std::optional(std::move(frame)) : std::nullopt;
}

}  // namespace

std::optional<Frame> Reader::next(std::string_view& bytes) {
  while (!bytes.empty()) {
    if (missing_ > 0) return continue_batch(bytes);
    ByteReader in(bytes);
    const std::size_t size = in.fixed<std::uint32_t>();
    malformed_ = size > kMaxFrameBytes;
    if (!in.ok() || malformed_) break;
    if (size > in.left()) return begin_batch(bytes, size);
    const std::string_view body = in.raw(size);
    bytes = in.rest();
    if (is_later_kind<Frame>(body)) continue;
    std::optional<Frame> frame = frame_in(body);
    malformed_ = !frame;
    return frame;
  }
  return std::nullopt;
}

// `bytes` hold only the start of a frame of that size.
std::optional<Frame> Reader::begin_batch(std::string_view& bytes, std::size_t size) {
  const std::string_view body = bytes.substr(sizeof(std::uint32_t));
  ByteReader in(body);
  if (size < large_bytes_ || in.varint() != Frame(Batch{}).index()) return std::nullopt;
  batch_ = {};
  decode(in, batch_);
  if (!in.ok()) return std::nullopt;
  QUORATE_PROBE("batch_taken_in_parts");
  missing_ = size - (body.size() - in.left());
  bytes = in.rest();
  return continue_batch(bytes);
}

Batch Reader::continue_batch(std::string_view& bytes) {
  Batch part =
      bytes.size() < missing_ ? Batch{.commit = batch_.commit, .doubts_role = batch_.doubts_role} : batch_;
  part.bytes = bytes.substr(0, missing_);
  bytes.remove_prefix(part.bytes.size());
  missing_ -= part.bytes.size();
  return part;
}

void send(Host& host, LinkId link, const Frame& frame, std::string_view bytes) {
  thread_local std::string head;  // Only to spare an allocation.
  head.assign(sizeof(std::uint32_t), '\0');
  ByteWriter writer(head);
  encode(writer, frame);
  const std::size_t size = head.size() - sizeof(std::uint32_t) + bytes.size();
  QUORATE_CHECK(size <= kMaxFrameBytes);
  store(head.data(), static_cast<std::uint32_t>(size));
  host.send(link, head, bytes);
}

}  // namespace quorate::replication::wire

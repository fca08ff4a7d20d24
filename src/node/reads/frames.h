// What a node and a primary exchange for reads that are passed on. A frame is the sizes of its head and its
// body in four bytes each, then the encoded head, then the body. Answers come in the order of the requests.
#pragma once

#include <optional>
#include <string>

#include "base/codec.h"
#include "base/slots.h"
#include "node/links/links.h"

namespace quorate::node::reads {

// Its body is some of one client's requests, as the client sent them.
struct Request {
  std::string user;
  bool resp3 = false;
  std::uint64_t users = 0;  // The replica's digest of them. The primary takes its word only if they agree.
  // For a body that is one SCAN or KEYS: the slots of its commands::Listing.
  std::optional<SlotSet> listed;
  // With those, from a replica to its own primary: the slots that it covers, which must include the shard's.
  std::optional<SlotSet> covered;
  // With no body: the digest of a commands::FunctionChange.
  std::uint64_t change = 0;

  QUORATE_FIELDS(user, resp3, users, listed, covered, change)
};

// Its body is the replies to the first `answered` bytes of the requests.
struct Answer {
  // What the replica should do with the request after those, if there is one.
  enum class Next : std::uint8_t { kSend, kWait, kRedirect };

  std::uint64_t answered = 0;
  Next next = Next::kWait;
  SlotSet listed;              // For KEYS: those of the request's slots that the reply covers.
  bool awaits_change = false;  // The node has refused the request's `change`, and has not run it since.

  QUORATE_FIELDS(answered, next, listed, awaits_change)
};

// A longer request is redirected. A frame's requests stop at this size, and so do its replies, but for the
// last.
inline constexpr std::size_t kMaxBodyBytes = 1 << 20;

template <typename Head>
void send(Links& links, LinkId link, const Head& head, std::string_view body) {
  const std::string fields = encoded(head);
  std::string start;
  ByteWriter out(start);
  out.fixed(static_cast<std::uint32_t>(fields.size()));
  out.fixed(static_cast<std::uint32_t>(body.size()));
  out.raw(fields);
  links.send(link, start, body);
}

template <typename Head>
struct Frame {
  std::optional<Head> head;  // None if it is malformed.
  std::string_view body;
};

// Removes the first frame from `bytes`, if all of it is there.
template <typename Head>
std::optional<Frame<Head>> take_frame(std::string_view& bytes) {
  ByteReader in(bytes);
  const auto head_size = in.fixed<std::uint32_t>();
  const auto body_size = in.fixed<std::uint32_t>();
  const std::string_view head = in.raw(head_size);
  const std::string_view body = in.raw(body_size);
  if (!in.ok()) return std::nullopt;
  bytes = in.rest();
  return Frame<Head>{decoded<Head>(head), body};
}

}  // namespace quorate::node::reads

#include "cluster/wire/datagram.h"

namespace quorate::cluster {
namespace {

constexpr std::uint8_t kFormatBeforeLevels = 1;
constexpr std::uint8_t kFormat = 2;

}  // namespace

std::string make_datagram(std::uint64_t addressee, std::string_view encoded_header, std::string_view body) {
  std::string bytes;
  bytes.reserve(sizeof addressee + sizeof kFormat + encoded_header.size() + body.size());
  ByteWriter out(bytes);
  out.fixed(addressee);
  out.fixed(kFormat);
  out.raw(encoded_header);
  out.raw(body);
  return bytes;
}

std::optional<Envelope> open_datagram(std::string_view bytes) {
  ByteReader in(bytes);
  Envelope envelope{.addressee = in.fixed<std::uint64_t>()};
  const auto format = in.fixed<std::uint8_t>();
  if (format == kFormatBeforeLevels) return Envelope{.header = {.highest_level = 0}};
  decode(in, envelope.header);
  envelope.body = in.rest();
  return in.ok() && format == kFormat ? std::optional(envelope) : std::nullopt;
}

}  // namespace quorate::cluster

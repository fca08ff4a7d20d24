// The layout of a datagram: the key_of() its addressee, or zero for a seed; the wire format's number; a
// Header; and one encoded Message.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cluster/wire/messages.h"

namespace quorate::cluster {

struct Envelope {
  std::uint64_t addressee = 0;
  Header header;  // From a release before protocol levels it has only a `highest_level`, which is zero.
  std::string_view body;
};

std::string make_datagram(std::uint64_t addressee, std::string_view encoded_header, std::string_view body);
std::optional<Envelope> open_datagram(std::string_view bytes);  // None if it is malformed.

}  // namespace quorate::cluster

// A later release: it knows a higher protocol level, and every struct that it sends or stores has a new
// field.
#include "base/codec.h"
#include "base/protocol.h"

quorate::ProtocolLevel quorate::highest_protocol_level() { return 100; }

void quorate::codec_detail::close_struct(std::string& bytes, std::size_t start) {
  bytes += encoded(42);
  bytes.replace(start, 1, encoded(bytes.size() - start - 1));
}

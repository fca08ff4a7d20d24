#include "node/history.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "node/bus/bus.h"

namespace quorate::node {

// Names may hold any bytes, which must neither break a line of the log nor make JSON invalid.
void Recorder::record(cluster::EventKind kind, std::string_view deed) const {
  constexpr std::size_t kLongestDeed = 512;
  bus_.record(kind, absl::CHexEscape(fmt::format("{} ({})", deed.substr(0, kLongestDeed), sender_.text())));
}

}  // namespace quorate::node

// A server's side of base/testing.h. The variable BROKEN_RULES names the switches that are on.
#include <cstdlib>
#include <string_view>

#include "base/testing.h"

unsigned long& quorate::testing::probe_counter(const char* /*name*/) {
  static unsigned long unread = 0;
  return unread;
}

const bool& quorate::testing::broken_switch(const char* name) {
  static constexpr bool kOn = true;
  static constexpr bool kOff = false;
  const char* const rules = std::getenv("BROKEN_RULES");
  return rules != nullptr && std::string_view(rules).find(name) != std::string_view::npos ? kOn : kOff;
}

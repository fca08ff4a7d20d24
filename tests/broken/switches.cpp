// The server's side of base/testing.h: every switch that is compiled into it is on.
#include "base/testing.h"

const bool& quorate::testing::broken_switch(const char* /*name*/) {
  static const bool on = true;
  return on;
}

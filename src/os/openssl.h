// The program has its own OpenSSL, which reads the machine's settings. Those can forbid what the program
// needs.
#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string_view>

namespace quorate::os {

inline void require_openssl(bool allowed, std::string_view what) {
  if (allowed) return;
  throw std::runtime_error(fmt::format(
      "this machine's OpenSSL settings leave no {} for this program, as when they allow only a FIPS "
      "module. Set OPENSSL_CONF to a file that allows the default provider, or to /dev/null",
      what));
}

}  // namespace quorate::os

// Cryptographic hashes, as lower-case hex.
#pragma once

#include <string>
#include <string_view>

namespace quorate::commands {

std::string sha1_hex(std::string_view bytes);
std::string sha256_hex(std::string_view bytes);

}  // namespace quorate::commands

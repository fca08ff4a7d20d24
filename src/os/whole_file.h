// Reads a file that may be absent.
#pragma once

#include <optional>
#include <string>

namespace quorate::os {

// None only if there is no such file. Any other failure throws std::system_error, naming the file.
std::optional<std::string> read_file_if_present(const std::string& path);

}  // namespace quorate::os

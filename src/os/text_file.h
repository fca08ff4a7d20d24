// Small text files that people write: settings, users and secrets. Errors are std::runtime_error, naming the
// file.
#pragma once

#include <string>
#include <string_view>

namespace quorate::os {

// At most 1 MB of UTF-8, less any byte-order mark.
std::string read_text_file(const std::string& path);
// The same, less the white space around it. It must not be empty.
std::string read_secret_file(const std::string& path);

// Removes the first line from `text`, and returns it. A line ends with LF, CRLF or CR.
std::string_view take_line(std::string_view& text);
std::string_view trimmed(std::string_view text);

}  // namespace quorate::os

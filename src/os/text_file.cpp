#include "os/text_file.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "os/fd.h"

namespace quorate::os {
namespace {

constexpr std::size_t kLargestFile = 1 << 20;
constexpr std::string_view kBlanks = " \t\r\n";

}  // namespace

std::string read_text_file(const std::string& path) {
  const Fd file(checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "reading " + path));
  std::string text;
  std::array<char, 4096> block;
  while (const auto size = checked(::read(file.get(), block.data(), block.size()), "reading " + path)) {
    text.append(block.data(), size);
    if (text.size() > kLargestFile) throw std::runtime_error(path + " is larger than 1 MB");
  }
  if (text.find('\0') != std::string::npos)
    throw std::runtime_error(path + " is not UTF-8 text; save it as UTF-8");
  return text.starts_with("\xEF\xBB\xBF") ? text.substr(3) : text;
}

std::string read_secret_file(const std::string& path) {
  std::string secret(trimmed(read_text_file(path)));
  if (secret.empty()) throw std::runtime_error(path + " is empty");
  return secret;
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<std::size_t>(text.size(), 1));
  return line;
}

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kBlanks)));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

}  // namespace quorate::os

#include "tools/admin/table.h"

#include <fmt/core.h>

namespace quorate::tools {

std::string shown(const Json& value) {
  if (value.is_null()) return "-";
  if (!value.is_string()) return value.dump();
  std::string text;
  for (const unsigned char byte : value.get_ref<const std::string&>()) {
    text += byte < 0x20 || byte == 0x7f ? fmt::format("\\x{:02x}", byte)
                                        : std::string(1, static_cast<char>(byte));
  }
  return text;
}

std::string shown_slots(const Json& ranges) {
  constexpr std::size_t kShown = 3;
  std::string text;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    if (index == kShown) return text + fmt::format(",+{} more", ranges.size() - kShown);
    const Json& range = ranges[index];
    text += (index == 0 ? "" : ",") + shown(range.at(0)) +
            (range.at(0) == range.at(1) ? "" : "-" + shown(range.at(1)));
  }
  return text.empty() ? "none" : text;
}

std::string table(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const Row& row : rows) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column)
      line += fmt::format("{:{}}", row[column], widths[column] + 2);
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

}  // namespace quorate::tools

// Text for a terminal.
#pragma once

#include <string>
#include <vector>

#include "tools/admin/admin.h"

namespace quorate::tools {

// A JSON scalar as text, with "-" for null and control characters escaped.
std::string shown(const Json& value);
// [[0, 99], [200, 200]] as "0-99,200", cut short if it is long.
std::string shown_slots(const Json& ranges);

using Row = std::vector<std::string>;
std::string table(const std::vector<Row>& rows);  // With its columns aligned.

}  // namespace quorate::tools

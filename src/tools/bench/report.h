// A run's result, for programs and for people. docs/dev/bench.md describes the fields.
#pragma once

#include <string>

#include "tools/admin/admin.h"
#include "tools/bench/bench.h"

namespace quorate::tools::bench {

Json make_report(const Options& options, const Result& result);
std::string summarize(const Json& report);

}  // namespace quorate::tools::bench

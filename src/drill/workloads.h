// The kinds of object that a drill's clients work on, and the requests that each kind gets.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "check/history.h"

namespace quorate::drill {

// A request is a pattern: commands joined by ';' make a transaction, and words that start with '$' are
// filled in afresh each time.
struct Workload {
  std::string_view name;
  std::vector<std::string_view> reads;  // The first shows all of the object.
  std::vector<std::string_view> writes;
};

const std::vector<Workload>& all_workloads();

// `serial` is different for each request to the object, and grows.
std::vector<check::Command> fill_in(std::string_view pattern, const std::string& object, unsigned serial,
                                    Random& random);

}  // namespace quorate::drill

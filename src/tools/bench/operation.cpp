#include "tools/bench/operation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <span>
#include <stdexcept>

namespace quorate::tools::bench {
namespace {

constexpr std::pair<const char*, const char*> kWorkloads[] = {
    {"tollgate", "set=30,geoadd=15,geosearch=5,get=15,hgetall=10,hset=7,hincrby=5,multi=3,hold=5,incr=5"},
    {"read-heavy", "get=60,hgetall=30,set=7,hset=3"},
};
constexpr unsigned kHeaviest = 10000;
constexpr std::span kMixable(kKinds, kMixableKinds);

}  // namespace

Mix Mix::parse(const std::string& text) {
  std::string list = absl::AsciiStrToLower(text);
  for (const auto& [name, parts] : kWorkloads) {
    if (list == name) list = parts;
  }
  Mix mix;
  for (const auto part : absl::StrSplit(list, ',')) {
    const std::pair<std::string, std::string> assignment = absl::StrSplit(part, absl::MaxSplits('=', 1));
    const auto kind = std::ranges::find(kMixable, assignment.first, &KindInfo::name);
    if (kind == kMixable.end()) {
      throw std::invalid_argument("unknown workload '" + assignment.first + "'. Choose from " + names());
    }
    unsigned& weight = mix.weights[kind - kMixable.begin()] = 1;
    if (assignment.second.empty()) continue;
    if (!absl::SimpleAtoi(assignment.second, &weight) || weight == 0 || weight > kHeaviest) {
      throw std::invalid_argument("a weight is from 1 to 10000, not '" + assignment.second + "'");
    }
  }
  return mix;
}

std::string Mix::names() {
  std::string names;
  for (const auto& workload : kWorkloads) names.append(workload.first).append(", ");
  for (const KindInfo& kind : kMixable) names.append(kind.name).append(", ");
  return names + "or a mix such as get=90,set=10";
}

bool Mix::uses(Table table) const {
  for (std::size_t kind = 0; kind < kMixableKinds; ++kind) {
    if (weights[kind] != 0 && kKinds[kind].table == table) return true;
  }
  return false;
}

}  // namespace quorate::tools::bench

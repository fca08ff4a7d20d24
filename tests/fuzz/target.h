// A parser under test. A crash, a sanitizer's report or a failed QUORATE_CHECK is a finding.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace quorate::fuzz {

struct Target {
  void (*run)(std::string_view input);
  std::vector<std::string> (*seeds)();  // Valid inputs, made by the code that writes them in earnest.
};

extern const Target kRequests;
extern const Target kReplies;
extern const Target kEffects;
extern const Target kPayloads;
extern const Target kFrames;
extern const Target kFiles;
extern const Target kDatagrams;

// An input that stands for several datagrams or blocks has this between them.
inline constexpr std::string_view kSeparator = "\n~~\n";
std::vector<std::string_view> parts_of(std::string_view input);

}  // namespace quorate::fuzz

// fuzz TARGET FOLDER [libFuzzer's options] writes the target's seeds into FOLDER and mutates them.
// fuzz TARGET FILE runs one input.
//
// libFuzzer's runtime is linked to code that GCC compiled, whose coverage callback it does not accept, so the
// one here feeds it through its extra counters.
#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "fuzz/target.h"
#include "sim/stage.h"

namespace {

constexpr std::size_t kCounters = 1 << 16;
[[gnu::used, gnu::section("__libfuzzer_extra_counters")]] std::uint8_t counters[kCounters];
const quorate::fuzz::Target* target = nullptr;

int run_one(const std::uint8_t* bytes, std::size_t size) {
  counters[0] = 1;  // So that a build with no coverage runs too, unguided.
  try {
    target->run({reinterpret_cast<const char*>(bytes), size});
  } catch (const quorate::sim::Violation& violation) {
    fmt::print(stderr, "{}: {}\n", violation.kind, violation.detail);
    std::abort();
  }
  return 0;
}

}  // namespace

extern "C" {

int LLVMFuzzerRunDriver(int* count, char*** words, int (*run)(const std::uint8_t*, std::size_t));

[[gnu::no_sanitize_coverage, gnu::no_sanitize_address]] void __wrap___sanitizer_cov_trace_pc() {
  ++counters[reinterpret_cast<std::uintptr_t>(__builtin_return_address(0)) / 4 % kCounters];
}
void __sanitizer_cov_trace_cmpf(float, float) {}
void __sanitizer_cov_trace_cmpd(double, double) {}
}

std::vector<std::string_view> quorate::fuzz::parts_of(std::string_view input) {
  std::vector<std::string_view> parts;
  for (std::size_t end = 0; (end = input.find(kSeparator)) != std::string_view::npos;) {
    parts.push_back(input.substr(0, end));
    input.remove_prefix(end + kSeparator.size());
  }
  parts.push_back(input);
  return parts;
}

int main(int count, char** words) {
  using namespace quorate::fuzz;  // NOLINT(google-build-using-namespace)
  const std::map<std::string, const Target*> targets{
      {"requests", &kRequests}, {"replies", &kReplies},     {"effects", &kEffects},  {"frames", &kFrames},
      {"files", &kFiles},       {"datagrams", &kDatagrams}, {"payloads", &kPayloads}};
  if (count < 3 || !targets.contains(words[1])) {
    fmt::print(stderr,
               "usage: fuzz requests|replies|effects|frames|files|datagrams FOLDER|FILE [OPTION...]\n");
    return 2;
  }
  target = targets.at(words[1]);
  if (const std::filesystem::path folder = words[2]; !is_regular_file(folder)) {
    create_directories(folder);
    int number = 0;
    for (const std::string& seed : target->seeds())
      std::ofstream(folder / fmt::format("seed-{}", ++number)) << seed;
  }
  words[1] = words[0];
  --count;
  ++words;
  return LLVMFuzzerRunDriver(&count, &words, run_one);
}

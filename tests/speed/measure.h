// What the benchmarks of the keyspace share.
#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <string_view>
#include <vector>

namespace quorate::speed {

inline double resident_bytes() {
  double total = 0, resident = 0;
  std::ifstream("/proc/self/statm") >> total >> resident;
  return resident * ::getpagesize();
}

// A key of 20 bytes.
class Key {
 public:
  explicit Key(std::uint64_t number = 0) {
    for (char* digit = text_ + 20; number != 0; number /= 10) *--digit = static_cast<char>('0' + number % 10);
  }
  std::string_view text() const { return {text_, 20}; }

 private:
  char text_[21] = "driver:0000000000000";
};

// The durations of many short steps.
class Steps {
 public:
  template <typename Step>
  auto time(Step step) {
    const Timer timer{*this};
    return step();
  }

  // Prints the time for each of `operations`, and the longest steps.
  void report(std::string_view name, std::size_t operations) {
    std::ranges::sort(micros_);
    fmt::print("{:<26}{:7.1f} ns each   steps: median {:5.0f} us, p99.9 {:5.0f} us, longest {:6.0f} us\n",
               name, total_ * 1000 / static_cast<double>(operations), micros_[micros_.size() / 2],
               micros_[micros_.size() * 999 / 1000], micros_.back());
    *this = {};
  }

 private:
  struct Timer {
    ~Timer() {
      const std::chrono::duration<float, std::micro> taken = std::chrono::steady_clock::now() - start;
      steps.micros_.push_back(taken.count());
      steps.total_ += taken.count();
    }
    Steps& steps;
    std::chrono::steady_clock::time_point start = std::chrono::steady_clock::now();
  };

  std::vector<float> micros_;
  double total_ = 0;
};

}  // namespace quorate::speed

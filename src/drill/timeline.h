// What a drill did and saw, printed as it happens, and the violations found so far. For one thread.
#pragma once

#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "check/promises.h"

namespace quorate::drill {

class Timeline {
 public:
  explicit Timeline(const std::filesystem::path& copy);

  Instant origin() const { return origin_; }
  Instant from_unix_micros(std::int64_t micros) const { return origin_ + Duration(micros - unix_origin_); }

  void print(const std::string& line);
  void note_at(Instant time, const std::string& text);
  template <typename... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) {
    note_now(fmt::format(format, std::forward<Args>(args)...));
  }

  void add(check::Violation violation);
  const check::Violations& violations() const { return violations_; }

 private:
  void note_now(const std::string& text);

  std::ofstream copy_;
  Instant origin_;
  std::int64_t unix_origin_;
  check::Violations violations_;
};

}  // namespace quorate::drill

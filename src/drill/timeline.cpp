#include "drill/timeline.h"

#include <fmt/chrono.h>

#include <iostream>

#include "os/clock.h"

namespace quorate::drill {

Timeline::Timeline(const std::filesystem::path& copy)
    : copy_(copy), origin_(os::now()), unix_origin_(os::unix_micros()) {}

void Timeline::print(const std::string& line) {
  std::cout << line << std::endl;
  copy_ << line << std::endl;
}

// Wall time is there to match the nodes' logs, and the seconds to match the history.
void Timeline::note_at(Instant time, const std::string& text) {
  const std::int64_t millis = (unix_origin_ + (time - origin_).count()) / 1000;
  print(fmt::format("{:%T}.{:03} {:8.3f}  {}", fmt::gmtime(millis / 1000), millis % 1000,
                    check::seconds(time - origin_), text));
}

void Timeline::note_now(const std::string& text) { note_at(os::now(), text); }

void Timeline::add(check::Violation violation) {
  note("VIOLATION: {}", violation.summary);
  violations_.push_back(std::move(violation));
}

}  // namespace quorate::drill

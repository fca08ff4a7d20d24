// The memory that one piece of work may still take. The work asks before it allocates.
#pragma once

#include <cstddef>
#include <cstdint>

namespace quorate {

class Allowance {
 public:
  struct Exceeded {};

  Allowance() = default;  // It has no limit.
  explicit Allowance(std::size_t bytes) : left_(bytes) {}

  // Each of these throws Exceeded if too little is left.
  void require(std::size_t bytes) const {
    if (bytes > left_) throw Exceeded();
  }
  void take(std::size_t bytes) {
    require(bytes);
    left_ -= bytes;
  }
  // For one more element of a container that doubles, and so holds its elements twice for a moment.
  template <typename Container>
  void take_element_of(const Container& /*container*/) {
    take(2 * sizeof(typename Container::value_type));
  }

 private:
  std::size_t left_ = SIZE_MAX;
};

}  // namespace quorate

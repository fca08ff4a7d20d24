// The memory that one piece of work may still take. The work asks before it allocates.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace quorate {

class Allowance {
 public:
  struct Exceeded {};

  // What the work holds under other limits, such as its reply.
  class Others {
   public:
    virtual std::size_t other_bytes() const = 0;

   protected:
    ~Others() = default;
  };

  Allowance() = default;  // It has no limit.
  explicit Allowance(std::size_t bytes) : own_(bytes) {}
  // The others must outlive the allowance and its copies.
  Allowance(std::size_t bytes, const Others& others, std::size_t with_others)
      : own_(bytes), with_others_(with_others), others_(&others) {}

  // How much the others may still grow, while the work holds `bytes` beyond what it has taken.
  std::size_t left_for_others(std::size_t bytes) const {
    return with_others_ - std::min(with_others_, taken_ + bytes + (others_ ? others_->other_bytes() : 0));
  }

  // Each of these throws Exceeded if too little is left.
  void require(std::size_t bytes) const {
    constexpr std::size_t kNegligible = 64 << 10;
    if (bytes > own_ - taken_ || (taken_ + bytes > kNegligible && left_for_others(bytes) == 0))
      throw Exceeded();
  }
  void take(std::size_t bytes) {
    require(bytes);
    taken_ += bytes;
  }
  // For one more element of a container that doubles, and so holds its elements twice for a moment.
  template <typename Container>
  void take_element_of(const Container& /*container*/) {
    take(2 * sizeof(typename Container::value_type));
  }

 private:
  std::size_t own_ = SIZE_MAX;
  std::size_t with_others_ = SIZE_MAX;
  const Others* others_ = nullptr;
  std::size_t taken_ = 0;
};

}  // namespace quorate

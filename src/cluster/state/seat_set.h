// Some of the seats of one roll.
#pragma once

#include <bit>
#include <cstddef>
#include <string>

namespace quorate::cluster {

class SeatSet {
 public:
  void insert(std::size_t seat) {
    if (bits_.size() <= seat / 8) bits_.resize(seat / 8 + 1);
    bits_[seat / 8] = static_cast<char>(bits_[seat / 8] | 1 << seat % 8);
  }
  bool contains(std::size_t seat) const {
    return seat / 8 < bits_.size() && (bits_[seat / 8] >> seat % 8 & 1) != 0;
  }
  std::size_t size() const {
    std::size_t count = 0;
    for (const char byte : bits_) count += std::popcount(static_cast<unsigned char>(byte));
    return count;
  }

  QUORATE_FIELDS(bits_)

 private:
  std::string bits_;
};

}  // namespace quorate::cluster

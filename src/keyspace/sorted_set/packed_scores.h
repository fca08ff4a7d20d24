// A small sorted set in one allocation, at twelve bytes a member besides its name.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "base/prefetch.h"

namespace quorate::keyspace {

class Mover;

// Three parallel arrays in rank order (scores, where each name is, and a byte of each name's hash) and then
// the names, each after its length, in no order. Changing a score moves no name.
class PackedScores {
 public:
  static constexpr unsigned kMaxMembers = 128;
  static constexpr unsigned kMaxNameSize = 64;

  PackedScores() = default;
  PackedScores(PackedScores&& other) noexcept
      : scores_(other.scores_), count_(std::exchange(other.count_, 0)), name_bytes_(other.name_bytes_) {}
  ~PackedScores() { clear(); }

  unsigned size() const { return count_; }
  std::size_t bytes() const { return count_ * kArrayBytes + name_bytes_; }
  bool has_room_for(std::string_view name) const {
    return count_ < kMaxMembers && name.size() <= kMaxNameSize;
  }
  const double* scores() const { return scores_; }
  // Where a name is: its length, then its bytes.
  const char* record(unsigned rank) const { return names() + offsets()[rank]; }
  static std::string_view name_in(const char* record) {
    return {record + 1, static_cast<std::size_t>(*record)};
  }
  std::string_view name(unsigned rank) const { return name_in(record(rank)); }

  // Starts to load the arrays, and the names if they are short.
  void warm() const { prefetch_bytes(scores_, std::min<std::size_t>(bytes(), count_ * 24)); }

  std::optional<unsigned> rank_of(std::string_view name) const;
  unsigned count_below(double score) const;
  void insert(std::string_view name, double score);
  void set_score(unsigned rank, double score);
  void erase(unsigned rank);
  void clear();
  void relocate(Mover& mover);

 private:
  static constexpr std::size_t kArrayBytes = sizeof(double) + sizeof(std::uint16_t) + 1;

  std::uint16_t* offsets() const { return reinterpret_cast<std::uint16_t*>(scores_ + count_); }
  char* tags() const { return reinterpret_cast<char*>(offsets() + count_); }
  char* names() const { return tags() + count_; }
  unsigned count_before(std::string_view name, double score) const;
  void move(unsigned from, unsigned to);

  double* scores_ = nullptr;
  std::uint16_t count_ = 0;
  std::uint16_t name_bytes_ = 0;
};

}  // namespace quorate::keyspace

// The bytes of the log that are not yet synced, in a region that wraps around.
// The data thread moves the head and the log's thread the tail; both count bytes of the log.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string_view>

namespace quorate::storage {

// Where the log's bytes between two positions lie in a region: before it wraps around, and after.
std::array<std::span<char>, 2> places_in(std::span<char> region, std::uint64_t from, std::uint64_t to);

class Ring {
 public:
  struct Slice {
    std::array<std::string_view, 2> parts;  // Before the ring wraps around, and after.
    std::size_t offset = 0;                 // Of the first, in the region.

    std::size_t size() const { return parts[0].size() + parts[1].size(); }
  };

  explicit Ring(std::span<char> region) : region_(region) {}

  std::size_t capacity() const { return region_.size(); }
  std::uint64_t head() const { return head_; }
  std::uint64_t tail() const { return tail_; }

  // Before either thread uses it.
  void start_at(std::uint64_t position) { head_ = tail_ = position; }
  // Copies all of `parts` beyond the head and returns where they end, or copies nothing if there is no room.
  std::optional<std::uint64_t> stage(std::initializer_list<std::string_view> parts);
  void advance_to(std::uint64_t position) { head_ = position; }
  Slice read(std::uint64_t from, std::uint64_t to) const;
  void free_to(std::uint64_t position) { tail_ = position; }

 private:
  const std::span<char> region_;
  std::atomic<std::uint64_t> head_ = 0;
  std::atomic<std::uint64_t> tail_ = 0;
};

}  // namespace quorate::storage

// The newest bytes of the log, in shared memory, where they outlive the process.
// The data thread moves the head and the log's thread the tail; both count bytes of the log.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>

namespace quorate::storage {

class Ring {
 public:
  static constexpr std::size_t kHeaderBytes = 128;

  struct Slice {
    std::array<std::string_view, 2> parts;  // Before the ring wraps around, and after.
    std::size_t offset = 0;                 // Of the first, in the region.

    std::size_t size() const { return parts[0].size() + parts[1].size(); }
  };

  explicit Ring(std::span<char> region) : region_(region) {}

  std::size_t capacity() const { return region_.size() - kHeaderBytes; }
  std::uint64_t head() const;
  std::uint64_t tail() const;

  // Before either thread uses it.
  void start_at(std::uint64_t position);
  // Adds all of `parts` at one stroke, or nothing if there is no room.
  bool push(std::initializer_list<std::string_view> parts);
  Slice read(std::uint64_t from, std::uint64_t to) const;
  void free_to(std::uint64_t position);
  // How much of the log was ever synced. A folder with less has lost some of it.
  std::uint64_t synced() const;
  void set_synced(std::uint64_t position);

  // What a dead run's region holds from `position` on, if it still has all of that.
  static std::optional<std::string> remainder(std::string region, std::uint64_t position);

 private:
  std::span<char> region_;
};

}  // namespace quorate::storage

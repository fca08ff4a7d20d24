// The drivers, trips and map cells of one run, and how popular each is.
//
// A key is `PREFIX:{TAG}:RUN`, 20 bytes. Tags follow from the seed, so generators that share a seed heat the
// same slots. RUN is always fresh, and each thread writes only its own share of the ranks, so every checked
// key has one writer and threads share nothing.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/random.h"
#include "tools/bench/options.h"

namespace quorate::tools::bench {

class Key {
 public:
  Key(Table table, std::uint32_t tag, std::string_view run);
  operator std::string_view() const { return {text_.data(), text_.size()}; }  // NOLINT
  std::string_view tag() const { return {text_.data() + 5, 8}; }

 private:
  std::array<char, 20> text_;
};

void write_hex(char* out, std::uint32_t number);  // Eight digits.
Slot tag_slot(std::uint32_t tag);

// Draws by Zipf's law from the ranks first, first + stride, ... below `keys`.
class ZipfShare {
 public:
  ZipfShare(std::uint64_t keys, double skew, unsigned first, unsigned stride);

  std::uint32_t draw(Random& random) const;  // An index into the share.
  std::uint32_t rank(std::uint32_t index) const { return first_ + index * stride_; }
  std::uint32_t size() const { return size_; }
  double weight() const { return head_ + tail_; }  // Comparable between the shares of one stride.

 private:
  unsigned first_;
  unsigned stride_;
  std::uint32_t size_;
  double power_;   // 1 - skew.
  double offset_;  // Index i weighs (i + offset_) ^ -skew.
  double head_;    // The weight of index zero, which an integral would misjudge.
  double tail_start_;
  double tail_;
};

// Immutable, and shared by all threads.
class Population {
 public:
  struct Cell {
    std::uint32_t number;
    std::uint32_t first_driver;
    std::uint32_t end_driver;
  };

  explicit Population(const Options& options);

  Key key(Table table, std::uint32_t tag) const { return {table, tag, run_}; }
  // `number` is a rank, or for a cell's tables the cell's number.
  std::uint32_t tag(Table table, std::uint32_t number) const;

  std::uint32_t driver(std::uint32_t rank) const;  // Drivers are numbered cell by cell.
  Cell cell_of(std::uint32_t driver) const;
  Cell cell(std::uint32_t number) const { return {number, cell_starts_[number], cell_starts_[number + 1]}; }
  std::uint32_t cells() const { return cell_starts_.size() - 1; }

  unsigned trip_fields(std::uint32_t tag) const { return members_ != 0 ? members_ : 10 + tag % 11; }
  // With varied values, it depends on `salt`.
  std::string_view filler(std::size_t size, std::uint32_t salt = 0) const;
  const std::string& run() const { return run_; }

 private:
  std::uint64_t keys_;
  unsigned members_;
  std::string run_;
  std::array<std::uint32_t, kTables> salts_;
  std::vector<std::uint32_t> cell_starts_;  // And the end of the last.
  std::vector<std::uint32_t> confined_tags_;
  std::uint32_t filler_starts_;  // A power of two.
  std::string filler_;
};

constexpr bool by_cell(Table table) { return table >= Table::kCell; }

}  // namespace quorate::tools::bench

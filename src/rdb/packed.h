// The strings in which Redis packs small collections: listpacks, and the ziplists that came before them.
#pragma once

#include "rdb/input.h"

namespace quorate::rdb {

enum class Packing { kListpack, kZiplist };

// Reads the next string of `in`, and then gives its elements in order.
class PackedReader {
 public:
  PackedReader(Input& in, Packing packing);

  bool done() const { return elements_.left() == 0; }
  std::string_view string();
  std::int64_t integer();
  double score();

 private:
  struct Element {
    std::optional<std::string_view> text;  // Or else it is a number.
    std::int64_t number = 0;
  };

  Element next();
  Element next_of_listpack();
  Element next_of_ziplist();

  Value& value_;
  const Packing packing_;
  Cursor elements_;
};

class ListpackWriter {
 public:
  explicit ListpackWriter(Listpacks listpacks) : listpacks_(listpacks) {}

  void add(std::string_view text);
  void add(std::int64_t number);
  std::string finish();

 private:
  void end_element(std::size_t start);

  const Listpacks listpacks_;
  std::string bytes_ = std::string(6, '\0');
  std::size_t count_ = 0;
};

// Refuses NaN.
double parse_score(std::string_view text);

}  // namespace quorate::rdb

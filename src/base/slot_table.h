// A value for each slot, kept as one row for each value that differs from the default.
#pragma once

#include <algorithm>

#include "base/slots.h"

namespace quorate {

template <typename Value>
class SlotTable {
 public:
  struct Row {
    SlotSet slots;
    Value value;

    QUORATE_FIXED_FIELDS(slots, value)
    friend bool operator==(const Row&, const Row&) = default;
  };

  // Rows that have each of these slots once, and no others.
  std::vector<Row> of(SlotSet slots) const {
    std::vector<Row> found;
    for (const Row& row : rows_) {
      if (SlotSet shared = row.slots & slots; !shared.empty()) {
        slots = slots - shared;
        found.push_back({std::move(shared), row.value});
      }
    }
    if (!slots.empty()) found.push_back({std::move(slots), Value()});
    return found;
  }
  Value at(Slot slot) const { return of({slot, slot}).front().value; }
  template <typename Test>
  SlotSet where(Test test, const SlotSet& among = SlotSet::all()) const {
    SlotSet found;
    for (const Row& row : of(among)) {
      if (test(row.value)) found = found | row.slots;
    }
    return found;
  }
  bool empty() const { return rows_.empty(); }

  void set(const SlotSet& slots, const Value& value) {
    for (Row& row : rows_) row.slots = row.value == value ? row.slots | slots : row.slots - slots;
    if (value != Value() && std::ranges::count(rows_, value, &Row::value) == 0)
      rows_.push_back({slots, value});
    std::erase_if(rows_, [](const Row& row) { return row.slots.empty(); });
  }
  template <typename Change>
  void change(const SlotSet& slots, Change change) {
    for (Row& row : of(slots)) {
      change(row.value);
      set(row.slots, row.value);
    }
  }
  void take(const SlotTable& other, const SlotSet& slots) {
    for (const Row& row : other.of(slots)) set(row.slots, row.value);
  }

  QUORATE_FIELDS(rows_)
  friend bool operator==(const SlotTable&, const SlotTable&) = default;

 private:
  std::vector<Row> rows_;
};

}  // namespace quorate

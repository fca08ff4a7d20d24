// The arguments and the reply of SCAN, HSCAN, SSCAN and ZSCAN:
//
//   std::optional<Scan> scan = Scan::start(call, 2);
//   if (!scan) return;
//   if (the key is missing) return scan->reply_empty();
//   scan->run([&](std::uint64_t cursor) { return table.scan(cursor, [&](Node* node) { scan->add(...); }); });
#pragma once

#include <optional>

#include "commands/call.h"

namespace quorate::commands {

// The slot of every key that matches, if the pattern spells out a hash tag.
std::optional<Slot> slot_of_pattern(std::string_view pattern);

class Scan {
 public:
  // Reads the cursor, at `index`. Replies with an error if it returns nothing.
  static std::optional<Scan> start(const Call& call, std::size_t index);

  void reply_empty() const;
  // Reads the options, and replies. `step` takes a cursor, calls add() a few times and returns the next.
  template <typename Step>
  void run(Step step) {
    if (!read_options()) return;
    const std::size_t mark = call_.reply.mark();
    do {
      cursor_ = step(cursor_);
    } while (cursor_ != 0 && seen_ < count_);
    finish(mark);
  }

  void add(std::string_view name) { accept(name); }
  void add(std::string_view name, std::string_view value);
  void add_key(const keyspace::Item& item);
  // Counts something that was looked at and is not to be shown.
  void skip() { ++seen_; }

 private:
  Scan(const Call& call, std::size_t index, std::uint64_t cursor)
      : call_(call), index_(index), cursor_(cursor) {}

  bool read_options();
  bool accept(std::string_view name);
  void finish(std::size_t mark) const;

  const Call& call_;
  std::size_t index_;
  std::uint64_t cursor_;
  std::size_t count_ = 10;
  std::string_view pattern_ = "*";
  std::optional<keyspace::Type> type_;
  bool values_ = true;
  std::size_t seen_ = 0;
  std::size_t written_ = 0;
};

}  // namespace quorate::commands

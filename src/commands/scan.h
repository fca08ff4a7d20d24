// The arguments and the reply of SCAN, HSCAN, SSCAN and ZSCAN:
//
//   std::optional<Scan> scan = Scan::start(call, 2);
//   if (!scan) return;
//   if (the key is missing) return scan->reply_empty();
//   scan->run([&](std::uint64_t cursor) { return table.scan(cursor, [&](Node* node) { scan->add(...); }); });
#pragma once

#include <optional>

#include "commands/call.h"
#include "commands/listing.h"
#include "commands/scan_cursor.h"

namespace quorate::commands {

// The slot of every key that matches, if the pattern spells out a hash tag.
std::optional<Slot> slot_of_pattern(std::string_view pattern);
std::optional<Slot> only_slot_of_scan(Args args);
// The slot at which a SCAN through a gateway goes on: its pattern's if that has one, and else its cursor's.
Slot slot_to_scan(Args args);

class Scan {
 public:
  // Reads the cursor, at `index`. Replies with an error if it returns nothing.
  static std::optional<Scan> start(const Call& call, std::size_t index);

  void reply_empty() const;
  // Reads the options, and replies. `step` takes a cursor, calls add() a few times and returns the next.
  template <typename Step>
  void run(Step step) {
    std::optional<ScanCursor> cursor = read_options() ? read_cursor({}) : std::nullopt;
    if (!cursor) return;
    const std::size_t mark = call_.reply.mark();
    do {
      cursor->position = step(cursor->position);
    } while (cursor->position != 0 && (seen_ < count_ || !cursor->can_pause()));
    finish(mark, cursor->position == 0 ? 0 : cursor->encode({}));
  }
  // The same, for the shard's keys, or for those of the listing if that is not null.
  void run_on_keys(const Listing* listing);

  void add(std::string_view name) { accept(name); }
  void add(std::string_view name, std::string_view value);

 private:
  Scan(const Call& call, std::size_t index, std::uint64_t cursor)
      : call_(call), index_(index), cursor_(cursor) {}

  bool read_options();
  bool accept(std::string_view name);
  std::optional<ScanCursor> read_cursor(const SlotSet& slots) const;
  void run_on_slots(const SlotSet& slots);
  void run_for_gateway();
  bool add_keys_of(ScanCursor& cursor, Slot last);
  void finish(std::size_t mark, std::uint64_t cursor) const;

  const Call& call_;
  std::size_t index_;
  std::uint64_t cursor_;
  ScanCursor::Checks checks_ = ScanCursor::Checks::kSlotsAhead;
  std::size_t count_ = 10;
  std::string_view pattern_ = "*";
  std::optional<keyspace::Type> type_;
  bool values_ = true;
  std::size_t seen_ = 0;
  std::size_t written_ = 0;
};

}  // namespace quorate::commands

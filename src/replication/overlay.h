// Turns a tail that has images (L8) into entries that can be applied to any older copy of its shard, or to
// nothing. Each key that they touch then has a value that the shard had, with every write that a reply
// showed.
#pragma once

#include <string>
#include <vector>

#include "base/entry.h"
#include "base/ids.h"

namespace quorate::replication {

class Overlay {
 public:
  // It reads the stream from `anchor` on, and keeps the entries of `slots` and of the library.
  Overlay(Offset anchor, SlotSet slots) : slots_(std::move(slots)), at_(anchor) {}

  Offset next() const { return at_ + unread_.size(); }
  // Takes the bytes at next(), and appends entries up to the last place at which no image is owed. Those must
  // be applied together. What is left when the tail ends was never acknowledged.
  void take(std::string_view bytes, std::string& entries);

 private:
  struct Held {
    Offset at;
    bool is_image;
    std::string entries;
  };

  void read(const Entry& entry);
  bool keeps(const Entry& entry) const;

  const SlotSet slots_;
  Offset at_;
  std::string unread_;  // Less than an entry.
  std::vector<Held> held_;
  SlotSet skipped_;
  bool opened_ = false;
  bool owing_ = true;
  bool in_group_ = false;
};

}  // namespace quorate::replication

#include "keyspace/message_effects.h"

namespace quorate::keyspace {

bool apply_message_effect(messaging::Ledger& ledger, Slot slot, ByteReader& in) {
  const std::optional<messaging::Change> change = decoded<messaging::Change>(in.string());
  return in.ok() && change && ledger.apply(slot, *change);
}

void describe_change(Slot slot, const messaging::Change& change, std::string& entries) {
  EntryWriter out(entries);
  out.add_keyless(slot, kChangeMessages).string(encoded(change));
  out.close();
}

void describe_messages(const messaging::Ledger& ledger, const SlotSet& slots, std::string& entries) {
  ledger.describe(slots, [&](Slot slot, const auto& change) { describe_change(slot, change, entries); });
}

void describe_dropped_messages(const messaging::Ledger& ledger, const SlotSet& slots, std::string& entries) {
  ledger.describe_drop(slots, [&](Slot slot, const auto& change) { describe_change(slot, change, entries); });
}

std::string without_messages(std::string entries) {
  char* end = entries.data();
  for (std::string_view rest = entries; const std::optional<Entry> entry = take_entry(rest);) {
    if (entry->is_of_messages() || entry->is_mark()) continue;
    if (end != entry->whole.data()) std::ranges::copy(entry->whole, end);
    end += entry->whole.size();
  }
  entries.resize(end - entries.data());
  return entries;
}

// A blank repeats the effect of a mark, which every release passes over, with keys that fill its length.
std::string with_blanks_for_messages(std::string entries) {
  constexpr std::size_t kLongestPadding = 100;  // Its length takes one byte.
  for (std::string_view rest = entries; const std::optional<Entry> entry = take_entry(rest);) {
    if (!entry->is_of_messages()) continue;
    std::string blank;
    begin_entry(blank, kLibrarySlot);
    while (const std::size_t left = entry->whole.size() - blank.size()) {
      blank += kMarkEffect;
      ByteWriter(blank).string(std::string(left >= kLongestPadding + 4 ? kLongestPadding : left - 2, '\0'));
    }
    end_entry(blank, 0);
    std::ranges::copy(blank, entries.begin() + (entry->whole.data() - entries.data()));
  }
  return entries;
}

}  // namespace quorate::keyspace

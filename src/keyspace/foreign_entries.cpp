#include "keyspace/foreign_entries.h"

#include "base/check.h"
#include "keyspace/apply.h"
#include "keyspace/library.h"
#include "keyspace/message_effects.h"

namespace quorate::keyspace {
namespace {

// Scripts stay, since other shards of the source may have sent them, and a name never has two bodies.
void describe_no_functions(const Store& store, EntryWriter& out) {
  store.slot(kLibrarySlot).table.for_each([&](const Item* item) {
    for (const LibraryKey kind : {LibraryKey::kLibrary, LibraryKey::kFunction, LibraryKey::kDeleted}) {
      if (item->key().starts_with(static_cast<char>(kind))) out.add(kLibrarySlot, item->key(), kDeleteKey);
    }
  });
}

void translate_library_entry(Keyspace& data, const SlotSet& slots, std::string_view entry, std::string& own) {
  EntryWriter out(own);
  std::optional<Holds> holds;
  visit_operands(entry, [&](Slot, std::string_view key, EffectCode code, std::string_view operands) {
    if (code == kDropSlot) {
      describe_no_functions(data.store(), out);
      holds.emplace();
    } else if (key == Holds::kKey) {
      ByteReader in(operands);
      read_deadline(in);
      holds.emplace(code == kPutString ? in.string() : "");
    } else if (!key.empty() && concerns_a_key(code) && key != kPairingsKey && key != kCursorsKey) {
      out.add(kLibrarySlot, key, code).raw(operands);
    }
  });
  out.close();
  if (holds) data.holds().mirroring(*holds, slots).describe(own);
}

}  // namespace

bool apply_foreign(Keyspace& data, const SlotSet& slots, std::string_view entries, bool replace,
                   std::string& applied) {
  bool is_own = true;
  const auto check = [&](Slot slot, std::string_view, EffectCode, std::string_view) {
    is_own &= slot == kLibrarySlot || slots.contains(slot);
  };
  if (!visit_operands(entries, check) || !is_own) return false;

  std::size_t done = applied.size();
  const auto catch_up = [&] {
    QUORATE_CHECK(data.apply(std::string_view(applied).substr(std::exchange(done, applied.size()))));
  };
  if (replace) {
    EntryWriter drops(applied);
    slots.for_each([&](Slot slot) {
      if (data.count(slot) != 0) drops.add(slot, {}, kDropSlot);
    });
    drops.close();
    translate_library_entry(data, slots, kDropLibrary, applied);
  }
  while (const std::optional<Entry> entry = take_entry(entries)) {
    if (entry->slot == kLibrarySlot) {
      catch_up();
      translate_library_entry(data, slots, entry->whole, applied);
    } else if (!entry->effects.empty()) {
      applied += entry->whole;
    }
  }
  catch_up();
  return true;
}

}  // namespace quorate::keyspace

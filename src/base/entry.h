// The framing of a shard's stream. An entry is the effect of one command, transaction or script on one slot:
//   u32 size of the effects, u16 slot, effects.
// Only the keyspace understands effects. Snapshots, slot moves and backups are runs of entries too.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/slots.h"

namespace quorate {

inline constexpr std::size_t kEntryHeaderSize = 6;

// The entries of a request that has several lie between these two, and a copy applies none until it has all.
// Both change nothing, and belong to the library's slot, whose entries no move or restore passes on. The
// first drops that slot's stored replies, which are none. The second also opens every tenure.
inline constexpr std::string_view kGroupOpening{"\x02\0\0\0\0\x40\x72\0", kEntryHeaderSize + 2};
inline constexpr std::string_view kGroupClosing{"\0\0\0\0\0\x40", kEntryHeaderSize};
// The entry that empties the library's slot.
inline constexpr std::string_view kDropLibrary{"\x02\0\0\0\0\x40\x01\0", kEntryHeaderSize + 2};
static_assert(kLibrarySlot == 0x4000);

// A mark for feeds is the entry that opens a group, but with a key.
inline constexpr char kMarkEffect = kGroupOpening[kEntryHeaderSize];
inline constexpr char kMessagesEffect = 0x73;  // Its entry holds no other.

struct Entry {
  Slot slot;
  std::string_view effects;
  std::string_view whole;  // With its header.

  bool is_mark() const {
    if (slot != kLibrarySlot || !effects.starts_with(kMarkEffect)) return false;
    ByteReader in(effects.substr(1));
    return !in.string().empty() && in.done();
  }
  bool is_of_messages() const { return effects.starts_with(kMessagesEffect); }
};

// The size, header included, of the entry whose header is at `header`.
inline std::size_t entry_size(const char* header) { return kEntryHeaderSize + load<std::uint32_t>(header); }

// Removes the first entry from `entries`, if all of it is there.
inline std::optional<Entry> take_entry(std::string_view& entries) {
  if (entries.size() < kEntryHeaderSize || entries.size() < entry_size(entries.data())) return std::nullopt;
  const std::string_view whole = entries.substr(0, entry_size(entries.data()));
  entries.remove_prefix(whole.size());
  return Entry{load<Slot>(whole.data() + 4), whole.substr(kEntryHeaderSize), whole};
}

// Starts an entry at the end of `out`. Append its effects, then pass the result to end_entry.
inline std::size_t begin_entry(std::string& out, Slot slot) {
  const std::size_t start = out.size();
  out.append(kEntryHeaderSize, '\0');
  store(out.data() + start + 4, slot);
  return start;
}

inline void end_entry(std::string& out, std::size_t start) {
  store(out.data() + start, static_cast<std::uint32_t>(out.size() - start - kEntryHeaderSize));
}

}  // namespace quorate

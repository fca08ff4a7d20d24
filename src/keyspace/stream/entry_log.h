// The entries of a stream, in order of id, packed into blocks.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "keyspace/memory.h"
#include "keyspace/object.h"
#include "keyspace/stream/stream_id.h"

namespace quorate::keyspace {

template <typename Value>
using IdMap =
    absl::btree_map<StreamId, Value, std::less<StreamId>, PinnedAllocator<std::pair<const StreamId, Value>>>;

// `names` and `values` each hold `pairs` strings, as ByteWriter::string writes them.
struct StreamEntry {
  StreamId id;
  std::uint32_t pairs = 0;
  std::string_view names;
  std::string_view values;

  QUORATE_FIXED_FIELDS(id, pairs, names, values)
  bool valid() const;
};

// What XTRIM and XADD may remove from the front.
struct TrimRule {
  std::uint64_t max_length = UINT64_MAX;
  StreamId min_id;
  bool whole_blocks = false;
  std::uint64_t limit = UINT64_MAX;  // With whole_blocks: at most this many entries.
};

// Entries that it returns point into it, and are valid until it changes.
class EntryLog {
 public:
  // The same as Redis's, since they show in how much an approximate trim removes.
  static constexpr std::size_t kBlockEntries = 100;
  static constexpr std::size_t kBlockBytes = 4096;
  using Visit = absl::FunctionRef<bool(const StreamEntry&)>;  // Returns whether to go on.

  std::size_t size() const { return size_; }
  std::size_t bytes() const { return bytes_; }
  std::size_t block_count() const { return blocks_.size(); }
  std::optional<StreamEntry> find(StreamId id) const;
  std::optional<StreamEntry> first() const;
  StreamId last_id() const { return size_ == 0 ? StreamId{} : blocks_.rbegin()->second.last; }
  // Both ends are included.
  void walk(StreamId low, StreamId high, Visit visit) const;
  void walk_back(StreamId low, StreamId high, Visit visit) const;
  // The last entry that the rule removes.
  std::optional<StreamId> trim_point(const TrimRule& rule) const;

  // Any id may be added, since a snapshot brings old entries while new ones arrive. A repeat is ignored.
  void add(const StreamEntry& entry);
  bool erase(StreamId id);
  std::size_t erase_through(StreamId id);
  // Moves the blocks that end by `id` to a log that has no entry among theirs.
  void pass_blocks_through(StreamId id, EntryLog& to);
  bool has_block_through(StreamId id) const { return size_ > 0 && blocks_.begin()->second.last <= id; }
  MoveCursor relocate(Mover& mover, MoveCursor cursor);  // As Object::relocate.
  // Frees blocks as Object::free_step does.
  bool dismantle(std::size_t& budget);

 private:
  // `bytes` holds the first entry's names, and then each entry: its id, with the milliseconds counted from
  // the block's key, its number of pairs, its names (empty if they are the block's) and its values.
  struct Block {
    Bytes bytes;
    StreamId last;
    std::uint16_t count = 0;
    std::uint16_t added = 0;  // Erased entries too.
  };
  using Blocks = IdMap<Block>;  // No entry of a block is below its key.
  class Reader;

  void append(Blocks::iterator block, const StreamEntry& entry);
  std::size_t erase_in(Blocks::iterator block, StreamId low, StreamId high);
  void drop(Blocks::iterator block);

  Blocks blocks_;
  std::size_t size_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace quorate::keyspace

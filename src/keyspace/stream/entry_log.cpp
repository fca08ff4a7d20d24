#include "keyspace/stream/entry_log.h"

#include <absl/container/inlined_vector.h>

#include "keyspace/heap/mover.h"

namespace quorate::keyspace {
namespace {

bool holds_strings(std::string_view bytes, std::size_t count) {
  ByteReader in(bytes);
  for (; count > 0 && in.ok(); --count) in.string();
  return in.done();
}

// The last block whose key is not above `id`, or else the first.
auto block_for(auto& blocks, StreamId id) {
  if (blocks.empty()) return blocks.end();
  if (const auto last = std::prev(blocks.end()); last->first <= id) return last;
  const auto above = blocks.upper_bound(id);
  return above == blocks.begin() ? above : std::prev(above);
}

}  // namespace

bool StreamEntry::valid() const {
  return pairs > 0 && holds_strings(names, pairs) && holds_strings(values, pairs);
}

class EntryLog::Reader {
 public:
  explicit Reader(const Blocks::value_type& block)
      : in_(block.second.bytes), names_(in_.string()), base_(block.first.millis) {}

  std::string_view block_names() const { return names_; }
  std::size_t left() const { return in_.left(); }
  StreamEntry next() {
    StreamEntry entry = {{base_ + in_.varint(), in_.varint()},
                         static_cast<std::uint32_t>(in_.varint()),
                         in_.string(),
                         in_.string()};
    if (entry.names.empty()) entry.names = names_;
    return entry;
  }

 private:
  ByteReader in_;
  std::string_view names_;
  std::uint64_t base_;
};

std::optional<StreamEntry> EntryLog::find(StreamId id) const {
  std::optional<StreamEntry> found;
  walk(id, id, [&](const StreamEntry& entry) { return found = entry, false; });
  return found;
}

std::optional<StreamEntry> EntryLog::first() const {
  return size_ == 0 ? std::nullopt : std::optional(Reader(*blocks_.begin()).next());
}

void EntryLog::walk(StreamId low, StreamId high, Visit visit) const {
  for (auto block = block_for(blocks_, low); block != blocks_.end(); ++block) {
    if (block->second.last < low) continue;
    for (Reader reader(*block); reader.left() > 0;) {
      const StreamEntry entry = reader.next();
      if (entry.id > high || (entry.id >= low && !visit(entry))) return;
    }
  }
}

void EntryLog::walk_back(StreamId low, StreamId high, Visit visit) const {
  if (size_ == 0) return;
  absl::InlinedVector<StreamEntry, kBlockEntries> entries;
  for (auto block = block_for(blocks_, high);; --block) {
    for (Reader reader(*block); reader.left() > 0;) entries.push_back(reader.next());
    for (; !entries.empty(); entries.pop_back()) {
      const StreamEntry& entry = entries.back();
      if (entry.id < low || (entry.id <= high && !visit(entry))) return;
    }
    if (block == blocks_.begin()) return;
  }
}

std::optional<StreamId> EntryLog::trim_point(const TrimRule& rule) const {
  std::optional<StreamId> point;
  std::size_t left = size_;
  for (const auto& keyed : blocks_) {
    const Block& block = keyed.second;
    if (left - block.count >= rule.max_length || block.last < rule.min_id) {
      left -= block.count;
      if (size_ - left > rule.limit) break;
      point = block.last;
      continue;
    }
    for (Reader reader(keyed); !rule.whole_blocks; --left) {
      const StreamId id = reader.next().id;
      if (left <= rule.max_length && id >= rule.min_id) break;
      point = id;
    }
    break;
  }
  return point;
}

void EntryLog::add(const StreamEntry& entry) {
  const auto block = block_for(blocks_, entry.id);
  if (block == blocks_.end() || block->first > entry.id) return append(blocks_.end(), entry);
  if (block->second.last < entry.id) return append(block, entry);
  if (find(entry.id)) return;

  // The entries above it move to a block of their own, so that those still to come are plain appends.
  const Blocks::value_type old = *block;
  drop(block);
  bool placed = false;
  for (Reader reader(old); reader.left() > 0;) {
    const StreamEntry moved = reader.next();
    if (!placed && moved.id > entry.id) {
      placed = true;
      add(entry);
      append(blocks_.end(), moved);
    } else {
      add(moved);
    }
  }
}

bool EntryLog::erase(StreamId id) { return size_ > 0 && erase_in(block_for(blocks_, id), id, id) > 0; }

std::size_t EntryLog::erase_through(StreamId id) {
  const std::size_t before = size_;
  while (has_block_through(id)) drop(blocks_.begin());
  if (size_ > 0) erase_in(blocks_.begin(), {}, id);
  return before - size_;
}

void EntryLog::pass_blocks_through(StreamId id, EntryLog& to) {
  for (; has_block_through(id); blocks_.erase(blocks_.begin())) {
    const Block& block =
        to.blocks_.emplace(blocks_.begin()->first, std::move(blocks_.begin()->second)).first->second;
    size_ -= block.count;
    to.size_ += block.count;
    bytes_ -= block.bytes.size();
    to.bytes_ += block.bytes.size();
  }
}

bool EntryLog::dismantle(std::size_t& budget) {
  for (; budget > 0 && size_ > 0; --budget) drop(std::prev(blocks_.end()));
  return size_ == 0;
}

// Starts a new block if `block` is the end, or full.
void EntryLog::append(Blocks::iterator block, const StreamEntry& entry) {
  if (block != blocks_.end() && (block->second.added == kBlockEntries ||
                                 block->second.bytes.size() + entry.values.size() >= kBlockBytes)) {
    block->second.bytes.shrink_to_fit();
    block = blocks_.end();
  }
  if (block == blocks_.end()) block = blocks_.try_emplace(blocks_.end(), entry.id);
  Block& target = block->second;
  bytes_ -= target.bytes.size();
  thread_local std::string head;
  head.clear();
  ByteWriter out(head);
  if (target.count == 0) out.string(entry.names);
  const bool same_names = target.count == 0 || Reader(*block).block_names() == entry.names;
  out.varint(entry.id.millis - block->first.millis);
  out.varint(entry.id.sequence);
  out.varint(entry.pairs);
  out.string(same_names ? "" : entry.names);
  out.varint(entry.values.size());
  target.bytes.append(head).append(entry.values);
  bytes_ += target.bytes.size();
  target.last = entry.id;
  ++target.count;
  ++target.added;
  ++size_;
}

std::size_t EntryLog::erase_in(Blocks::iterator block, StreamId low, StreamId high) {
  Block& target = block->second;
  Reader reader(*block);
  std::size_t left_at_start = reader.left();
  std::size_t left_at_end = reader.left();
  std::size_t erased = 0;
  StreamId last_before;
  while (reader.left() > 0) {
    const StreamId id = reader.next().id;
    if (id > high) break;
    left_at_end = reader.left();
    if (id >= low) {
      ++erased;
    } else {
      left_at_start = left_at_end;
      last_before = id;
    }
  }
  if (erased == target.count) return drop(block), erased;
  target.bytes.erase(target.bytes.size() - left_at_start, left_at_start - left_at_end);
  if (left_at_end == 0) target.last = last_before;
  target.count -= erased;
  size_ -= erased;
  bytes_ -= left_at_start - left_at_end;
  return erased;
}

void EntryLog::drop(Blocks::iterator block) {
  size_ -= block->second.count;
  bytes_ -= block->second.bytes.size();
  blocks_.erase(block);
}

MoveCursor EntryLog::relocate(Mover& mover, MoveCursor cursor) {
  auto block =
      blocks_.lower_bound({static_cast<std::uint64_t>(cursor >> 64), static_cast<std::uint64_t>(cursor)});
  while (block != blocks_.end()) {
    mover.move_if_leaving(block->second.bytes);
    if (++block != blocks_.end() && mover.tired())
      return MoveCursor{block->first.millis} << 64 | block->first.sequence;
  }
  return 0;
}

}  // namespace quorate::keyspace

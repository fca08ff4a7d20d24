// A stream: its entries, and the groups that consume them.
#pragma once

#include <map>
#include <optional>
#include <string_view>

#include <absl/container/btree_set.h>

#include "keyspace/object.h"
#include "keyspace/stream/entry_log.h"
#include "keyspace/stream/stream_effects.h"
#include "keyspace/stream/stream_inverse.h"
#include "keyspace/undo.h"

namespace quorate::keyspace {

// Its values stay where they are until they are erased.
template <typename Value>
using NameMap = std::map<Bytes, Value, std::less<>, PinnedAllocator<std::pair<const Bytes, Value>>>;

struct Consumer {
  std::string_view name;
  UnixMillis seen = 0;               // When it last asked for entries,
  std::optional<UnixMillis> active;  // and when it last got any.
  absl::btree_set<StreamId, std::less<StreamId>, PinnedAllocator<StreamId>> pending;
};

// An entry that was delivered and is not yet acknowledged. It may since have been deleted.
struct Pending {
  Consumer* owner = nullptr;
  UnixMillis delivered = 0;
  std::uint64_t deliveries = 0;
};

struct ConsumerGroup {
  std::string_view name;
  StreamId last_delivered;
  std::optional<std::uint64_t> entries_read;  // Unknown after some deletions.
  IdMap<Pending> pending;
  NameMap<Consumer> consumers;

  const Consumer* consumer(std::string_view wanted) const;
};

// Commands read its parts, and change it only through the effects of stream_effects.h.
class Stream final : public Object {
 public:
  static constexpr Type kType = Type::kStream;

  std::size_t size() const { return entries_.size(); }
  const EntryLog& entries() const { return entries_; }
  const stream_effects::SetHistory& history() const { return history_; }
  const NameMap<ConsumerGroup>& groups() const { return groups_; }
  const ConsumerGroup* group(std::string_view name) const;

  template <typename Effect>
  void change(const Effect& effect, Recorder out) {
    stream_effects::record(out, effect);
    if (Undo* undo = out.undo_for(*this)) {
      if constexpr (Effect::kCode == stream_effects::EraseThrough::kCode)
        save_blocks_through(effect.id, *undo);
      save(inverse(*this, effect), *undo);
    }
    perform(effect);
  }

  // Zero if there is no entry.
  StreamId first_id() const;
  // How many entries were ever added up to `id`, if deletions have left that known.
  std::optional<std::uint64_t> added_through(StreamId id) const;
  // Whether all the entries that were added after `id` are known to be there still.
  bool countable_from(StreamId id) const;
  // How many entries the group has yet to be given, if that is known.
  std::optional<std::int64_t> lag(const ConsumerGroup& group) const;

  Type type() const override { return kType; }
  std::string_view encoding() const override { return "stream"; }
  std::size_t bytes() const override;
  bool apply(EffectCode code, ByteReader& operands) override;
  std::unique_ptr<Walk> walk() const override;
  void digest(Digest& digest) const override;
  MoveCursor relocate(Mover& mover, MoveCursor cursor) override { return entries_.relocate(mover, cursor); }
  std::unique_ptr<Object> move_out() override { return std::make_unique<Stream>(std::move(*this)); }
  bool free_step(std::size_t& budget) override;

 private:
  void save(std::string_view inverse, Undo& undo);
  // Hands them to the undo log, so that a long trim needs no copy.
  void save_blocks_through(StreamId id, Undo& undo);
  void perform(const stream_effects::Append& effect);
  void perform(const stream_effects::Restore& effect) { entries_.add(effect.entry); }
  void perform(const stream_effects::Erase& effect) { entries_.erase(effect.id); }
  void perform(const stream_effects::EraseThrough& effect) { entries_.erase_through(effect.id); }
  void perform(const stream_effects::SetHistory& effect) { history_ = effect; }
  void perform(const stream_effects::SetGroup& effect);
  void perform(const stream_effects::EraseGroup& effect);
  void perform(const stream_effects::SetConsumer& effect);
  void perform(const stream_effects::EraseConsumer& effect);
  void perform(const stream_effects::SetPending& effect);
  void perform(const stream_effects::ErasePending& effect);

  EntryLog entries_;
  stream_effects::SetHistory history_;
  NameMap<ConsumerGroup> groups_;
};

}  // namespace quorate::keyspace

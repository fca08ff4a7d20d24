// A hash that is too large to pack, or whose fields have deadlines. Each field is an Item.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "keyspace/hash/field.h"
#include "keyspace/hash_table.h"
#include "keyspace/item.h"

namespace quorate::keyspace {

class LargeHash final : public Object {
 public:
  LargeHash() = default;
  LargeHash(LargeHash&&) = default;
  ~LargeHash() override { fields_.drain(Item::destroy); }

  std::size_t size() const { return fields_.size(); }
  std::optional<Field> find(std::string_view name) const;
  Field pick(Random& random) const { return field_of(fields_.pick(random)); }
  template <typename Visit>
  std::uint64_t scan(std::uint64_t cursor, Visit visit) const {
    return fields_.scan(cursor, [&](const Item* item) { visit(field_of(item)); });
  }
  template <typename Visit>
  void for_each(Visit visit) const {
    fields_.for_each([&](const Item* item) { visit(field_of(item)); });
  }

  // These record nothing. The first returns whether the field is new, the second whether it was there.
  bool set(const Field& field);
  bool erase(std::string_view name);
  void set_deadline(std::string_view name, UnixMillis deadline);
  // Call it just before one of those. The log may be null.
  void save(std::string_view name, Undo* undo);

  Type type() const override { return Type::kHash; }
  std::string_view encoding() const override { return "hashtable"; }
  std::size_t bytes() const override;
  bool apply(EffectCode code, ByteReader& operands) override;
  bool warm(unsigned step, std::uint64_t name_hash) const override { return fields_.warm(step, name_hash); }
  std::unique_ptr<Walk> walk() const override;
  void digest(Digest& digest) const override;
  MoveCursor relocate(Mover& mover, MoveCursor cursor) override;
  std::unique_ptr<Object> move_out() override { return std::make_unique<LargeHash>(std::move(*this)); }
  bool free_step(std::size_t& budget) override;
  UnixMillis next_deadline() const override {
    return deadlines_.empty() ? kNoDeadline : deadlines_.begin()->first;
  }
  bool expire_parts(UnixMillis now, std::size_t limit, Recorder out) override;
  bool has_live_part(UnixMillis now) const override {
    return deadlines_.size() < size() || deadlines_.rbegin()->first >= now;
  }

  // These are for a standby, whose due fields stay until its source deletes them. They may be nearly all.
  std::size_t count_due(UnixMillis now) const;
  Field pick_live(Random& random, UnixMillis now) const;  // There must be one.
  template <typename Visit>
  void for_each_live(UnixMillis now, Visit visit) const {
    const auto unless_due = [&](const Item* item) {
      if (!item->expired(now)) visit(field_of(item));
    };
    if (size() - count_due(now) > size() / kSparse) return fields_.for_each(unless_due);
    for (const Item* const item : survivors(now)) unless_due(item);
  }

 private:
  using Deadline = std::pair<UnixMillis, const Item*>;

  // With fewer than one field in so many live, a list of those saves passing over the others again.
  static constexpr std::size_t kSparse = 16;
  struct Survivors {
    UnixMillis at = 0;
    std::vector<const Item*> items;
  };

  const std::vector<const Item*>& survivors(UnixMillis now) const;
  static Field field_of(const Item* item) { return {item->key(), item->payload(), item->deadline()}; }
  bool is_counted(const Item* item) const { return item->expired(counted_at_); }
  void release(Item* item);

  HashTable<Item> fields_;
  std::set<Deadline, std::less<>, PinnedAllocator<Deadline>> deadlines_;
  std::size_t field_bytes_ = 0;
  // So many of `deadlines_` are before `counted_at_`, so that no count passes over a field twice.
  mutable std::size_t due_ = 0;
  mutable UnixMillis counted_at_ = 0;
  mutable std::unique_ptr<Survivors> survivors_;  // It lasts until a field comes, goes or moves.
};

}  // namespace quorate::keyspace

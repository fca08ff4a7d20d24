// A set of strings.
#pragma once

#include <string_view>

#include "keyspace/hash_table.h"
#include "keyspace/object.h"

namespace quorate::keyspace {

// Views of members are valid until the set changes.
class Set final : public Object {
 public:
  static constexpr Type kType = Type::kSet;
  static constexpr EffectCode kAddMember = 0x50;     // name
  static constexpr EffectCode kRemoveMember = 0x51;  // name
  static constexpr std::size_t kMaxPacked = 128;
  static constexpr std::size_t kMaxPackedName = 64;

  Set() = default;
  Set(Set&&) = default;
  ~Set() override;

  std::size_t size() const { return large_ ? large_->members.size() : packed_count_; }
  bool contains(std::string_view name) const;
  // Both return whether the set changed. Only erase's `name` may point into the set.
  bool insert(std::string_view name, Recorder out);
  bool erase(std::string_view name, Recorder out);

  // Calls visit(name) for a few members, with the guarantees of HashTable::scan.
  template <typename Visit>
  std::uint64_t scan(std::uint64_t cursor, Visit visit) const {
    if (large_) return large_->members.scan(cursor, [&](const Member* member) { visit(member->key()); });
    for_each(visit);
    return 0;
  }
  template <typename Visit>
  void for_each(Visit visit) const {
    if (large_) return large_->members.for_each([&](const Member* member) { visit(member->key()); });
    for (std::size_t at = 0; at < packed_.size(); at += 1 + packed_[at]) visit(packed_name(at));
  }
  // The set must not be empty.
  std::string_view pick(Random& random) const;

  Type type() const override { return kType; }
  std::string_view encoding() const override { return large_ ? "hashtable" : "listpack"; }
  std::size_t bytes() const override;
  bool apply(EffectCode code, ByteReader& operands) override;
  bool warm(unsigned step, std::uint64_t name_hash) const override;
  std::unique_ptr<Walk> walk() const override;
  void digest(Digest& digest) const override;
  MoveCursor relocate(Mover& mover, MoveCursor cursor) override;
  std::unique_ptr<Object> move_out() override { return std::make_unique<Set>(std::move(*this)); }
  bool free_step(std::size_t& budget) override;

 private:
  // The name follows in the same allocation.
  struct Member {
    std::uint32_t size;

    static void destroy(Member* member) { deallocate(member, member->bytes()); }
    std::size_t bytes() const { return size_class(sizeof size + size); }
    std::string_view key() const { return {reinterpret_cast<const char*>(this + 1), size}; }
  };
  struct Large : Counted {
    HashTable<Member> members;
    std::size_t member_bytes = 0;
  };
  // Where a name is in `packed_`, or would go.
  struct Spot {
    std::size_t offset;
    bool found;
  };

  std::string_view packed_name(std::size_t at) const {
    return {packed_.data() + at + 1, static_cast<std::size_t>(packed_[at])};
  }
  Spot find_packed(std::string_view name) const;
  bool add(std::string_view name);
  bool remove(std::string_view name);

  Bytes
      packed_;  // Each name after its length, by length and then bytes, so that whole numbers come in order.
  std::size_t packed_count_ = 0;
  std::unique_ptr<Large> large_;
};

}  // namespace quorate::keyspace

// A sorted set: names with scores, in order of score and then name.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <variant>

#include "keyspace/hash_table.h"
#include "keyspace/object.h"
#include "keyspace/sorted_set/packed_scores.h"
#include "keyspace/sorted_set/score_tree.h"

namespace quorate::keyspace {

// A small set is packed. A larger one is a table by name, with a tree for the order. The tree is only a cache
// while the set is small enough to sort in a short step: it is built when the order is read, and dropped once
// keeping it has cost more than building it again. So a replica, which never reads the order, keeps none.
class SortedSet final : public Object {
 public:
  static constexpr Type kType = Type::kSortedSet;
  static constexpr EffectCode kSetScore = 0x30;      // name, score
  static constexpr EffectCode kRemoveMember = 0x31;  // name
  static constexpr std::size_t kMaxUnordered = 8192;

  // Valid until the set changes. It is false past either end, and only from past the last can it come back.
  class Iterator {
   public:
    explicit operator bool() const { return index_ < count_; }
    double score() const { return scores_[index_]; }
    std::string_view name() const { return leaf_ ? leaf_->members[index_]->name() : packed_->name(index_); }
    // Starts to load the nearer neighbouring leaf, before a walk that may reach it.
    void warm_neighbours() const {
      if (leaf_ == nullptr) return packed_->warm();
      prefetch_bytes(index_ < count_ / 2 ? leaf_->previous : leaf_->next, sizeof *leaf_);
    }
    // For name_of(), later. Taking it does not touch the name's memory.
    const void* handle() const {
      return leaf_ ? static_cast<const void*>(leaf_->members[index_]) : packed_->record(index_);
    }
    void next() {
      if (++index_ == count_ && leaf_ && leaf_->next) *this = Iterator({leaf_->next, 0});
    }
    void previous() {
      if (index_-- == 0 && leaf_ && leaf_->previous)
        *this = Iterator({leaf_->previous, leaf_->previous->count - 1});
    }

   private:
    friend SortedSet;
    explicit Iterator(ScoreTree::Place place)
        : scores_(place.leaf->scores.data()),
          index_(place.index),
          count_(place.leaf->count),
          leaf_(place.leaf) {}
    Iterator(const PackedScores& packed, unsigned rank)
        : scores_(packed.scores()), index_(rank), count_(packed.size()), packed_(&packed) {}

    const double* scores_;
    unsigned index_;
    unsigned count_;
    const ScoreTree::Leaf* leaf_ = nullptr;
    const PackedScores* packed_ = nullptr;
  };

  // The result of looking a name up, valid until the set changes.
  struct Lookup {
    std::string_view name;
    std::optional<double> score;  // Nothing if the name is absent.
    std::uint64_t hash = 0;
    ScoredMember* member = nullptr;
    unsigned packed_rank = 0;
  };

  SortedSet() = default;
  SortedSet(SortedSet&&) = default;
  ~SortedSet() override;

  std::size_t size() const { return large() ? large()->members.size() : packed().size(); }
  Lookup look_up(std::string_view name) const;
  std::optional<double> score(std::string_view name) const { return look_up(name).score; }

  // The score must not be NaN, and the name must not point into the set.
  void put(const Lookup& lookup, double score, Recorder out);
  bool erase(std::string_view name, Recorder out);
  void erase_ranks(std::size_t first, std::size_t count, Recorder out);
  // Frees the order, if the set is small enough to build it again when it is next read.
  void drop_order();

  Iterator at(std::size_t rank) const {
    return large() ? Iterator(order().at(rank)) : Iterator(packed(), rank);
  }
  Iterator first_from(double score) const {
    return large() ? Iterator(order().first_from(score)) : Iterator(packed(), packed().count_below(score));
  }
  std::string_view name_of(const void* handle) const {
    return large() ? static_cast<const ScoredMember*>(handle)->name()
                   : PackedScores::name_in(static_cast<const char*>(handle));
  }
  // The number of members for which before(score, name) holds, where name() fetches the name. Those members
  // must precede all the others.
  template <typename Before>
  std::size_t count_before(Before before) const {
    if (large()) return order().count_before(before);
    const double* scores = packed().scores();
    const auto holds = [&](const double& score) {
      return before(score, [&] { return packed().name(&score - scores); });
    };
    return std::partition_point(scores, scores + packed().size(), holds) - scores;
  }

  // Calls visit(name, score) for a few members, with the guarantees of HashTable::scan.
  template <typename Visit>
  std::uint64_t scan(std::uint64_t cursor, Visit visit) const {
    if (large())
      return large()->members.scan(cursor, [&](auto* member) { visit(member->name(), member->score); });
    for (unsigned rank = 0; rank < packed().size(); ++rank)
      visit(packed().name(rank), packed().scores()[rank]);
    return 0;
  }
  // In no order.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (std::uint64_t cursor = scan(0, visit); cursor != 0;) cursor = scan(cursor, visit);
  }
  // The set must not be empty.
  std::pair<std::string_view, double> pick(Random& random) const;

  Type type() const override { return kType; }
  std::string_view encoding() const override { return large() ? "skiplist" : "listpack"; }
  std::size_t bytes() const override;
  bool apply(EffectCode code, ByteReader& operands) override;
  bool warm(unsigned step, std::uint64_t name_hash) const override;
  std::unique_ptr<Walk> walk() const override;
  void digest(Digest& digest) const override;
  MoveCursor relocate(Mover& mover, MoveCursor cursor) override;
  std::unique_ptr<Object> move_out() override { return std::make_unique<SortedSet>(std::move(*this)); }
  bool free_step(std::size_t& budget) override;

 private:
  struct Large {
    HashTable<ScoredMember> members;
    [[no_unique_address]] mutable ScoreTree order;
    mutable std::uint16_t unread_changes = 0;  // Since the order was last read.
    std::uint64_t member_bytes : 48 = 0;
  };

  // Null in a small set.
  const Large* large() const { return std::get_if<Large>(&form_); }
  Large* large() { return std::get_if<Large>(&form_); }
  const PackedScores& packed() const { return *std::get_if<PackedScores>(&form_); }
  PackedScores& packed() { return *std::get_if<PackedScores>(&form_); }

  const ScoreTree& order() const {
    large()->unread_changes = 0;
    if (!large()->order.built()) build_order();
    return large()->order;
  }
  void save(std::string_view name, std::optional<double> score, Undo& undo);
  void build_order() const;
  ScoreTree* order_to_update();
  void set(const Lookup& lookup, double score);
  void insert_large(std::string_view name, std::uint64_t hash, double score);
  bool remove(std::string_view name);

  std::variant<PackedScores, Large> form_;  // In place, so that the whole object is one cache line.
};

}  // namespace quorate::keyspace

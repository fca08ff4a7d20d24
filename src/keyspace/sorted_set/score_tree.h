// The order of a large sorted set: a skip list over (score, name) that also knows each member's rank.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <string_view>
#include <utility>

#include "base/prefetch.h"
#include "keyspace/memory.h"

namespace quorate::keyspace {

// A score and the name that follows it in the same allocation.
struct ScoredMember {
  double score;
  std::uint32_t name_size;

  static ScoredMember* make(std::string_view name, double score);
  static void destroy(ScoredMember* member) { deallocate(member, member->bytes()); }
  std::size_t bytes() const { return size_class(sizeof score + sizeof name_size + name_size); }
  std::string_view key() const { return name(); }
  std::string_view name() const { return {reinterpret_cast<const char*>(&name_size + 1), name_size}; }
};

// Does not own the members. A member's score must not change while it is in the list.
class ScoreTree {
 public:
  static constexpr unsigned kWidth = 1;

  // One member. Its links above the lowest follow it in the same allocation.
  struct Leaf {
    struct Link {
      Leaf* next;
      std::size_t span;
    };

    Link& link(unsigned level) const {
      return reinterpret_cast<Link*>(const_cast<Leaf*>(this) + 1)[level - 1];
    }
    Leaf*& after(unsigned level) const { return level == 0 ? const_cast<Leaf*&>(next) : link(level).next; }
    std::size_t span(unsigned level) const { return level == 0 ? 1 : link(level).span; }

    unsigned count;
    unsigned levels;
    std::array<double, 1> scores;
    std::array<const ScoredMember*, 1> members;
    Leaf* previous;
    Leaf* next;
  };
  struct Place {
    const Leaf* leaf;
    unsigned index;
  };

  ScoreTree() = default;
  ScoreTree(const ScoreTree&) = delete;
  ~ScoreTree() { clear(); }

  bool built() const { return head_ != nullptr; }
  void build(std::span<const std::pair<double, const ScoredMember*>> sorted);
  void clear();
  void insert(const ScoredMember* member);
  void erase(const ScoredMember* member);
  void move(ScoredMember* member, double score);
  Place at(std::size_t rank) const;
  Place first_from(double score) const;
  template <typename Before>
  std::size_t count_before(Before before) const {
    return descend(before).ranks[0];
  }
  bool dismantle(std::size_t& budget);

 private:
  static constexpr unsigned kLevels = 16;

  struct Path {
    Leaf* nodes[kLevels];
    std::size_t ranks[kLevels];
  };

  template <typename Before>
  Path descend(Before before) const {
    Path path;
    Leaf* node = head_;
    std::size_t rank = 0;
    for (unsigned level = kLevels; level-- > 0;) {
      for (Leaf* next;
           (next = node->after(level)) && before(next->scores[0], [&] { return next->members[0]->name(); });
           node = next) {
        rank += node->span(level);
      }
      path.nodes[level] = node;
      path.ranks[level] = rank;
    }
    return path;
  }
  Path path_to(const ScoredMember* member) const;
  Place after(const Leaf* node) const { return node->next ? Place{node->next, 0} : Place{node, node->count}; }

  Leaf* head_ = nullptr;
};

}  // namespace quorate::keyspace

// The order of a large sorted set: a B+tree over (score, name) that also knows each member's rank.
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

class Mover;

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

// Does not own the members. A member's score must not change while it is in the tree.
class ScoreTree {
 public:
  static constexpr unsigned kWidth = 32;

  // Scores are copied into the nodes, so that a search reads a member only to break a tie. In a branch,
  // item i is the least one under child i.
  struct Node : Counted {
    Node() { scores.fill(std::numeric_limits<double>::infinity()); }

    unsigned count = 0;
    std::array<double, kWidth> scores;  // Infinite from `count` on, so a search needs no bound.
    std::array<const ScoredMember*, kWidth> members;
  };
  struct Leaf : Node {
    Leaf* previous = nullptr;
    Leaf* next = nullptr;
  };
  // Valid until the tree changes. Past the last member, `index` is the count of the last leaf.
  struct Place {
    const Leaf* leaf;
    unsigned index;
  };

  // A tree starts unbuilt, and then only build() and clear() may be called.
  ScoreTree() = default;
  ScoreTree(ScoreTree&& other) noexcept
      : root_(std::exchange(other.root_, nullptr)), height_(other.height_) {}
  ScoreTree& operator=(const ScoreTree&) = delete;
  ~ScoreTree() { clear(); }

  bool built() const { return root_ != nullptr; }
  void build(std::span<const std::pair<double, const ScoredMember*>> sorted);
  void clear();

  void insert(const ScoredMember* member);
  void erase(const ScoredMember* member);
  void move(ScoredMember* member, double score);

  Place at(std::size_t rank) const;
  Place first_from(double score) const;

  // The number of members for which before(score, name) holds. Those must precede all the others.
  template <typename Before>
  std::size_t count_before(Before before) const {
    std::size_t rank = 0;
    const Node* node = root_;
    for (unsigned level = height_;; --level) {
      unsigned low = 0;
      for (unsigned high = node->count; low < high;) {
        const unsigned middle = (low + high) / 2;
        if (before(node->scores[middle], [&] { return node->members[middle]->name(); })) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      if (level == 0 || low == 0) return rank + low;
      const auto* branch = static_cast<const Branch*>(node);
      for (unsigned child = 0; child + 1 < low; ++child) rank += branch->sizes[child];
      node = branch->child(low - 1, level);
    }
  }

  // Moves the nodes on the way to that rank, if they are leaving. Returns the first rank of the next leaf.
  std::size_t relocate(Mover& mover, std::size_t rank);
  // Frees nodes as Object::free_step does. Afterwards the tree can only be destroyed.
  bool dismantle(std::size_t& budget);

 private:
  struct Branch : Node {
    std::array<Node*, kWidth> children;
    std::array<std::uint32_t, kWidth> sizes;  // Members under each child.

    // Starts to load all of the child, so that its parts cost one wait. `level` is this branch's.
    Node* child(unsigned index, unsigned level) const {
      prefetch_bytes(children[index], level == 1 ? sizeof(Leaf) : sizeof(Branch));
      return children[index];
    }
    unsigned child_for(double score) const;
  };

  Node* insert_under(Node* node, unsigned level, const ScoredMember* member);
  void erase_under(Node* node, unsigned level, const ScoredMember* member);
  static void move_items(Node* to, unsigned at, Node* from, unsigned first, unsigned count, unsigned level);
  static void describe_child(Branch* parent, unsigned index, Node* child, unsigned child_level);
  static Node* split(Node* node, unsigned level, unsigned kept);
  static void refill(Branch* parent, unsigned index, unsigned child_level);
  static bool free_under(Node* node, unsigned level, std::size_t& budget);

  Node* root_ = nullptr;
  unsigned height_ = 0;  // The root's level. Leaves are at level 0.
};

}  // namespace quorate::keyspace

#include "keyspace/sorted_set/score_tree.h"

#include <algorithm>
#include <cstring>
#include <new>
#include <numeric>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "keyspace/heap/mover.h"

namespace quorate::keyspace {
namespace {

using Node = ScoreTree::Node;
constexpr unsigned kWidth = ScoreTree::kWidth;
constexpr unsigned kFewest = kWidth / 4;
constexpr unsigned kBuilt = kWidth * 3 / 4;

// Compares with every score, which lets the node's cache lines load together and mispredicts no branch.
unsigned count_below(const Node& node, double score) {
  using Pair = double __attribute__((vector_size(16)));
  using Counts = std::int64_t __attribute__((vector_size(16)));
  Counts below = {};
#pragma GCC unroll 16
  for (unsigned i = 0; i < kWidth; i += 2) below -= load<Pair>(&node.scores[i]) < score;
  return below[0] + below[1];
}

// The number of items that are not after `member`.
unsigned count_through(const Node& node, const ScoredMember* member) {
  unsigned low = count_below(node, member->score);
  if (low == node.count || node.scores[low] != member->score) return low;
  if (node.members[low] == member) return low + 1;
  for (unsigned high = node.count; low < high;) {
    const unsigned middle = (low + high) / 2;
    if (node.scores[middle] == member->score && node.members[middle]->name() <= member->name()) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

void set_count(Node* node, unsigned count) {
  for (unsigned i = count; i < node->count; ++i) node->scores[i] = std::numeric_limits<double>::infinity();
  node->count = count;
}

void copy_least(Node* parent, unsigned index, const Node* child) {
  parent->scores[index] = child->scores[0];
  parent->members[index] = child->members[0];
}

}  // namespace

ScoredMember* ScoredMember::make(std::string_view name, double score) {
  const ScoredMember header = {score, static_cast<std::uint32_t>(name.size())};
  auto* member = new (allocate(header.bytes())) ScoredMember(header);
  name.copy(const_cast<char*>(member->name().data()), name.size());
  return member;
}

void ScoreTree::build(std::span<const std::pair<double, const ScoredMember*>> sorted) {
  // Cuts `count` items into even shares, each of which leaves room in its node.
  const auto share_out = [](std::size_t count, auto make_node) {
    std::vector<Node*> nodes(std::max<std::size_t>(1, (count + kBuilt - 1) / kBuilt));
    for (std::size_t i = 0; i < nodes.size(); ++i)
      nodes[i] = make_node(count * i / nodes.size(), count * (i + 1) / nodes.size());
    return nodes;
  };
  Leaf* previous = nullptr;
  std::vector<Node*> nodes = share_out(sorted.size(), [&](std::size_t first, std::size_t end) {
    auto* leaf = new Leaf;
    for (; first < end; ++leaf->count)
      std::tie(leaf->scores[leaf->count], leaf->members[leaf->count]) = sorted[first++];
    if (previous != nullptr) previous->next = leaf;
    leaf->previous = std::exchange(previous, leaf);
    return leaf;
  });
  for (height_ = 0; nodes.size() > 1; ++height_) {
    nodes = share_out(nodes.size(), [&](std::size_t first, std::size_t end) {
      auto* branch = new Branch;
      while (first < end) describe_child(branch, branch->count++, nodes[first++], height_);
      return branch;
    });
  }
  root_ = nodes[0];
}

void ScoreTree::clear() {
  std::size_t budget = SIZE_MAX;
  dismantle(budget);
}

void ScoreTree::move(ScoredMember* member, double score) {
  // Goes down both paths side by side first, so that their cache misses overlap.
  const Node* from = root_;
  const Node* to = root_;
  for (unsigned level = height_; level > 0; --level) {
    for (const auto& [node, wanted] : {std::pair(&from, member->score), std::pair(&to, score)}) {
      const auto* branch = static_cast<const Branch*>(*node);
      *node = branch->child(branch->child_for(wanted), level);
    }
  }
  erase(member);
  member->score = score;
  insert(member);
}

// The last child that starts below the score, or else the first.
unsigned ScoreTree::Branch::child_for(double score) const {
  return std::max(count_below(*this, score), 1u) - 1;
}

void ScoreTree::insert(const ScoredMember* member) {
  Node* sibling = insert_under(root_, height_, member);
  if (sibling == nullptr) return;
  auto* root = new Branch;
  root->count = 2;
  describe_child(root, 0, root_, height_);
  describe_child(root, 1, sibling, height_);
  root_ = root;
  ++height_;
}

void ScoreTree::erase(const ScoredMember* member) {
  erase_under(root_, height_, member);
  if (height_ == 0 || root_->count > 1) return;
  auto* old_root = static_cast<Branch*>(root_);
  root_ = old_root->children[0];
  --height_;
  delete old_root;
}

ScoreTree::Place ScoreTree::at(std::size_t rank) const {
  const Node* node = root_;
  for (unsigned level = height_; level > 0; --level) {
    const auto* branch = static_cast<const Branch*>(node);
    unsigned child = 0;
    while (child + 1 < branch->count && rank >= branch->sizes[child]) rank -= branch->sizes[child++];
    node = branch->child(child, level);
  }
  return {static_cast<const Leaf*>(node), static_cast<unsigned>(rank)};
}

ScoreTree::Place ScoreTree::first_from(double score) const {
  const Node* node = root_;
  for (unsigned level = height_; level > 0; --level) {
    const auto* branch = static_cast<const Branch*>(node);
    node = branch->child(branch->child_for(score), level);
  }
  const auto* leaf = static_cast<const Leaf*>(node);
  const unsigned index = count_below(*leaf, score);
  return index == leaf->count && leaf->next != nullptr ? Place{leaf->next, 0} : Place{leaf, index};
}

bool ScoreTree::dismantle(std::size_t& budget) {
  if (root_ != nullptr && free_under(root_, height_, budget)) root_ = nullptr;
  return root_ == nullptr;
}

// Returns the node's new right sibling if it had to split.
Node* ScoreTree::insert_under(Node* node, unsigned level, const ScoredMember* member) {
  unsigned index = count_through(*node, member);
  Node* new_child = nullptr;
  if (level > 0) {
    auto* branch = static_cast<Branch*>(node);
    const unsigned child = std::max(index, 1u) - 1;
    new_child = insert_under(branch->child(child, level), level - 1, member);
    if (new_child == nullptr) {
      ++branch->sizes[child];
      if (index == 0) copy_least(branch, 0, branch->children[0]);
      return nullptr;
    }
    describe_child(branch, child, branch->children[child], level - 1);
    index = child + 1;
  }

  Node* sibling = nullptr;
  if (node->count == kWidth) {
    // Rising scores, such as times, leave full leaves behind them.
    const bool appending = level == 0 && index == kWidth && static_cast<Leaf*>(node)->next == nullptr;
    const unsigned kept = appending ? kWidth - 1 : kWidth / 2;
    sibling = split(node, level, kept);
    if (index > kept) {
      node = sibling;
      index -= kept;
    }
  }
  move_items(node, index + 1, node, index, node->count - index, level);
  ++node->count;
  if (level > 0) {
    describe_child(static_cast<Branch*>(node), index, new_child, level - 1);
  } else {
    node->scores[index] = member->score;
    node->members[index] = member;
  }
  return sibling;
}

void ScoreTree::erase_under(Node* node, unsigned level, const ScoredMember* member) {
  const unsigned index = count_through(*node, member) - 1;
  if (level == 0) {
    QUORATE_CHECK(index < node->count && node->members[index] == member);
    move_items(node, index, node, index + 1, node->count - index - 1, 0);
    set_count(node, node->count - 1);
    return;
  }
  auto* branch = static_cast<Branch*>(node);
  Node* child = branch->child(index, level);
  erase_under(child, level - 1, member);
  --branch->sizes[index];
  if (child->count < kFewest) {
    refill(branch, index, level - 1);
  } else if (branch->scores[index] == member->score) {
    copy_least(branch, index, child);
  }
}

void ScoreTree::move_items(Node* to, unsigned at, Node* from, unsigned first, unsigned count,
                           unsigned level) {
  const auto move = [&](auto& target, const auto& source) {
    std::memmove(target.data() + at, source.data() + first, count * sizeof source[0]);
  };
  move(to->scores, from->scores);
  move(to->members, from->members);
  if (level == 0) return;
  move(static_cast<Branch*>(to)->children, static_cast<Branch*>(from)->children);
  move(static_cast<Branch*>(to)->sizes, static_cast<Branch*>(from)->sizes);
}

void ScoreTree::describe_child(Branch* parent, unsigned index, Node* child, unsigned child_level) {
  copy_least(parent, index, child);
  parent->children[index] = child;
  parent->sizes[index] = child_level == 0
                             ? child->count
                             : std::reduce(static_cast<Branch*>(child)->sizes.begin(),
                                           static_cast<Branch*>(child)->sizes.begin() + child->count, 0u);
}

Node* ScoreTree::split(Node* node, unsigned level, unsigned kept) {
  Node* sibling = level == 0 ? static_cast<Node*>(new Leaf) : new Branch;
  move_items(sibling, 0, node, kept, kWidth - kept, level);
  sibling->count = kWidth - kept;
  set_count(node, kept);
  if (level == 0) {
    auto* left = static_cast<Leaf*>(node);
    auto* right = static_cast<Leaf*>(sibling);
    right->previous = left;
    right->next = left->next;
    if (left->next != nullptr) left->next->previous = right;
    left->next = right;
  }
  return sibling;
}

// Merges a child that has too few items with its neighbour, or shares the neighbour's items out.
void ScoreTree::refill(Branch* parent, unsigned index, unsigned child_level) {
  if (index + 1 == parent->count) --index;
  Node* left = parent->children[index];
  Node* right = parent->children[index + 1];
  const unsigned total = left->count + right->count;
  const unsigned left_share = total < kWidth ? total : total / 2;
  if (left_share >= left->count) {
    const unsigned moved = left_share - left->count;
    move_items(left, left->count, right, 0, moved, child_level);
    move_items(right, 0, right, moved, right->count - moved, child_level);
  } else {
    const unsigned moved = left->count - left_share;
    move_items(right, moved, right, 0, right->count, child_level);
    move_items(right, 0, left, left_share, moved, child_level);
  }
  set_count(left, left_share);
  set_count(right, total - left_share);
  describe_child(parent, index, left, child_level);
  if (right->count > 0) return describe_child(parent, index + 1, right, child_level);

  move_items(parent, index + 1, parent, index + 2, parent->count - index - 2, child_level + 1);
  set_count(parent, parent->count - 1);
  if (child_level > 0) return delete static_cast<Branch*>(right);
  auto* gone = static_cast<Leaf*>(right);
  gone->previous->next = gone->next;
  if (gone->next != nullptr) gone->next->previous = gone->previous;
  delete gone;
}

bool ScoreTree::free_under(Node* node, unsigned level, std::size_t& budget) {
  if (level == 0) {
    if (budget == 0) return false;
    --budget;
    delete static_cast<Leaf*>(node);
    return true;
  }
  auto* branch = static_cast<Branch*>(node);
  for (; branch->count > 0; --branch->count) {
    if (!free_under(branch->children[branch->count - 1], level - 1, budget)) return false;
  }
  delete branch;
  return true;
}

std::size_t ScoreTree::relocate(Mover& mover, std::size_t rank) {
  Node** link = &root_;
  std::size_t within = rank;
  for (unsigned level = height_; level > 0; --level) {
    if (mover.leaving(*link)) *link = mover.move(*link, sizeof(Branch));
    auto* branch = static_cast<Branch*>(*link);
    unsigned child = 0;
    while (child + 1 < branch->count && within >= branch->sizes[child]) within -= branch->sizes[child++];
    link = &branch->children[child];
  }
  mover.worked();
  if (mover.leaving(*link)) {
    Leaf* const leaf = mover.move(static_cast<Leaf*>(*link), sizeof(Leaf));
    if (leaf->previous != nullptr) leaf->previous->next = leaf;
    if (leaf->next != nullptr) leaf->next->previous = leaf;
    *link = leaf;
  }
  return rank - within + (*link)->count;
}

}  // namespace quorate::keyspace

#include "keyspace/sorted_set/score_tree.h"

#include <cstring>

#include "base/random.h"

namespace quorate::keyspace {
namespace {

using Leaf = ScoreTree::Leaf;

std::size_t size_for(unsigned levels) { return sizeof(Leaf) + (levels - 1) * sizeof(Leaf::Link); }

Leaf* make_node(unsigned levels) {
  auto* node = static_cast<Leaf*>(std::memset(allocate(size_for(levels)), 0, size_for(levels)));
  node->levels = levels;
  return node;
}

}  // namespace

ScoredMember* ScoredMember::make(std::string_view name, double score) {
  const ScoredMember header = {score, static_cast<std::uint32_t>(name.size())};
  auto* member = new (allocate(header.bytes())) ScoredMember(header);
  name.copy(const_cast<char*>(member->name().data()), name.size());
  return member;
}

void ScoreTree::build(std::span<const std::pair<double, const ScoredMember*>> sorted) {
  head_ = make_node(kLevels);
  for (const auto& [score, member] : sorted) insert(member);
}

void ScoreTree::clear() {
  std::size_t budget = SIZE_MAX;
  dismantle(budget);
}

ScoreTree::Path ScoreTree::path_to(const ScoredMember* member) const {
  return descend([&](double score, auto name) {
    return score != member->score ? score < member->score : name() < member->name();
  });
}

void ScoreTree::insert(const ScoredMember* member) {
  thread_local Random random(1);
  const Path path = path_to(member);
  Leaf* node = make_node(1 + std::countr_zero(random() | 1u << 2 * (kLevels - 1)) / 2);
  node->count = 1;
  node->scores[0] = member->score;
  node->members[0] = member;
  for (unsigned level = 0; level < kLevels; ++level) {
    Leaf* before = path.nodes[level];
    if (level < node->levels) node->after(level) = std::exchange(before->after(level), node);
    if (level == 0) continue;
    ++before->link(level).span;
    if (level >= node->levels) continue;
    const std::size_t kept = path.ranks[0] - path.ranks[level] + 1;
    node->link(level).span = std::exchange(before->link(level).span, kept) - kept;
  }
  node->previous = path.nodes[0] == head_ ? nullptr : path.nodes[0];
  if (node->next != nullptr) node->next->previous = node;
}

void ScoreTree::erase(const ScoredMember* member) {
  const Path path = path_to(member);
  Leaf* node = path.nodes[0]->next;
  for (unsigned level = 0; level < kLevels; ++level) {
    if (level < node->levels) path.nodes[level]->after(level) = node->after(level);
    if (level > 0) path.nodes[level]->link(level).span += (level < node->levels ? node->span(level) : 0) - 1;
  }
  if (node->next != nullptr) node->next->previous = node->previous;
  deallocate(node, size_for(node->levels));
}

void ScoreTree::move(ScoredMember* member, double score) {
  erase(member);
  member->score = score;
  insert(member);
}

ScoreTree::Place ScoreTree::at(std::size_t rank) const {
  const Leaf* node = head_;
  for (unsigned level = kLevels; level-- > 0;) {
    for (; node->after(level) != nullptr && node->span(level) <= rank; node = node->after(level))
      rank -= node->span(level);
  }
  return after(node);
}

ScoreTree::Place ScoreTree::first_from(double wanted) const {
  return after(descend([&](double score, auto) { return score < wanted; }).nodes[0]);
}

bool ScoreTree::dismantle(std::size_t& budget) {
  for (; head_ != nullptr && budget > 0; --budget) {
    Leaf* node = std::exchange(head_, head_->next);
    deallocate(node, size_for(node->levels));
  }
  return head_ == nullptr;
}

}  // namespace quorate::keyspace

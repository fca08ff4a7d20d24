#include "keyspace/sorted_set/sorted_set.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "keyspace/heap/mover.h"
#include "keyspace/scan_walk.h"
#include "keyspace/undo.h"

namespace quorate::keyspace {
namespace {

void record_score(Recorder out, std::string_view name, double score) {
  ByteWriter operands = out.add(SortedSet::kSetScore);
  operands.string(name);
  operands.fixed(score);
}

}  // namespace

static_assert(size_class(sizeof(SortedSet)) == 64);

SortedSet::~SortedSet() {
  if (large()) large()->members.drain(ScoredMember::destroy);
}

SortedSet::Lookup SortedSet::look_up(std::string_view name) const {
  if (!large()) {
    packed().warm();
    const auto rank = packed().rank_of(name);
    return rank ? Lookup{.name = name, .score = packed().scores()[*rank], .packed_rank = *rank}
                : Lookup{name};
  }
  const std::uint64_t hash = hash_key(name);
  const auto place = large()->members.locate(name, hash);
  return place ? Lookup{name, place.node()->score, hash, place.node()} : Lookup{name, std::nullopt, hash};
}

void SortedSet::put(const Lookup& lookup, double score, Recorder out) {
  record_score(out, lookup.name, score);
  if (Undo* undo = out.undo_for(*this)) save(lookup.name, lookup.score, *undo);
  set(lookup, score);
}

bool SortedSet::erase(std::string_view name, Recorder out) {
  if (Undo* undo = out.undo_for(*this)) save(name, score(name), *undo);
  if (!remove(name)) return false;
  out.add(kRemoveMember).string(name);
  return true;
}

void SortedSet::erase_ranks(std::size_t first, std::size_t count, Recorder out) {
  for (; count > 0; --count) {
    const Iterator member = at(first);
    const std::string_view name = member.name();
    out.add(kRemoveMember).string(name);
    if (Undo* undo = out.undo_for(*this)) save(name, member.score(), *undo);
    large() ? static_cast<void>(remove(name)) : packed().erase(first);
  }
}

void SortedSet::save(std::string_view name, std::optional<double> score, Undo& undo) {
  undo.add(
      [this, name = undo.keep(name), score] { score ? set(look_up(name), *score) : void(remove(name)); });
}

std::pair<std::string_view, double> SortedSet::pick(Random& random) const {
  if (large()) {
    const ScoredMember* member = large()->members.pick(random);
    return {member->name(), member->score};
  }
  const Iterator member = at(random.below(size()));
  return {member.name(), member.score()};
}

std::size_t SortedSet::bytes() const {
  if (!large()) return sizeof *this + packed().bytes();
  const std::size_t in_tree =
      large()->order.built() ? sizeof(ScoreTree::Leaf) * 3 / 2 / ScoreTree::kWidth : 0;
  return sizeof *this + large()->members.bytes() + large()->member_bytes + size() * in_tree;
}

bool SortedSet::warm(unsigned step, std::uint64_t name_hash) const {
  if (large()) return large()->members.warm(step, name_hash);
  return packed().warm(), false;
}

bool SortedSet::apply(EffectCode code, ByteReader& operands) {
  const std::string_view name = operands.string();
  if (code == kRemoveMember && operands.ok()) return remove(name), true;
  const auto score = operands.fixed<double>();
  if (code != kSetScore || !operands.ok() || std::isnan(score)) return false;
  set(look_up(name), score);
  return true;
}

std::unique_ptr<Walk> SortedSet::walk() const {
  return scan_walk([this](std::uint64_t cursor, Recorder out) {
    return scan(cursor, [&](std::string_view name, double score) { record_score(out, name, score); });
  });
}

void SortedSet::digest(Digest& digest) const {
  for_each([&](std::string_view name, double score) {
    digest.include(Digest().add(name).add(std::bit_cast<std::uint64_t>(score)));
  });
}

bool SortedSet::free_step(std::size_t& budget) {
  return !large() ||
         (large()->order.dismantle(budget) && large()->members.drain(budget, ScoredMember::destroy));
}

void SortedSet::build_order() const {
  std::vector<std::pair<double, const ScoredMember*>> sorted;
  sorted.reserve(size());
  large()->members.for_each([&](const ScoredMember* member) { sorted.emplace_back(member->score, member); });
  std::ranges::sort(sorted, [](const auto& left, const auto& right) {
    return left.first != right.first ? left.first < right.first : left.second->name() < right.second->name();
  });
  large()->order.build(sorted);
  large()->unread_changes = 0;
}

void SortedSet::drop_order() {
  if (large() && size() <= kMaxUnordered) large()->order.clear();
}

// Null if no order is being kept.
ScoreTree* SortedSet::order_to_update() {
  if (++large()->unread_changes > size()) drop_order();
  return large()->order.built() ? &large()->order : nullptr;
}

void SortedSet::set(const Lookup& lookup, double score) {
  if (lookup.member != nullptr) {
    ScoreTree* order = order_to_update();
    order != nullptr ? order->move(lookup.member, score) : static_cast<void>(lookup.member->score = score);
  } else if (large()) {
    insert_large(lookup.name, lookup.hash, score);
  } else if (lookup.score) {
    packed().set_score(lookup.packed_rank, score);
  } else if (packed().has_room_for(lookup.name)) {
    packed().insert(lookup.name, score);
  } else {
    const PackedScores old = std::move(packed());
    form_.emplace<Large>();
    for (Iterator member(old, 0); member; member.next()) {
      insert_large(member.name(), hash_key(member.name()), member.score());
    }
    insert_large(lookup.name, hash_key(lookup.name), score);
  }
}

void SortedSet::insert_large(std::string_view name, std::uint64_t hash, double score) {
  ScoredMember* member = ScoredMember::make(name, score);
  large()->members.insert(member, hash);
  large()->member_bytes += member->bytes();
  if (ScoreTree* order = order_to_update()) {
    order->insert(member);
  } else if (size() > kMaxUnordered) {
    build_order();
  }
}

bool SortedSet::remove(std::string_view name) {
  if (!large()) {
    const auto rank = packed().rank_of(name);
    if (rank) packed().erase(*rank);
    return rank.has_value();
  }
  ScoredMember* member = large()->members.erase(name);
  if (member == nullptr) return false;
  if (ScoreTree* order = order_to_update()) order->erase(member);
  large()->member_bytes -= member->bytes();
  ScoredMember::destroy(member);
  return true;
}

// The cursor counts the table's buckets, and after them the tree's ranks.
MoveCursor SortedSet::relocate(Mover& mover, MoveCursor cursor) {
  if (!large()) return packed().relocate(mover), 0;
  ScoreTree& tree = large()->order;
  const std::size_t buckets = large()->members.bucket_count();
  if (cursor < buckets) {
    cursor = mover.move_table(large()->members, cursor, [&](ScoredMember* member) {
      constexpr std::size_t kWorkInTree = 4;
      if (!tree.built()) return mover.move(member, member->bytes());
      mover.worked(kWorkInTree);
      tree.erase(member);
      member = mover.move(member, member->bytes());
      tree.insert(member);
      return member;
    });
    if (cursor != 0) return cursor;
    cursor = buckets;
  }
  std::size_t rank = cursor - buckets;
  while (tree.built() && rank < size()) {
    if (mover.tired()) return buckets + rank;
    rank = tree.relocate(mover, rank);
  }
  return 0;
}

}  // namespace quorate::keyspace

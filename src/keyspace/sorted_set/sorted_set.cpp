#include "keyspace/sorted_set/sorted_set.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "keyspace/scan_walk.h"

namespace quorate::keyspace {
namespace {

constexpr EffectCode kSetScore = 0x30;      // name, score
constexpr EffectCode kRemoveMember = 0x31;  // name

void record_score(Recorder out, std::string_view name, double score) {
  ByteWriter operands = out.add(kSetScore);
  operands.string(name);
  operands.fixed(score);
}

}  // namespace

SortedSet::~SortedSet() {
  if (large_) large_->members.drain(ScoredMember::destroy);
}

SortedSet::Lookup SortedSet::look_up(std::string_view name) const {
  if (!large_) {
    const auto rank = packed_.rank_of(name);
    return rank ? Lookup{.name = name, .score = packed_.scores()[*rank], .packed_rank = *rank} : Lookup{name};
  }
  const std::uint64_t hash = hash_key(name);
  const auto place = large_->members.locate(name, hash);
  return place ? Lookup{name, place.node()->score, hash, place.node()} : Lookup{name, std::nullopt, hash};
}

void SortedSet::put(const Lookup& lookup, double score, Recorder out) {
  record_score(out, lookup.name, score);
  set(lookup, score);
}

bool SortedSet::erase(std::string_view name, Recorder out) {
  if (!remove(name)) return false;
  out.add(kRemoveMember).string(name);
  return true;
}

void SortedSet::erase_ranks(std::size_t first, std::size_t count, Recorder out) {
  for (; count > 0; --count) {
    const std::string_view name = at(first).name();
    out.add(kRemoveMember).string(name);
    large_ ? static_cast<void>(remove(name)) : packed_.erase(first);
  }
}

std::pair<std::string_view, double> SortedSet::pick(Random& random) const {
  if (large_) {
    const ScoredMember* member = large_->members.pick(random);
    return {member->name(), member->score};
  }
  const Iterator member = at(random.below(size()));
  return {member.name(), member.score()};
}

std::size_t SortedSet::bytes() const {
  if (!large_) return sizeof *this + packed_.bytes();
  const std::size_t tree = large_->order ? size() * sizeof(ScoreTree::Leaf) * 3 / 2 / ScoreTree::kWidth : 0;
  return sizeof *this + sizeof(Large) + large_->members.bytes() + large_->member_bytes + tree;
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
  return !large_ || ((!large_->order || large_->order->dismantle(budget)) &&
                     large_->members.drain(budget, ScoredMember::destroy));
}

void SortedSet::build_order() const {
  std::vector<std::pair<double, const ScoredMember*>> sorted;
  sorted.reserve(size());
  large_->members.for_each([&](const ScoredMember* member) { sorted.emplace_back(member->score, member); });
  std::ranges::sort(sorted, [](const auto& left, const auto& right) {
    return left.first != right.first ? left.first < right.first : left.second->name() < right.second->name();
  });
  large_->order = std::make_unique<ScoreTree>();
  for (const auto& [score, member] : sorted) large_->order->insert(member);
  large_->unread_changes = 0;
}

// Null if no order is being kept.
ScoreTree* SortedSet::order_to_update() {
  if (++large_->unread_changes > size() && size() <= kMaxUnordered) large_->order.reset();
  return large_->order.get();
}

void SortedSet::set(const Lookup& lookup, double score) {
  if (lookup.member != nullptr) {
    ScoreTree* order = order_to_update();
    if (order != nullptr) order->erase(lookup.member);
    lookup.member->score = score;
    if (order != nullptr) order->insert(lookup.member);
  } else if (large_) {
    insert_large(lookup.name, lookup.hash, score);
  } else if (lookup.score) {
    packed_.set_score(lookup.packed_rank, score);
  } else if (packed_.has_room_for(lookup.name)) {
    packed_.insert(lookup.name, score);
  } else {
    large_ = std::make_unique<Large>();
    for (Iterator member(packed_, 0); member; member.next()) {
      insert_large(member.name(), hash_key(member.name()), member.score());
    }
    packed_.clear();
    insert_large(lookup.name, hash_key(lookup.name), score);
  }
}

void SortedSet::insert_large(std::string_view name, std::uint64_t hash, double score) {
  ScoredMember* member = ScoredMember::make(name, score);
  large_->members.insert(member, hash);
  large_->member_bytes += member->bytes();
  if (ScoreTree* order = order_to_update()) {
    order->insert(member);
  } else if (size() > kMaxUnordered) {
    build_order();
  }
}

bool SortedSet::remove(std::string_view name) {
  if (!large_) {
    const auto rank = packed_.rank_of(name);
    if (rank) packed_.erase(*rank);
    return rank.has_value();
  }
  ScoredMember* member = large_->members.erase(name);
  if (member == nullptr) return false;
  if (ScoreTree* order = order_to_update()) order->erase(member);
  large_->member_bytes -= member->bytes();
  ScoredMember::destroy(member);
  return true;
}

}  // namespace quorate::keyspace

#include "keyspace/sorted_set/packed_scores.h"

#include <algorithm>
#include <cstring>

#include <xxhash.h>

#include "keyspace/heap/mover.h"
#include "keyspace/memory.h"

namespace quorate::keyspace {
namespace {

char tag_of(std::string_view name) { return static_cast<char>(XXH3_64bits(name.data(), name.size())); }

template <typename Item>
void move_item(Item* items, unsigned from, unsigned to) {
  const Item moved = items[from];
  if (from < to) {
    std::memmove(items + from, items + from + 1, (to - from) * sizeof(Item));
  } else {
    std::memmove(items + to + 1, items + to, (from - to) * sizeof(Item));
  }
  items[to] = moved;
}

double* resized(double* block, std::size_t from, std::size_t to) {
  if (size_class(from) == size_class(to)) return block;
  auto* moved = static_cast<double*>(allocate(to));
  if (from > 0) {
    std::memcpy(moved, block, std::min(from, to));
    deallocate(block, from);
  }
  return moved;
}

}  // namespace

std::optional<unsigned> PackedScores::rank_of(std::string_view wanted) const {
  const std::string_view all_tags(tags(), count_);
  const char tag = tag_of(wanted);
  for (auto rank = all_tags.find(tag); rank != all_tags.npos; rank = all_tags.find(tag, rank + 1)) {
    if (name(rank) == wanted) return rank;
  }
  return std::nullopt;
}

unsigned PackedScores::count_below(double score) const {
  // Every eighth score, then the eight that remain: independent loads, and no branch on a score.
  unsigned first = 0;
  for (unsigned i = 7; i < count_; i += 8) first += scores_[i] < score ? 8 : 0;
  unsigned below = first;
  for (unsigned i = first; i < first + 7 && i < count_; ++i) below += scores_[i] < score;
  return below;
}

void PackedScores::insert(std::string_view name, double score) {
  const unsigned rank = count_before(name, score);
  const unsigned last = count_;
  scores_ = resized(scores_, bytes(), bytes() + kArrayBytes + 1 + name.size());
  const std::uint16_t* old_offsets = offsets();
  const char* old_tags = tags();
  const char* old_names = names();
  ++count_;
  std::memmove(names(), old_names, name_bytes_);
  std::memmove(tags(), old_tags, last);
  std::memmove(offsets(), old_offsets, last * sizeof *old_offsets);

  scores_[last] = score;
  offsets()[last] = name_bytes_;
  tags()[last] = tag_of(name);
  names()[name_bytes_] = static_cast<char>(name.size());
  name_bytes_ += 1 + name.copy(names() + name_bytes_ + 1, name.size());
  move(last, rank);
}

void PackedScores::set_score(unsigned rank, double score) {
  const unsigned before = count_before(name(rank), score);
  scores_[rank] = score;
  move(rank, before > rank ? before - 1 : before);
}

void PackedScores::erase(unsigned rank) {
  if (count_ == 1) return clear();
  const unsigned hole = offsets()[rank];
  const unsigned hole_size = 1 + name(rank).size();
  move(rank, count_ - 1);
  const std::uint16_t* old_offsets = offsets();
  const char* old_tags = tags();
  const char* old_names = names();
  --count_;
  name_bytes_ -= hole_size;
  for (unsigned i = 0; i < count_; ++i)
    offsets()[i] = old_offsets[i] - (old_offsets[i] > hole ? hole_size : 0);
  std::memmove(tags(), old_tags, count_);
  std::memmove(names(), old_names, hole);
  std::memmove(names() + hole, old_names + hole + hole_size, name_bytes_ - hole);
  scores_ = resized(scores_, bytes() + kArrayBytes + hole_size, bytes());
}

void PackedScores::clear() {
  if (count_ > 0) deallocate(scores_, bytes());
  scores_ = nullptr;
  count_ = name_bytes_ = 0;
}

unsigned PackedScores::count_before(std::string_view wanted, double score) const {
  unsigned rank = count_below(score);
  while (rank < count_ && scores_[rank] == score && name(rank) < wanted) ++rank;
  return rank;
}

void PackedScores::move(unsigned from, unsigned to) {
  if (from == to) return;
  move_item(scores_, from, to);
  move_item(offsets(), from, to);
  move_item(tags(), from, to);
}

void PackedScores::relocate(Mover& mover) {
  if (count_ > 0 && mover.leaving(scores_)) scores_ = mover.move(scores_, bytes());
}

}  // namespace quorate::keyspace

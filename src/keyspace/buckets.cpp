#include "keyspace/buckets.h"

#include <algorithm>

#include "base/check.h"
#include "base/prefetch.h"
#include "keyspace/memory.h"

namespace quorate::keyspace {
namespace {

// Words to a bucket, on average, above which the table grows and below which it shrinks.
constexpr std::size_t kMaxLoad = 7;
constexpr std::size_t kMinLoad = 4;

static_assert(Buckets::kSegment * sizeof(Bucket) <= Heap::kLargestBlock, "Only the heap aligns buckets");

std::size_t room_for(std::size_t count) { return size_class(count * sizeof(Bucket)); }
Bucket* allocate_buckets(std::size_t count) { return static_cast<Bucket*>(allocate(room_for(count))); }
void free_buckets(Bucket* buckets, std::size_t count) { deallocate(buckets, room_for(count)); }

std::size_t segments(std::size_t buckets) { return buckets == 0 ? 1 : (buckets - 1) / Buckets::kSegment + 1; }
std::size_t directory_bytes(std::size_t segments) { return std::bit_ceil(segments) * sizeof(void*); }

Bucket* resize_segment(Bucket* segment, std::size_t from, std::size_t to) {
  if (room_for(from) == room_for(to)) return segment;
  Bucket* const resized = to == 0 ? nullptr : allocate_buckets(to);
  if (from != 0) {
    std::copy_n(segment, std::min(from, to), resized);
    free_buckets(segment, from);
  }
  return resized;
}

// A directory of one segment is that segment itself.
void* resize_directory(void* root, std::size_t from, std::size_t to) {
  if (directory_bytes(from) == directory_bytes(to)) return root;
  void** const segments = from == 1 ? &root : static_cast<void**>(root);
  void* const resized = to == 1 ? segments[0] : allocate(directory_bytes(to));
  if (to != 1) std::copy_n(segments, std::min(from, to), static_cast<void**>(resized));
  if (from != 1) deallocate(root, directory_bytes(from));
  return resized;
}

// A bucket at depth d is told from the others by the lowest d bits of its hashes. Its words hold the three
// bits from the last multiple of three up to d, so only every third split has to read the keys.
constexpr int kKeptBits = 3;

std::uintptr_t with_kept_bits(std::uintptr_t word, std::uint64_t hash, int depth) {
  return (word & ~Bucket::kHashBits) | ((hash >> (depth - depth % kKeptBits)) << 1 & Bucket::kHashBits);
}

// Adds a word to the chain that `bucket` is in, and returns the chain's last bucket.
Bucket* append(Bucket* bucket, std::uint8_t tag, std::uintptr_t word) {
  while (bucket->chained) bucket = bucket->next();
  if (bucket->count == Bucket::kCapacity) {
    Bucket* const next = new (allocate_buckets(1)) Bucket{};
    QUORATE_CHECK(std::bit_cast<std::uintptr_t>(next) >> 48 == 0);
    append(next, bucket->tags[Bucket::kLink], bucket->word(Bucket::kLink));
    bucket->set_word(Bucket::kLink, std::bit_cast<std::uintptr_t>(next));
    bucket->count = Bucket::kLink;
    bucket->chained = true;
    bucket = next;
  }
  bucket->tags[bucket->count] = tag;
  bucket->set_word(bucket->count++, word);
  return bucket;
}

// Empties a chain, passing a copy of each of its buckets to `visit`.
template <typename Visit>
void take_chain(Bucket& head, Visit visit) {
  for (Bucket bucket = std::exchange(head, Bucket{});;) {
    visit(bucket);
    Bucket* const next = bucket.next();
    if (next == nullptr) return;
    bucket = *next;
    free_buckets(next, 1);
  }
}

}  // namespace

Buckets::~Buckets() {
  while (count_ != 0) drop_last();
}

void Buckets::insert(std::uint64_t hash, std::uintptr_t word, Rehash rehash) {
  QUORATE_CHECK(word >> 48 == 0 && (word & Bucket::kHashBits) == 0);
  if (count_ == 0) set_count(1);
  append(&home(hash), Bucket::tag_of(hash), with_kept_bits(word, hash, std::bit_width(mask_of(hash))));
  if (++size_ > std::max<std::size_t>(count_ * kMaxLoad, Bucket::kCapacity)) split(rehash);
}

void Buckets::erase(std::uint64_t hash, Bucket& bucket, unsigned index) {
  Bucket* previous = nullptr;
  Bucket* last = &home(hash);
  while (last->chained) previous = std::exchange(last, last->next());
  --last->count;
  bucket.tags[index] = last->tags[last->count];
  bucket.set_word(index, last->word(last->count));
  if (previous != nullptr && last->count == 1) {
    previous->chained = false;
    append(previous, last->tags[0], last->word(0));
    free_buckets(last, 1);
  }
  --size_;
  if (count_ > 1 && size_ < count_ * kMinLoad) merge();
  if (size_ == 0) drop_last();
}

void Buckets::drop_last() {
  take_chain(at(count_ - 1), [&](const Bucket& bucket) { size_ -= bucket.count; });
  set_count(count_ - 1);
}

void Buckets::relocate(std::size_t index, const std::function<bool(const void*)>& leaving) {
  const auto moved = [&](void* block, std::size_t size) {
    return leaving(block) ? reallocate(block, size) : block;
  };
  if (index == 0 && count_ > kSegment) root_ = moved(root_, directory_bytes(segments(count_)));
  if (index % kSegment == 0) {
    void*& segment = count_ <= kSegment ? root_ : static_cast<void**>(root_)[index / kSegment];
    segment = moved(segment, room_for(std::min(count_ - index, kSegment)));
  }
  for (Bucket* bucket = &at(index); bucket->chained; bucket = bucket->next()) {
    bucket->set_word(Bucket::kLink, std::bit_cast<std::uintptr_t>(moved(bucket->next(), sizeof(Bucket))));
  }
}

// Adds an empty bucket, or removes the last.
void Buckets::set_count(std::size_t count) {
  const std::size_t old_count = count_;
  const std::size_t last = std::min(old_count, count) / kSegment;
  if (count > old_count) root_ = resize_directory(root_, segments(old_count), segments(count));
  void*& segment = last == 0 ? root_ : static_cast<void**>(root_)[last];
  segment =
      resize_segment(static_cast<Bucket*>(segment), old_count - last * kSegment, count - last * kSegment);
  if (count < old_count) root_ = resize_directory(root_, segments(old_count), segments(count));
  count_ = count;
  mask_ = std::bit_ceil(count) - 1;
  if (count > old_count) at(old_count) = Bucket{};
}

void Buckets::split(Rehash rehash) {
  const std::size_t added = count_;
  set_count(added + 1);
  const std::size_t high_bit = std::bit_floor(added);
  Bucket* tails[2] = {&at(added - high_bit), &at(added)};
  const int depth = std::countr_zero(high_bit);
  const bool needs_keys = (depth + 1) % kKeptBits == 0;
  take_chain(*tails[0], [&](const Bucket& bucket) {
    std::uintptr_t words[Bucket::kCapacity];
    std::uint64_t hashes[Bucket::kCapacity];
    for (unsigned i = 0; i < bucket.count; ++i) words[i] = bucket.word(i);
    if (needs_keys) rehash(words, bucket.count, hashes);
    for (unsigned i = 0; i < bucket.count; ++i) {
      Bucket*& tail = tails[words[i] >> (1 + depth % kKeptBits) & 1];
      tail = append(tail, bucket.tags[i],
                    needs_keys ? with_kept_bits(words[i], hashes[i], depth + 1) : words[i]);
    }
  });
  // The next split will read the next chain.
  const std::size_t next = added - high_bit + 1;
  if (next + 1 >= high_bit) return;
  prefetch(at(next + 1).next());
  for (const Bucket* bucket = &at(next); needs_keys && bucket != nullptr; bucket = bucket->next()) {
    for (unsigned i = 0; i < bucket->count; ++i) prefetch(std::bit_cast<const void*>(bucket->word(i)));
  }
}

void Buckets::merge() {
  const std::size_t removed = count_ - 1;
  const std::size_t kept = removed - std::bit_floor(removed);
  if (const int depth = std::bit_width(removed); depth % kKeptBits == 0) {
    // The bits that the words need now are those of their buckets' indexes.
    for (const std::size_t index : {kept, removed}) {
      for (Bucket* bucket = &at(index); bucket != nullptr; bucket = bucket->next()) {
        for (unsigned i = 0; i < bucket->count; ++i)
          bucket->set_word(i, with_kept_bits(bucket->word(i), index, depth - 1));
      }
    }
  }
  Bucket* tail = &at(kept);
  take_chain(at(removed), [&](const Bucket& bucket) {
    for (unsigned i = 0; i < bucket.count; ++i) tail = append(tail, bucket.tags[i], bucket.word(i));
  });
  set_count(removed);
}

// A bucket that has not split yet stands for both of its halves.
std::uint64_t Buckets::mask_of(std::uint64_t hash) const {
  const std::uint64_t high_bit = mask_ ^ mask_ >> 1;
  return ((hash & mask_) | high_bit) < count_ ? mask_ : mask_ >> 1;
}

std::uint64_t Buckets::advance(std::uint64_t cursor) const {
  const std::uint64_t highest_zero = std::bit_floor(~cursor & mask_of(cursor));
  return highest_zero == 0 ? 0 : (cursor & (highest_zero - 1)) | highest_zero;
}

std::uintptr_t Buckets::pick(Random& random) const {
  // Draws a place among more than nearly any chain has, and tries again if it is vacant.
  for (std::size_t places = 4 * kMaxLoad;; ++places) {
    std::size_t place = random.below(std::min(places, size_));
    for (const Bucket* bucket = &at(random.below(count_)); bucket != nullptr; bucket = bucket->next()) {
      if (place < bucket->count) return bucket->word(place);
      place -= bucket->count;
    }
  }
}

}  // namespace quorate::keyspace

// A set of pointers to nodes, found by `std::string_view Node::key() const`. Every operation is a small step,
// whatever the size. The table does not own its nodes: free them with drain() before it is destroyed.
//
// Pass hash_key(key) wherever a hash is asked for. A node can carry a mark, which a sweep can read without
// touching the node. Nodes must be aligned to 16 bytes.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

#include "base/prefetch.h"
#include "keyspace/buckets.h"
#include "keyspace/hashing.h"

namespace quorate::keyspace {

template <typename Node>
class HashTable {
 public:
  // Where a node is held, until the table's next insert or erase.
  class Place {
   public:
    Place() = default;
    explicit operator bool() const { return bucket_ != nullptr; }
    Node* node() const { return node_of(bucket_->word(index_)); }
    bool marked() const { return (bucket_->word(index_) & 1) != 0; }
    // Puts a node with the same key here.
    void replace(Node* node, bool mark = false) const {
      bucket_->set_word(index_, word_of(node, mark) | (bucket_->word(index_) & Bucket::kHashBits));
    }

   private:
    friend HashTable;
    Place(Bucket* bucket, unsigned index) : bucket_(bucket), index_(index) {}

    Bucket* bucket_ = nullptr;
    unsigned index_ = 0;
  };

  std::size_t size() const { return buckets_.size(); }
  bool empty() const { return size() == 0; }
  // Roughly the table's own memory.
  std::size_t bytes() const { return buckets_.count() * sizeof(Bucket) * 5 / 4; }

  Place locate(std::string_view key, std::uint64_t hash) const {
    if (empty()) return {};
    for (Bucket* bucket = &buckets_.home(hash); bucket != nullptr; bucket = bucket->next()) {
      for (unsigned matches = bucket->matches(Bucket::tag_of(hash)); matches != 0; matches &= matches - 1) {
        const Place place(bucket, std::countr_zero(matches));
        if (same_bytes(place.node()->key(), key)) return place;
      }
    }
    return {};
  }
  Node* find(std::string_view key) const {
    const Place place = locate(key, hash_key(key));
    return place ? place.node() : nullptr;
  }
  // The node's key must be absent.
  void insert(Node* node, std::uint64_t hash, bool mark = false) {
    buckets_.insert(hash, word_of(node, mark), rehash);
  }
  void erase(Place place, std::uint64_t hash) { buckets_.erase(hash, *place.bucket_, place.index_); }
  // Returns the node that it removed, or null.
  Node* erase(std::string_view key) {
    const std::uint64_t hash = hash_key(key);
    const Place place = locate(key, hash);
    if (!place) return nullptr;
    Node* const node = place.node();
    erase(place, hash);
    return node;
  }
  // The table must not be empty.
  Node* pick(Random& random) const { return node_of(buckets_.pick(random)); }

  // Ahead of a scan. A small table is fetched whole.
  void prefetch_first_buckets() const {
    for (std::size_t index = 0; index < std::min<std::size_t>(buckets_.count(), 16); ++index)
      prefetch(&buckets_.at(index));
  }

  // The stages of warming the cache for a lookup. Leave other work between them.
  void prefetch_bucket(std::uint64_t hash) const {
    if (!empty()) prefetch(&buckets_.home(hash));
  }
  void prefetch_node(std::uint64_t hash, std::size_t bytes = 32) const {
    if (empty()) return;
    const Bucket& bucket = buckets_.home(hash);
    if (!prefetch_match(bucket, hash, bytes) && bucket.chained) prefetch(bucket.next());
  }
  // Returns the node that the last stage fetched, which probably has the key. If it fetched none, this one
  // goes on to the chain's second bucket.
  const Node* prefetch_further(std::uint64_t hash, std::size_t bytes = 32) const {
    if (empty()) return nullptr;
    const Bucket& bucket = buckets_.home(hash);
    const Node* const node = first_match(bucket, hash);
    if (node == nullptr && bucket.chained) prefetch_match(*bucket.next(), hash, bytes);
    return node;
  }
  // The same stages, as Object::warm takes them.
  bool warm(unsigned step, std::uint64_t hash) const {
    if (step == 0) return prefetch_bucket(hash), true;
    if (step == 1) return prefetch_node(hash), true;
    return prefetch_further(hash), false;
  }

  // Calls visit(Node*) for a few nodes, and returns the next cursor. A scan starts and ends at zero. It meets
  // every node that is present throughout, whatever happens between calls, and twice only if the table
  // shrinks. No visitor here may change the table.
  template <typename Visit>
  std::uint64_t scan(std::uint64_t cursor, Visit visit) const {
    return scan_chains(cursor, [&](const Bucket& head) { visit_chain(head, visit); });
  }
  template <typename Visit>
  void for_each(Visit visit) const {
    for (std::size_t index = 0; index < buckets_.count(); ++index) visit_chain(buckets_.at(index), visit);
  }
  // A scan of the marked nodes only, which touches none of them.
  template <typename Visit>
  std::uint64_t scan_marked(std::uint64_t cursor, Visit visit) const {
    return scan_chains(cursor, [&](const Bucket& head) {
      for_each_word(head, [&](std::uintptr_t word) {
        if ((word & 1) != 0) visit(node_of(word));
      });
    });
  }

  // For the Defragmenter. In the buckets from `first` up to `end`, it moves the table's own memory and
  // replaces each node with move(node), if leaving(address) holds.
  std::size_t bucket_count() const { return buckets_.count(); }
  template <typename Leaving, typename Move>
  void relocate(std::size_t first, std::size_t end, Leaving leaving, Move move) {
    std::array<Place, 128> places;
    std::size_t count = 0;
    for (std::size_t index = first; index < end; ++index) prefetch(buckets_.at(index).next());
    for (std::size_t index = first; index < end; ++index) {
      buckets_.relocate(index, leaving);
      for (Bucket* bucket = &buckets_.at(index); bucket != nullptr; bucket = bucket->next()) {
        for (unsigned i = 0; i < bucket->count && count < places.size(); ++i) {
          if (!leaving(node_of(bucket->word(i)))) continue;
          prefetch_bytes(node_of(bucket->word(i)), 128);
          places[count++] = {bucket, i};
        }
      }
    }
    for (const Place& place : std::span(places).first(count))
      place.replace(move(place.node()), place.marked());
  }

  // Hands about `budget` nodes to dispose(Node*), and subtracts them from it. Returns true once the table is
  // empty. Until then it is fit for nothing else.
  template <typename Dispose>
  bool drain(std::size_t& budget, Dispose dispose) {
    while (buckets_.count() != 0 && budget != 0) {
      const std::size_t before = size();
      visit_chain(buckets_.at(buckets_.count() - 1), dispose);
      buckets_.drop_last();
      budget -= std::min(budget, before - size());
    }
    return buckets_.count() == 0;
  }
  template <typename Dispose>
  void drain(Dispose dispose) {
    std::size_t budget = SIZE_MAX;
    drain(budget, dispose);
  }

 private:
  static Node* node_of(std::uintptr_t word) { return std::bit_cast<Node*>(word & ~(Bucket::kHashBits | 1)); }
  static std::uintptr_t word_of(Node* node, bool mark) { return std::bit_cast<std::uintptr_t>(node) | mark; }

  static const Node* first_match(const Bucket& bucket, std::uint64_t hash) {
    const unsigned matches = bucket.matches(Bucket::tag_of(hash));
    return matches == 0 ? nullptr : node_of(bucket.word(std::countr_zero(matches)));
  }
  static bool prefetch_match(const Bucket& bucket, std::uint64_t hash, std::size_t bytes) {
    const Node* const node = first_match(bucket, hash);
    if (node != nullptr) prefetch_bytes(node, bytes);
    return node != nullptr;
  }

  static void rehash(const std::uintptr_t* words, unsigned count, std::uint64_t* hashes) {
    for (unsigned i = 0; i < count; ++i) prefetch(node_of(words[i]));
    for (unsigned i = 0; i < count; ++i) hashes[i] = hash_key(node_of(words[i])->key());
  }

  template <typename Visit>
  std::uint64_t scan_chains(std::uint64_t cursor, Visit visit) const {
    if (empty()) return 0;
    const std::uint64_t next = buckets_.advance(cursor);
    prefetch_bucket(next);
    visit(buckets_.home(cursor));
    return next;
  }
  template <typename Visit>
  static void for_each_word(const Bucket& head, Visit visit) {
    for (const Bucket* bucket = &head; bucket != nullptr; bucket = bucket->next()) {
      for (unsigned i = 0; i < bucket->count; ++i) visit(bucket->word(i));
    }
  }
  template <typename Visit>
  static void visit_chain(const Bucket& head, Visit& visit) {
    for_each_word(head, [](std::uintptr_t word) { prefetch(node_of(word)); });
    for_each_word(head, [&](std::uintptr_t word) { visit(node_of(word)); });
  }

  Buckets buckets_;
};

}  // namespace quorate::keyspace

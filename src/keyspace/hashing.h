// The two hashes of the keyspace: a secret one that places keys in tables, and a public one that compares
// copies.
#pragma once

#include <cstdint>
#include <string_view>

namespace quorate::keyspace {

// Gives hash_key a key made from this secret, in place of a random one. Call it before any table exists.
// Processes with the same secret order their tables alike, so one can go on with another's scan.
void seed_tables(std::string_view secret);
// Keyed, so that nobody can choose keys that collide.
std::uint64_t hash_key(std::string_view key);

// A fingerprint of data that is the same on every node, however the data is laid out.
class Digest {
 public:
  // These two depend on order.
  Digest& add(std::string_view bytes);
  Digest& add(std::uint64_t number);
  // Adds one member of a collection that has no order: digest.include(Digest().add(field).add(value)).
  void include(const Digest& member) { state_ += member.state_; }

  std::uint64_t value() const { return state_; }

 private:
  std::uint64_t state_ = 0;
};

}  // namespace quorate::keyspace

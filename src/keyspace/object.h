// The interface by which a type of value plugs into the keyspace. Small strings and hashes lie inside their
// items; every other value is an Object that its item owns.
//
// A type's mutating methods take a Recorder and record what they did. A value never removes its own key: the
// command that empties it calls Keyspace::erase.
#pragma once

#include <memory>
#include <string_view>

#include "base/bytes.h"
#include "keyspace/effects.h"
#include "keyspace/hashing.h"
#include "keyspace/memory.h"

namespace quorate::keyspace {

class Mover;
using MoveCursor = __uint128_t;  // Wide enough for a stream's id.

// Describes a value, in steps, as effects that rebuild it from an empty one.
class Walk {
 public:
  virtual ~Walk() = default;

  // Records roughly `budget` bytes of effects, and always makes progress. Returns true after the last.
  virtual bool next(Recorder out, std::size_t budget) = 0;
  // A walk reads the live object, which changes between steps, and is destroyed before it. That is sound if
  // the type's effects set or remove elements outright, and the walk meets each element that stays
  // throughout. If they go by position, the walk passes changes on itself, and its reader must keep the
  // stream's away.
  virtual bool positional() const { return false; }
};

class Object : public Counted {
 public:
  Object() = default;
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;
  virtual ~Object() = default;

  virtual Type type() const = 0;
  // The answer to OBJECT ENCODING.
  virtual std::string_view encoding() const = 0;
  // Roughly the memory held, for MEMORY USAGE. Takes constant time.
  virtual std::size_t bytes() const = 0;

  // Reads one effect's operands, and no more, and applies it. Returns false if they are malformed or the code
  // is unknown. While a snapshot loads, the value may be empty or partial: an effect that does not fit it,
  // such as a pop from an empty list, is consumed and returns true.
  virtual bool apply(EffectCode code, ByteReader& operands) = 0;
  // Serves snapshots, and COPY and DUMP too.
  virtual std::unique_ptr<Walk> walk() const = 0;
  virtual void digest(Digest& digest) const = 0;
  // Called repeatedly once the key is gone, and then only the destructor is. Frees about `budget` allocations
  // and subtracts those freed, stopping at zero. Returns true when what is left is quick to destroy.
  virtual bool free_step(std::size_t& budget) = 0;

  // For the Defragmenter. The first moves some of the value's blocks, from `cursor` on, and returns the next
  // cursor, or zero after the last. The value may change between calls, and some blocks may then be missed.
  virtual MoveCursor relocate(Mover& mover, MoveCursor cursor) = 0;
  // A new object with this one's value. This one is then fit only to be destroyed.
  virtual std::unique_ptr<Object> move_out() = 0;

  // Prefetches the next link on the way to the member whose name has this hash_key, and returns whether
  // another follows. Steps count from zero. See prefetcher.h.
  virtual bool warm(unsigned /*step*/, std::uint64_t /*name_hash*/) const { return false; }

  // For values whose parts expire: the earliest deadline of a part.
  virtual UnixMillis next_deadline() const { return kNoDeadline; }
  // Removes up to `limit` parts whose deadline has passed. Returns true if the value is left empty.
  virtual bool expire_parts(UnixMillis /*now*/, std::size_t /*limit*/, Recorder /*out*/) { return false; }
  virtual bool has_live_part(UnixMillis /*now*/) const { return true; }

 protected:
  Object(Object&&) = default;
};

// An empty value of the type, or null if there is no such type.
std::unique_ptr<Object> make_object(Type type);
// The name that TYPE gives.
std::string_view type_name(Type type);

}  // namespace quorate::keyspace

// Writes effects: the changes to single keys that make up entries. docs/dev/effects.md gives the format.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/slots.h"
#include "keyspace/key_list.h"

namespace quorate::keyspace {

class Object;
class Undo;

// Wall-clock time in milliseconds since 1970.
using UnixMillis = std::int64_t;
inline constexpr UnixMillis kNoDeadline = 0;

// These numbers, and all effect codes, are stored on disk.
enum class Type : std::uint8_t { kString = 1, kHash = 2, kSortedSet = 3, kList = 4, kSet = 5, kStream = 6 };

// A type owns the sixteen codes whose high digit is its number: 0x30 to 0x3f for sorted sets.
using EffectCode = std::uint8_t;
constexpr Type type_of(EffectCode code) { return static_cast<Type>(code >> 4); }

// Effects on whole keys, with their operands.
inline constexpr EffectCode kDropSlot = 0x01;     // Its key is empty.
inline constexpr EffectCode kDeleteKey = 0x02;    //
inline constexpr EffectCode kSetDeadline = 0x03;  // deadline
inline constexpr EffectCode kPutString = 0x04;    // deadline, bytes
inline constexpr EffectCode kPutHash = 0x05;      // deadline, packed fields
inline constexpr EffectCode kPutObject = 0x06;    // deadline, type; the value starts empty
inline constexpr EffectCode kRenameFrom = 0x07;   // source key
inline constexpr EffectCode kCopyFrom = 0x08;     // source key
// Added to a code when the key is left out because it is that of the entry's previous effect.
inline constexpr EffectCode kSameKey = 0x80;

inline UnixMillis read_deadline(ByteReader& operands) {
  const auto deadline = static_cast<UnixMillis>(operands.varint());
  if (deadline < 0) operands.fail();
  return deadline;
}

// Hears of the changes that commands and expiry make, but not of those that Dataset::apply makes. It is
// called in the middle of a change, so it may use the keyspace only through peek().
class Listener {
 public:
  virtual ~Listener() = default;
  // At least once for each entry that changes the key.
  virtual void key_changed(Slot slot, std::string_view key) = 0;
  // For every effect on a key, and before the key exists if the effect creates it. Keyspace::cause() says why
  // it is being made.
  virtual void effect_added(Slot slot, std::string_view key, EffectCode code) = 0;
  // Every key of the slot is about to go. Keyspace::peek still shows them.
  virtual void slot_dropping(Slot slot) = 0;
};

// Appends entries to a string that the caller owns.
class EntryWriter {
 public:
  explicit EntryWriter(std::string& out, KeyList* written = nullptr) : out_(out), written_(written) {}

  // Starts an effect, in a new entry unless the open one is for `slot`. The caller writes the operands.
  ByteWriter add(Slot slot, std::string_view key, EffectCode code);
  // The same for an effect that concerns no key, of which the listener does not hear.
  ByteWriter add_keyless(Slot slot, EffectCode code) {
    Listener* const listener = std::exchange(listener_, nullptr);
    const ByteWriter operands = add(slot, {}, code);
    listener_ = listener;
    return operands;
  }
  // Completes the open entry, if any.
  void close();

  std::size_t size() const { return out_.size(); }
  void set_listener(Listener* listener) { listener_ = listener; }

  // From the first call until one of the other two, add() throws TooManyEffects once size() is past `limit`.
  void begin_undo(Undo& undo, std::size_t limit);
  void commit() { undo_ = nullptr; }
  void roll_back();
  Undo* undo() const { return undo_; }

 private:
  static constexpr std::size_t kClosed = SIZE_MAX;

  std::string& out_;
  KeyList* written_;
  Listener* listener_ = nullptr;
  std::size_t start_ = kClosed;
  Slot slot_ = 0;
  std::size_t key_start_ = 0;  // Where the previous effect's key lies in `out_`.
  std::size_t key_size_ = 0;
  Undo* undo_ = nullptr;
  std::size_t limit_ = 0;
  struct {
    std::size_t size, start;
    Slot slot;
  } before_undo_{};
};

// Records the effects on one key. A run of them names the key once, so an effect per element is cheap.
class Recorder {
 public:
  Recorder(EntryWriter& writer, Slot slot, std::string_view key) : writer_(&writer), key_(key), slot_(slot) {}

  // Starts an effect. Write all its operands before anything else is recorded.
  ByteWriter add(EffectCode code) const { return writer_->add(slot_, key_, code); }
  // Grows by the size of each effect.
  std::size_t written() const { return writer_->size(); }
  // The log that needs steps for changes to this object, if any. undo.h defines it.
  inline Undo* undo_for(const Object& object) const;

 private:
  EntryWriter* writer_;
  std::string_view key_;
  Slot slot_;
};

}  // namespace quorate::keyspace

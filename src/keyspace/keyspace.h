// A node's data. Commands change it through methods that record their effects; replication changes it by
// applying those effects. It belongs to the data thread and reads no clock.
//
//   keyspace.begin(slot, now);
//   ... a command, a transaction or a script ...
//   replica.executed(keyspace.end(), keyspace.written_keys());
//
// strings.h, hash/hashes.h and the other types' headers add the operations on values.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/random.h"
#include "base/time.h"
#include "keyspace/holds.h"
#include "keyspace/pairing.h"
#include "keyspace/store.h"
#include "keyspace/undo.h"
#include "keyspace/work.h"
#include "replication/dataset.h"

namespace quorate::keyspace {

class Lanes;

class Keyspace : public replication::Dataset {
 public:
  // The seed drives random picks, such as RANDOMKEY's.
  explicit Keyspace(std::uint64_t seed = 1);
  ~Keyspace() override;

  // Entries.

  // Starts an entry for `slot` (any slot, for a command with no key). Time stands at `now` until the next.
  void begin(Slot slot, UnixMillis now) {
    entry_slot_ = slot_ = slot;
    now_ = now;
    cause_ = Cause::kCommand;
    hides_due_fields_ = false;
    if (recorded()) forget_recorded();
  }
  // Until the next begin(), lookups leave a hash's due fields in place, and Hash skips them. That is for a
  // read whose deletions would be rolled back, and so be repeated by every later one.
  void hide_due_fields() { hides_due_fields_ = true; }
  std::optional<UnixMillis> hides_fields_due_before() const {
    return hides_due_fields_ ? std::optional(now_) : std::nullopt;
  }
  // The entries recorded since begin(), valid until the next. A read can record one too, by expiring a key.
  std::string_view end() { return recorded() ? close_entries() : std::string_view(); }
  bool recorded() const { return !entry_.empty() || !side_entries_.empty(); }
  replication::Footprint written_keys() const { return written_.footprint(); }
  std::size_t recorded_bytes() const { return entry_.size() + side_entries_.size(); }
  std::size_t undo_bytes() const { return undo_.bytes(); }
  // Between begin() and end(): logs changes until one of the next two calls. Meanwhile a change throws
  // TooManyEffects once about `limit` bytes are recorded, and Allowance::Exceeded once the changes have taken
  // more memory than is left of `allowance`.
  void begin_undo(std::size_t limit, const Allowance* allowance = nullptr);
  void commit();
  // Leaves the data and the recorded effects as they were at begin_undo().
  void roll_back();
  bool undoable() const { return undo_.is_open(); }
  bool has_grown() const { return undo_.has_data_grown(); }  // Since begin_undo().

  // Looks for keys in another slot, such as the library's, and returns the slot that was in use. Effects
  // there form entries of their own, ahead of the one that begin() started.
  Slot use_slot(Slot slot) { return std::exchange(slot_, slot); }
  // For a request that began with no key: settles its slot, and keeps what it has recorded.
  void settle_slot(Slot slot) { entry_slot_ = slot_ = slot; }
  Slot slot() const { return slot_; }
  UnixMillis now() const { return now_; }
  Random& random() { return random_; }
  enum class Cause : std::uint8_t { kCommand, kKeyExpiry, kFieldExpiry, kEviction };
  Cause cause() const { return cause_; }

  // Keys of the slot in use. An item, and any view into it, lasts until its key is next changed.

  // Null if the key is absent. One that is past its deadline is deleted first.
  const Item* find(std::string_view key) { return open(key).item; }
  // Returns whether the key was there.
  bool erase(std::string_view key);
  // Gives the key a new, empty value with no deadline, in place of any other.
  template <typename T>
  T& create(std::string_view key) {
    return static_cast<T&>(create(key, std::make_unique<T>()));
  }
  Object& create(std::string_view key, std::unique_ptr<Object> empty);
  // For the methods that change the key's object. It refers to `key`, and records nothing by itself.
  Recorder recorder(std::string_view key) {
    return {slot_ == entry_slot_ ? writer_ : side_writer_, slot_, key};
  }
  // The key must exist. kNoDeadline makes it permanent.
  void set_deadline(std::string_view key, UnixMillis deadline);
  // `from` must exist and differ from `to`, which is replaced. The deadline goes along.
  void rename(std::string_view from, std::string_view to);
  void copy(std::string_view from, std::string_view to);

  // The same lookup as find(), for the types that lie inside their items and so change the store themselves.
  Handle open(std::string_view key) {
    Handle handle = store_.locate(slot_, key);
    if (handle.item != nullptr && handle.place.marked()) expire(handle, SIZE_MAX);
    return handle;
  }
  void erase(Handle& handle);
  Store& store() { return store_; }

  // A lookup that changes nothing, and so may return an expired item. It needs no begin().
  const Item* peek(Slot slot, std::string_view key) const { return store_.locate(slot, key).item; }

  // The served slots: at first, all but the library's. Other slots may hold keys that clients must not see.

  void set_served(SlotSet slots) { served_ = std::move(slots); }
  const SlotSet& served() const { return served_; }
  struct Counts {
    std::size_t keys = 0;
    std::size_t expiring = 0;
  };
  Counts counts(const SlotSet& among = SlotSet::all()) const;
  // Visits a few items, expired ones too, and returns the next cursor; a scan starts and ends at zero.
  using Visit = std::function<void(const Item&)>;
  std::uint64_t scan(std::uint64_t cursor, const Visit& visit) const;
  const Item* random_item();
  // Whether it is past its deadline, or has only parts that are hidden.
  bool is_due(const Item& item) const {
    return item.expired(now_) || (hides_due_fields_ && item.boxed() && !item.object().has_live_part(now_));
  }
  // Deletes an item that is due. No reply may leave one out without this, since the next
  // primary's clock may be behind. Other items stay where they are.
  void expire(const Item& item) { evict(key_slot(item.key()), item); }
  // Deletes every key of the served slots.
  void flush(const SlotSet& slots = SlotSet::all());  // Those of them that are served.

  // Any one slot, served or not. Expired keys count until they are deleted.

  std::size_t count(Slot slot) const { return store_.slot(slot).table.size(); }
  // Visits a few items, with the guarantees of HashTable::scan.
  std::uint64_t scan_slot(Slot slot, std::uint64_t cursor, const Visit& visit) const;
  void flush_slot(Slot slot);

  // Gateways' sessions. They are not keys: FLUSHALL spares them, and digests leave them out.

  const sessions::SessionTable& sessions() const { return store_.sessions(); }
  // Between begin() and end(), as the last effect.
  void store_reply(const sessions::Tag& tag, Slot slot, std::string_view reply, std::string_view user);
  // On a primary, every ten seconds, between begin() and end(): forgets the sessions that have been idle for
  // five minutes. The entry's slot must be open for writes.
  void sweep_sessions();
  static constexpr Duration kSweepSessionsEvery = 10s;

  // Background work, in steps of well under a millisecond.

  // On a primary, between begin() and end(): deletes expired keys in the served slots that `writable` allows.
  // Returns how long to wait before the next step.
  Duration expire_step(const std::function<bool(Slot)>& writable);
  // Keeps those steps coming quickly while any key is due, because someone waits to hear of it.
  void set_prompt_expiry(bool prompt) { prompt_expiry_ = prompt; }
  // On a primary, between begin() and end(): deletes an item of any slot, to make room.
  void evict(Slot slot, const Item& item);
  // Frees some deleted data. Returns true if there is more to free. Costs nothing if there is none.
  bool free_step() { return store_.has_garbage() && store_.free_step(kFreeStep); }
  // On every node, each turn: takes that step, and more until it has freed as much as the heap has grown
  // since the last call. So values that are replaced over and over cannot pile up.
  bool free_in_pace();

  // One listener at most; null for none, which is fastest.
  void set_listener(Listener* listener);
  // The memory that this thread's data holds, with what is waiting to be freed.
  static std::size_t used_bytes() { return allocated_bytes; }
  std::uint64_t expired_keys() const { return expired_keys_; }
  std::uint64_t evicted_keys() const { return evicted_keys_; }
  // Equal on copies that hold the same data, and zero for none. It reads every slot in one go.
  std::uint64_t digest() const;
  // The digests of all the slots, the library's too, add up to that.
  std::uint64_t digest(Slot slot) const;
  const Holds& holds() const { return holds_; }
  const Pairings& pairings() const { return pairings_; }
  // Whether that slot, or with none any served one, may change only as another cluster says.
  bool is_passive(std::optional<Slot> slot = {}) const {
    return !withheld_.passive.empty() && replication::touches(withheld_.passive, slot, served_);
  }

  bool apply(std::string_view entries) override;
  void begin_load(std::uint64_t stored_bytes) override;
  bool load_has_room() override;
  bool await_load_room() override;
  bool await_load() override;
  bool end_load() override;
  // The rest of a load that is under way needs no more memory than applying the stream would.
  void load_sparingly();
  void clear() override;
  bool free_cleared() override;
  std::unique_ptr<replication::SnapshotCursor> interleaved_snapshot() override;
  std::unique_ptr<replication::SnapshotCursor> snapshot(const SlotSet& slots) override;
  std::unique_ptr<replication::DirtyKeys> forget(std::string_view entries) override;
  std::unique_ptr<replication::SnapshotCursor> snapshot_of(std::string_view names) override;
  std::unique_ptr<replication::KeyImages> key_images(const SlotSet& skipped) override;
  const replication::Withheld* withheld() const override {
    return holds_.all().empty() && withheld_.passive.empty() ? nullptr : &withheld_;
  }
  std::optional<std::vector<std::uint64_t>> keys_in(std::string_view entries) const override;
  void describe_drop(const SlotSet& slots, std::string& entries) const override;
  std::optional<replication::Libraries> libraries_of(const SlotSet& slots) const override;
  std::unique_ptr<replication::LibraryImport> import_library() const override;
  std::uint64_t snapshot_bytes() const override { return used_bytes(); }
  bool repeats_names(std::string_view piece) const override;
  std::uint64_t repeated_bytes() const override { return keyspace::repeated_bytes; }
  std::uint64_t hidden_work() const override { return keyspace::hidden_work; }

 private:
  static constexpr std::size_t kFreeStep = 512;

  void forget_recorded();
  void read_tables();
  std::string_view close_entries();
  // Deletes the key if it is due, or else up to `limit` of its parts that are.
  void expire(Handle& handle, std::size_t limit);
  void transfer(std::string_view from, std::string_view to, EffectCode code);

  Store store_;
  // Only apply() changes their keys.
  Holds holds_;
  std::string pairings_value_;
  Pairings pairings_;
  replication::Withheld withheld_;

  Undo undo_{store_};
  SlotSet served_ = SlotSet::all();
  Slot slot_ = 0;
  Slot entry_slot_ = 0;
  UnixMillis now_ = 0;
  bool hides_due_fields_ = false;
  Cause cause_ = Cause::kCommand;
  std::string entry_;
  std::string side_entries_;
  EntryWriter writer_{entry_, &written_};
  EntryWriter side_writer_{side_entries_, &written_};
  Listener* listener_ = nullptr;
  Random random_;
  Slot sweep_slot_ = 0;  // Where active expiry has got to.
  std::uint64_t sweep_cursor_ = 0;
  std::uint64_t expired_keys_ = 0;
  std::uint64_t evicted_keys_ = 0;
  bool prompt_expiry_ = false;
  KeyList written_;
  std::unique_ptr<Lanes> lanes_;  // During a load.
};

}  // namespace quorate::keyspace

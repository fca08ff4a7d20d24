#include "keyspace/dirty_keys.h"

#include "keyspace/apply.h"
#include "keyspace/message_effects.h"
#include "keyspace/snapshot.h"

namespace quorate::keyspace {
namespace {

class Tracker final : public replication::DirtyKeys, Store::Observer {
 public:
  Tracker(Store& store, KeySet keys) : store_(store), keys_(std::move(keys)) { store_.add_observer(this); }
  ~Tracker() override { store_.remove_observer(this); }

  std::size_t count() const override { return keys_.size(); }

  std::string names() const override {
    std::string names;
    ByteWriter out(names);
    for (const auto& [slot, key] : keys_) {
      out.fixed(slot);
      out.string(key);
    }
    return names;
  }

 private:
  void object_leaving(const Object* /*object*/) override {}
  void slot_leaving(Slot /*slot*/) override {}
  void value_passed(Slot slot, std::string_view from, std::string_view to, bool /*moved*/) override {
    if (keys_.contains({slot, std::string(from)})) keys_.emplace(slot, to);
  }

  Store& store_;
  KeySet keys_;
};

}  // namespace

// A RENAME's source is among them, because the entry also deletes it.
std::unique_ptr<replication::DirtyKeys> forget_touched(Store& store, std::string_view entries) {
  KeySet keys;
  bool drops_slot = false;
  const bool sound = visit_effects(entries, [&](Slot slot, std::string_view key, EffectCode code) {
    drops_slot |= code == kDropSlot;
    if (concerns_a_key(code)) keys.emplace(slot, key);
  });
  if (!sound || drops_slot) return nullptr;
  for (const auto& [slot, key] : keys) {
    Handle handle = store.locate(slot, key);
    store.erase(handle);
  }
  store.sessions().clear();
  store.ledger().clear();
  return std::make_unique<Tracker>(store, std::move(keys));
}

std::unique_ptr<replication::SnapshotCursor> open_snapshot_of(Store& store, std::string_view names) {
  KeySet keys;
  for (ByteReader in(names); in.left() > 0;) {
    const auto slot = in.fixed<Slot>();
    const std::string_view key = in.string();
    if (!in.ok() || slot > kLibrarySlot) return nullptr;
    keys.emplace_hint(keys.end(), slot, key);
  }
  return open_snapshot(store, std::move(keys));
}

}  // namespace quorate::keyspace

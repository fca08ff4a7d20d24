#include "keyspace/hash/large_hash.h"

#include <algorithm>
#include <utility>

#include "keyspace/heap/mover.h"
#include "keyspace/scan_walk.h"
#include "keyspace/undo.h"

namespace quorate::keyspace {
namespace {

constexpr std::size_t kDeadlineNodeBytes = 48;

}  // namespace

std::optional<Field> LargeHash::find(std::string_view name) const {
  const Item* const item = fields_.find(name);
  return item == nullptr ? std::nullopt : std::optional(field_of(item));
}

bool LargeHash::set(const Field& field) {
  const std::uint64_t hash = hash_key(field.name);
  const auto place = fields_.locate(field.name, hash);
  if (Item* const old = place ? place.node() : nullptr;
      old != nullptr && old->payload().size() == field.value.size() && old->deadline() == field.deadline) {
    if (field.value.data() != old->payload_data()) field.value.copy(old->payload_data(), field.value.size());
    return false;
  }
  Item* const item = Item::create({Type::kString, false, field.deadline, field.name, field.value.size()});
  field.value.copy(item->payload_data(), field.value.size());
  survivors_.reset();
  field_bytes_ += size_class(item->size());
  if (field.deadline != kNoDeadline) deadlines_.emplace(field.deadline, item);
  if (is_counted(item)) ++due_;
  if (!place) {
    fields_.insert(item, hash);
    return true;
  }
  release(place.node());
  place.replace(item);
  return false;
}

bool LargeHash::erase(std::string_view name) {
  Item* const item = fields_.erase(name);
  if (item != nullptr) release(item);
  return item != nullptr;
}

void LargeHash::set_deadline(std::string_view name, UnixMillis deadline) {
  if (const std::optional<Field> field = find(name)) set({name, field->value, deadline});
}

void LargeHash::save(std::string_view name, Undo* undo) {
  if (undo == nullptr || !undo->covers(*this)) return;
  name = undo->keep(name);
  if (const std::optional<Field> old = find(name)) {
    undo->add([this, field = Field{name, undo->keep(old->value), old->deadline}] { set(field); });
  } else {
    undo->add([this, name] { erase(name); });
  }
}

void LargeHash::release(Item* item) {
  if (item->deadline() != kNoDeadline) deadlines_.erase({item->deadline(), item});
  if (is_counted(item)) --due_;
  survivors_.reset();
  field_bytes_ -= size_class(item->size());
  Item::destroy(item);
}

std::size_t LargeHash::bytes() const {
  return sizeof *this + fields_.bytes() + field_bytes_ + deadlines_.size() * kDeadlineNodeBytes;
}

bool LargeHash::apply(EffectCode code, ByteReader& operands) {
  const Field field = Field::read(code, operands);
  if (!operands.ok()) return false;
  if (code == kSetField) set(field);
  if (code == kEraseField) erase(field.name);
  if (code == kSetFieldDeadline) set_deadline(field.name, field.deadline);
  return true;
}

std::unique_ptr<Walk> LargeHash::walk() const {
  return scan_walk([this](std::uint64_t cursor, Recorder out) {
    return scan(cursor, [&](const Field& field) { field.record(kSetField, out); });
  });
}

void LargeHash::digest(Digest& digest) const {
  for_each([&](const Field& field) { digest.include(field.digest()); });
}

bool LargeHash::free_step(std::size_t& budget) {
  for (; budget != 0 && !deadlines_.empty(); --budget) deadlines_.erase(deadlines_.begin());
  return fields_.drain(budget, Item::destroy);
}

bool LargeHash::expire_parts(UnixMillis now, std::size_t limit, Recorder out) {
  for (; limit != 0 && !deadlines_.empty() && next_deadline() < now; --limit) {
    const Field field = field_of(deadlines_.begin()->second);
    field.record(kEraseField, out);
    save(field.name, out.undo_for(*this));
    erase(field.name);
  }
  return fields_.empty();
}

std::size_t LargeHash::count_due(UnixMillis now) const {
  const UnixMillis before = std::exchange(counted_at_, now);
  const auto from = [&](UnixMillis time) { return deadlines_.lower_bound(Deadline(time, nullptr)); };
  const std::size_t between = std::distance(from(std::min(before, now)), from(std::max(before, now)));
  return due_ = now >= before ? due_ + between : due_ - between;
}

Field LargeHash::pick_live(Random& random, UnixMillis now) const {
  for (std::size_t tries = 0; !survivors_ && tries < 16 * kSparse; ++tries) {
    if (const Item* const item = fields_.pick(random); !item->expired(now)) return field_of(item);
  }
  const std::vector<const Item*>& items = survivors(now);
  return field_of(items[random.below(items.size())]);
}

const std::vector<const Item*>& LargeHash::survivors(UnixMillis now) const {
  if (!survivors_ || now < survivors_->at) {
    survivors_ = std::make_unique<Survivors>();
    fields_.for_each([&](const Item* item) {
      if (!item->expired(now)) survivors_->items.push_back(item);
    });
  } else if (now > survivors_->at) {
    std::erase_if(survivors_->items, [&](const Item* item) { return item->expired(now); });
  }
  survivors_->at = now;
  return survivors_->items;
}

MoveCursor LargeHash::relocate(Mover& mover, MoveCursor cursor) {
  survivors_.reset();
  return mover.move_table(fields_, cursor, [&](Item* item) {
    const bool expires = deadlines_.erase({item->deadline(), item}) != 0;
    item = mover.move(item, item->size());
    if (expires) deadlines_.emplace(item->deadline(), item);
    return item;
  });
}

}  // namespace quorate::keyspace

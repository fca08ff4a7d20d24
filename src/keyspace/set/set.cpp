#include "keyspace/set/set.h"

#include "keyspace/heap/mover.h"
#include "keyspace/scan_walk.h"
#include "keyspace/undo.h"

namespace quorate::keyspace {

Set::~Set() {
  if (large_) large_->members.drain(Member::destroy);
}

bool Set::contains(std::string_view name) const {
  return large_ ? large_->members.find(name) != nullptr : find_packed(name).found;
}

bool Set::insert(std::string_view name, Recorder out) {
  if (!add(name)) return false;
  if (Undo* undo = out.undo_for(*this)) undo->add([this, name = undo->keep(name)] { remove(name); });
  out.add(kAddMember).string(name);
  return true;
}

bool Set::erase(std::string_view name, Recorder out) {
  if (!contains(name)) return false;
  out.add(kRemoveMember).string(name);
  if (Undo* undo = out.undo_for(*this)) undo->add([this, name = undo->keep(name)] { add(name); });
  return remove(name);
}

std::string_view Set::pick(Random& random) const {
  if (large_) return large_->members.pick(random)->key();
  std::size_t at = 0;
  for (std::size_t skipped = random.below(packed_count_); skipped > 0; --skipped) at += 1 + packed_[at];
  return packed_name(at);
}

std::size_t Set::bytes() const {
  return sizeof *this + (large_ ? large_->members.bytes() + large_->member_bytes : packed_.capacity());
}

bool Set::apply(EffectCode code, ByteReader& operands) {
  const std::string_view name = operands.string();
  if (!operands.ok() || (code != kAddMember && code != kRemoveMember)) return false;
  code == kAddMember ? add(name) : remove(name);
  return true;
}

bool Set::warm(unsigned step, std::uint64_t name_hash) const {
  if (!large_) return prefetch_bytes(packed_.data(), std::min<std::size_t>(packed_.size(), 1024)), false;
  return step == 0 ? (prefetch(large_.get()), true) : large_->members.warm(step - 1, name_hash);
}

std::unique_ptr<Walk> Set::walk() const {
  return scan_walk([this](std::uint64_t cursor, Recorder out) {
    return scan(cursor, [&](std::string_view name) { out.add(kAddMember).string(name); });
  });
}

void Set::digest(Digest& digest) const {
  for_each([&](std::string_view name) { digest.include(Digest().add(name)); });
}

bool Set::free_step(std::size_t& budget) { return !large_ || large_->members.drain(budget, Member::destroy); }

Set::Spot Set::find_packed(std::string_view name) const {
  std::size_t at = 0;
  for (; at < packed_.size(); at += 1 + packed_[at]) {
    const std::string_view member = packed_name(at);
    if (member.size() > name.size()) break;
    if (member.size() < name.size()) continue;
    if (const int order = member.compare(name); order >= 0) return {at, order == 0};
  }
  return {at, false};
}

bool Set::add(std::string_view name) {
  if (large_) {
    const std::uint64_t hash = hash_key(name);
    if (large_->members.locate(name, hash)) return false;
    auto* member =
        new (allocate(sizeof(Member) + name.size())) Member{static_cast<std::uint32_t>(name.size())};
    name.copy(reinterpret_cast<char*>(member + 1), name.size());
    large_->members.insert(member, hash);
    large_->member_bytes += member->bytes();
    return true;
  }
  const auto [offset, found] = find_packed(name);
  if (found) return false;
  if (packed_count_ < kMaxPacked && name.size() <= kMaxPackedName) {
    packed_.insert(offset, 1 + name.size(), static_cast<char>(name.size()));
    name.copy(packed_.data() + offset + 1, name.size());
    ++packed_count_;
    return true;
  }
  large_ = std::make_unique<Large>();
  for (std::size_t at = 0; at < packed_.size(); at += 1 + packed_[at]) add(packed_name(at));
  Bytes().swap(packed_);
  return add(name);
}

bool Set::remove(std::string_view name) {
  if (large_) {
    Member* member = large_->members.erase(name);
    if (member == nullptr) return false;
    large_->member_bytes -= member->bytes();
    Member::destroy(member);
    return true;
  }
  const auto [offset, found] = find_packed(name);
  if (!found) return false;
  packed_.erase(offset, 1 + name.size());
  --packed_count_;
  return true;
}

MoveCursor Set::relocate(Mover& mover, MoveCursor cursor) {
  if (!large_) return mover.move_if_leaving(packed_), 0;
  if (mover.leaving(large_.get())) large_ = std::make_unique<Large>(std::move(*large_));
  return mover.move_table(large_->members, cursor,
                          [&](Member* member) { return mover.move(member, member->bytes()); });
}

}  // namespace quorate::keyspace

#include "keyspace/effects.h"

#include "base/entry.h"
#include "keyspace/undo.h"

namespace quorate::keyspace {

ByteWriter EntryWriter::add(Slot slot, std::string_view key, EffectCode code) {
  // An entry's size has 32 bits, and one effect takes about 1 GiB at most. Only the expiry of a huge hash's
  // fields and DUMP get this far: whatever has to be one entry runs under an undo log, with a lower limit.
  constexpr std::size_t kFullEntry = std::size_t{2} << 30;
  if (undo_ != nullptr) {
    if (out_.size() > limit_) throw TooManyEffects();
    undo_->check_allowance();
  }
  if (listener_ != nullptr && code != kDropSlot) listener_->effect_added(slot, key, code);
  ByteWriter writer(out_);
  if (start_ == kClosed || slot != slot_ || out_.size() - start_ > kFullEntry) {
    close();
    start_ = begin_entry(out_, slot);
    slot_ = slot;
  } else if (!key.empty() && same_bytes(key, {out_.data() + key_start_, key_size_})) {
    out_.push_back(static_cast<char>(code | kSameKey));
    return writer;
  }
  out_.push_back(static_cast<char>(code));
  writer.string(key);
  key_size_ = key.size();
  key_start_ = out_.size() - key_size_;
  if (written_ != nullptr) code == kDropSlot ? written_->add_every_key() : written_->add(key);
  if (listener_ != nullptr && code != kDropSlot) listener_->key_changed(slot, key);
  return writer;
}

void EntryWriter::begin_undo(Undo& undo, std::size_t limit) {
  undo_ = &undo;
  limit_ = limit;
  before_undo_ = {out_.size(), start_, slot_};
}

void EntryWriter::roll_back() {
  undo_ = nullptr;
  out_.resize(before_undo_.size);
  start_ = before_undo_.start;
  slot_ = before_undo_.slot;
  key_start_ = key_size_ = 0;
}

void EntryWriter::close() {
  if (start_ != kClosed) end_entry(out_, start_);
  start_ = kClosed;
}

}  // namespace quorate::keyspace

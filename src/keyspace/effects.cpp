#include "keyspace/effects.h"

#include "base/entry.h"

namespace quorate::keyspace {

ByteWriter EntryWriter::add(Slot slot, std::string_view key, EffectCode code) {
  ByteWriter writer(out_);
  if (start_ == kClosed || slot != slot_) {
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
  if (listener_ != nullptr && code != kDropSlot) listener_->key_changed(slot, key);
  return writer;
}

void EntryWriter::close() {
  if (start_ != kClosed) end_entry(out_, start_);
  start_ = kClosed;
}

}  // namespace quorate::keyspace

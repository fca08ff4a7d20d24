#include "keyspace/strings.h"

#include "keyspace/heap/mover.h"

namespace quorate::keyspace {
namespace {

void record_write(Recorder out, std::size_t offset, std::string_view bytes) {
  ByteWriter operands = out.add(kWriteString);
  operands.varint(offset);
  operands.string(bytes);
}

class LongString final : public Object {
 public:
  explicit LongString(std::string_view value) : value_(value) {}

  std::string_view value() const { return value_; }
  std::size_t capacity() const { return value_.capacity(); }
  void write(std::size_t offset, std::string_view bytes, Undo* undo = nullptr) {
    if (undo != nullptr && undo->covers(*this)) {
      const std::size_t start = std::min(offset, value_.size());
      undo->add([this, start, size = value_.size(), old = undo->keep(value().substr(start, bytes.size()))] {
        value_.resize(size);
        old.copy(value_.data() + start, old.size());
      });
    }
    // One allocation: growing to the offset first would make the bytes after it double the string.
    if (const std::size_t end = offset + bytes.size(); end > value_.capacity())
      reserve(std::max(end, value_.size() + std::min(value_.size(), value_.size() / 8 + kSpareBytes)));
    if (value_.size() < offset) {
      hidden_work += (offset - value_.size()) / 8;
      value_.resize(offset);
    }
    value_.replace(offset, bytes.size(), bytes);
  }

  Type type() const override { return Type::kString; }
  std::string_view encoding() const override { return "raw"; }
  std::size_t bytes() const override { return sizeof *this + value_.capacity(); }
  void digest(Digest& digest) const override { digest.add(value()); }
  std::unique_ptr<Walk> walk() const override { return std::make_unique<Ranges>(*this); }

  bool apply(EffectCode code, ByteReader& operands) override {
    const StringEffect effect(code, operands);
    if (code == kSpliceString || !operands.ok()) return false;
    code == kReserveString ? value_.reserve(std::min(effect.offset, kMaxStringSize))
                           : write(effect.offset, effect.bytes);
    return true;
  }

  MoveCursor relocate(Mover& mover, MoveCursor /*cursor*/) override {
    return mover.move_if_leaving(value_), 0;
  }
  std::unique_ptr<Object> move_out() override { return std::make_unique<LongString>(std::move(*this)); }
  bool free_step(std::size_t& /*budget*/) override { return true; }

 private:
  static constexpr std::size_t kSpareBytes = 1 << 20;

  // The library's own reserve() would double the capacity.
  void reserve(std::size_t bytes) {
    Bytes larger;
    larger.reserve(size_class(std::min(bytes, kMaxStringSize) + 1) - 1);
    value_ = std::move(larger.append(value_));
  }

  // A string never shrinks, and the stream carries whatever is added after the walk begins.
  class Ranges final : public Walk {
   public:
    explicit Ranges(const LongString& string) : string_(string), end_(string.value().size()) {}

    bool next(Recorder out, std::size_t budget) override {
      if (offset_ == 0) out.add(kReserveString).varint(end_);
      const std::string_view range = string_.value().substr(offset_, std::min(budget, end_ - offset_));
      record_write(out, offset_, range);
      offset_ += range.size();
      return offset_ == end_;
    }

   private:
    const LongString& string_;
    const std::size_t end_;
    std::size_t offset_ = 0;
  };

  Bytes value_;
};

LongString& box(Store& store, Handle& handle) {
  if (handle.item == nullptr) store.put(handle, Type::kString, kNoDeadline, "");
  if (!handle.item->boxed()) {
    store.put(handle, handle.item->deadline(), std::make_unique<LongString>(handle.item->payload()));
  }
  return static_cast<LongString&>(handle.item->object());
}

void overwrite(Store& store, Handle& handle, std::size_t offset, std::string_view bytes) {
  if (handle.item == nullptr) store.put(handle, Type::kString, kNoDeadline, "");
  const std::size_t end = offset + bytes.size();
  if (handle.item->boxed() || end > kMaxInlineString)
    return box(store, handle).write(offset, bytes, store.undo());
  if (Undo* undo = store.undo()) undo->save(handle);
  if (const std::size_t size = handle.item->payload().size(); end > size) {
    std::memset(store.splice(handle, size, 0, end - size), 0, end - size);
  }
  bytes.copy(handle.item->payload_data() + offset, bytes.size());
}

void splice(Store& store, Handle& handle, std::size_t offset, std::size_t count, std::string_view bytes) {
  if (handle.item == nullptr || handle.item->boxed()) return;
  const std::size_t size = handle.item->payload().size();
  if (offset > size || count > size - offset || size - count + bytes.size() > kMaxInlineString) return;
  bytes.copy(store.splice(handle, offset, count, bytes.size()), bytes.size());
}

}  // namespace

std::unique_ptr<Object> make_long_string() { return std::make_unique<LongString>(""); }

std::string_view long_string_value(const Object& object) {
  return static_cast<const LongString&>(object).value();
}

std::size_t string_capacity(const Item& item) {
  return item.boxed() ? static_cast<const LongString&>(item.object()).capacity() : item.payload().size();
}

void put_string(Store& store, Handle& handle, std::string_view value, UnixMillis deadline) {
  if (value.size() <= kMaxInlineString) {
    store.put(handle, Type::kString, deadline, value);
  } else {
    store.put(handle, deadline, std::make_unique<LongString>(value));
  }
}

void set_string(Keyspace& keyspace, Handle& handle, std::string_view value, UnixMillis deadline) {
  ByteWriter operands = keyspace.recorder(handle.key).add(kPutString);
  operands.varint(deadline);
  operands.string(value);
  put_string(keyspace.store(), handle, value, deadline);
}

void set_string(Keyspace& keyspace, std::string_view key, std::string_view value, UnixMillis deadline) {
  Handle handle = keyspace.store().locate(keyspace.slot(), key);
  set_string(keyspace, handle, value, deadline);
}

void write_string(Keyspace& keyspace, Handle& handle, std::size_t offset, std::string_view bytes) {
  record_write(keyspace.recorder(handle.key), offset, bytes);
  overwrite(keyspace.store(), handle, offset, bytes);
}

void splice_string(Keyspace& keyspace, Handle& handle, std::size_t offset, std::size_t count,
                   std::string_view bytes) {
  ByteWriter operands = keyspace.recorder(handle.key).add(kSpliceString);
  operands.varint(offset);
  operands.varint(count);
  operands.string(bytes);
  splice(keyspace.store(), handle, offset, count, bytes);
}

StringEffect::StringEffect(EffectCode code, ByteReader& operands) : offset(operands.varint()) {
  if (code == kSpliceString) count = operands.varint();
  if (code != kReserveString) bytes = operands.string();
  const bool too_long = offset > kMaxStringSize || bytes.size() > kMaxStringSize - offset;
  if (code > kSpliceString || (code == kWriteString && too_long)) operands.fail();
}

bool apply_string_effect(Store& store, Handle& handle, EffectCode code, ByteReader& operands) {
  if (code == kReserveString) return box(store, handle).apply(code, operands);
  const StringEffect effect(code, operands);
  if (!operands.ok()) return false;
  code == kSpliceString ? splice(store, handle, effect.offset, effect.count, effect.bytes)
                        : overwrite(store, handle, effect.offset, effect.bytes);
  return true;
}

}  // namespace quorate::keyspace

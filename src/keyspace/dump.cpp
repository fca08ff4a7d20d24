#include "keyspace/dump.h"

#include "keyspace/apply.h"
#include "keyspace/hash/hashes.h"
#include "keyspace/strings.h"

namespace quorate::keyspace {
namespace {

// Unlike the first byte of any payload that Redis writes.
constexpr std::uint8_t kVersion = 0x51;
constexpr std::size_t kPrefixSize = 3;
constexpr std::size_t kChecksumSize = 8;

enum class Form : std::uint8_t { kPayload = 0, kEntry = 1 };

std::uint64_t checksum(std::string_view bytes) { return Digest().add(bytes).value(); }

void record_whole(const Object& object, Recorder out, Allowance allowance = Allowance(),
                  const std::function<void()>& between_steps = {}) {
  constexpr std::size_t kStep = 1 << 20;
  for (const std::unique_ptr<Walk> walk = object.walk(); !walk->next(out, kStep);) {
    allowance.require(out.written());
    if (between_steps) between_steps();
  }
}

bool is_empty(const Object& object) {
  Digest digest, of_nothing;
  object.digest(digest);
  make_object(object.type())->digest(of_nothing);
  return digest.value() == of_nothing.value();
}

bool restore_packed_hash(Keyspace& keyspace, std::string_view key, std::string_view spelled) {
  if (spelled == PackedHash::kEmpty || !SpelledHash::read(spelled, [](const Field&) {})) return false;
  keyspace.erase(key);
  Hash hash(keyspace, key);
  return SpelledHash::read(spelled, [&](const Field& field) { hash.set(field); });
}

bool restore_object(Keyspace& keyspace, std::string_view key, Type type, std::string_view entry) {
  const std::unique_ptr<Object> object = type == Type::kString ? nullptr : make_object(type);
  if (object == nullptr || !replay(entry, *object, keyspace.store().undo()) ||
      (type != Type::kStream && is_empty(*object)))
    return false;
  // A client may have written the payload, so this copy, like the followers, gets only what the walk says.
  keyspace.create(key, clone(*object));
  record_whole(*object, keyspace.recorder(key));
  return true;
}

}  // namespace

std::string dump(const Item& item, Allowance allowance, std::optional<UnixMillis> live_at,
                 const std::function<void()>& between_steps) {
  std::string payload;
  ByteWriter out(payload);
  const bool walked = item.boxed() && item.type() != Type::kString;
  out.fixed(kVersion);
  out.fixed(item.type());
  out.fixed(walked ? Form::kEntry : Form::kPayload);
  if (walked) {
    EntryWriter writer(payload);
    LargeHash live;
    const auto* const hash = item.type() == Type::kHash ? static_cast<LargeHash*>(&item.object()) : nullptr;
    const bool skips = live_at && hash != nullptr && hash->count_due(*live_at) != 0;
    if (skips) {
      hash->for_each_live(*live_at, [&](const Field& field) {
        allowance.take(field.name.size() + field.value.size());
        live.set(field);
      });
    }
    record_whole(skips ? live : item.object(), {writer, 0, "."}, allowance, between_steps);
    writer.close();
  } else if (item.type() == Type::kHash) {
    out.raw(SpelledHash(PackedHash(item.payload())).bytes());
  } else {
    allowance.require(string_value(item).size());
    payload.reserve(kPrefixSize + string_value(item).size() + kChecksumSize);
    out.raw(string_value(item));
  }
  out.fixed(checksum(payload));
  return payload;
}

bool is_dump(std::string_view payload) {
  return payload.size() >= kPrefixSize + kChecksumSize && payload[0] == kVersion &&
         load<std::uint64_t>(payload.end() - kChecksumSize) ==
             checksum(payload.substr(0, payload.size() - kChecksumSize));
}

bool restore(Keyspace& keyspace, std::string_view key, std::string_view payload) {
  const auto type = static_cast<Type>(payload[1]);
  const auto form = static_cast<Form>(payload[2]);
  const std::string_view body = payload.substr(kPrefixSize, payload.size() - kPrefixSize - kChecksumSize);
  if (form == Form::kEntry) return restore_object(keyspace, key, type, body);
  if (form == Form::kPayload && type == Type::kHash) return restore_packed_hash(keyspace, key, body);
  if (form != Form::kPayload || type != Type::kString) return false;
  set_string(keyspace, key, body);
  return true;
}

}  // namespace quorate::keyspace

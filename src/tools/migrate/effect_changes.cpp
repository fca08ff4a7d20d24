#include "tools/migrate/effect_changes.h"

#include <fmt/format.h>

#include "keyspace/hash/field.h"
#include "keyspace/list/list.h"
#include "keyspace/message_effects.h"
#include "keyspace/set/set.h"
#include "keyspace/sorted_set/sorted_set.h"
#include "keyspace/stream/stream_effects.h"
#include "keyspace/strings.h"

namespace quorate::migrate {
namespace {

using namespace keyspace;  // NOLINT(google-build-using-namespace)

// Reads one effect's operands, and makes the command that does the same if there is one and it is wanted.
class Translator {
 public:
  Translator(ByteReader& operands, std::string_view key, bool wanted)
      : in_(operands), key_(key), wanted_(wanted) {}

  void read(EffectCode code) {
    switch (type_of(code)) {
      case Type::kString:
        return read_string(code);
      case Type::kHash:
        return read_hash(Field::read(code, in_));
      case Type::kSortedSet:
        return read_sorted_set(code, in_.string());
      case Type::kList:
        return read_list(code);
      case Type::kSet:
        return make(code == Set::kAddMember ? "SADD" : "SREM", key_, in_.string());
      case Type::kStream:
        return read_stream(code);
    }
    read_whole_key(code);
  }

  std::vector<Command> replay;
  std::optional<std::vector<std::string>> fields;

 private:
  template <typename... Words>
  void make(const Words&... words) {
    if (wanted_) replay.push_back({text(words)...});
  }
  static std::string text(const auto& word) { return fmt::to_string(word); }
  static std::string text(StreamId id) { return std::string(StreamIdText(id).view()); }

  void read_whole_key(EffectCode code) {
    if (code == kDeleteKey) return;
    if (code < kSetDeadline || code > kPutObject) return in_.fail();
    const UnixMillis deadline = read_deadline(in_);
    if (code == kSetDeadline) {
      fields.emplace();
      return deadline == kNoDeadline ? make("PERSIST", key_) : make("PEXPIREAT", key_, deadline);
    }
    code == kPutObject ? in_.raw(1) : in_.string();
  }

  void read_string(EffectCode code) {
    const std::uint64_t offset = in_.varint();
    if (code == kWriteString) return make("SETRANGE", key_, offset, in_.string());
    if (code == kReserveString) return make("STRLEN", key_);
    if (code != kSpliceString) return in_.fail();
    in_.varint();
    in_.string();
  }

  void read_hash(const Field& field) {
    if (wanted_) fields.emplace(1, std::string(field.name));
  }

  void read_sorted_set(EffectCode code, std::string_view name) {
    code == SortedSet::kSetScore ? make("ZADD", key_, in_.fixed<double>(), name) : make("ZREM", key_, name);
  }

  void read_list(EffectCode code) {
    const bool back = code & 1;
    if (code < List::kPop) return make(back ? "RPUSH" : "LPUSH", key_, in_.string());
    const auto number = static_cast<std::int64_t>(in_.varint());
    if (code < List::kRemove) return make(back ? "RPOP" : "LPOP", key_, number);
    const std::string_view element = in_.string();
    if (code < List::kInsert) return make("LREM", key_, back ? -number : number, element);
    if (code == List::kReplace) make("LSET", key_, number, element);
  }

  template <typename... Effects>
  void read_any(EffectCode code) {
    const auto read_as = [&](auto effect) {
      decode(in_, effect);
      if (in_.ok() && wanted_) translate(effect);
      return true;
    };
    if (!((code == Effects::kCode && read_as(Effects{})) || ...)) in_.fail();
  }
  void read_stream(EffectCode code) {
    using namespace stream_effects;  // NOLINT(google-build-using-namespace)
    read_any<Append, Restore, Erase, EraseThrough, SetHistory, SetGroup, EraseGroup, SetConsumer,
             EraseConsumer, SetPending, ErasePending>(code);
  }

  void translate(const stream_effects::Append& effect) {
    make("XADD", key_, effect.entry.id);
    for (ByteReader names(effect.entry.names), values(effect.entry.values); names.left() > 0;)
      replay.back().insert(replay.back().end(), {text(names.string()), text(values.string())});
  }
  void translate(const stream_effects::Restore&) {}
  void translate(const stream_effects::Erase& effect) { make("XDEL", key_, effect.id); }
  void translate(const stream_effects::EraseThrough& effect) {
    if (const std::optional<StreamId> next = effect.id.next()) make("XTRIM", key_, "MINID", *next);
  }
  void translate(const stream_effects::SetHistory& effect) {
    make("XSETID", key_, effect.last_id, "ENTRIESADDED", effect.entries_added, "MAXDELETEDID",
         effect.max_deleted_id);
  }
  void translate(const stream_effects::SetGroup& effect) {
    const auto read = static_cast<std::int64_t>(effect.entries_read.value_or(UINT64_MAX));
    make("XGROUP", "SETID", key_, effect.group, effect.last_delivered, "ENTRIESREAD", read);
  }
  void translate(const stream_effects::EraseGroup& effect) { make("XGROUP", "DESTROY", key_, effect.group); }
  void translate(const stream_effects::SetConsumer& effect) {
    make("XGROUP", "CREATECONSUMER", key_, effect.group, effect.consumer);
  }
  void translate(const stream_effects::EraseConsumer& effect) {
    make("XGROUP", "DELCONSUMER", key_, effect.group, effect.consumer);
  }
  void translate(const stream_effects::SetPending& effect) {
    make("XCLAIM", key_, effect.group, effect.consumer, 0, effect.id, "TIME", effect.delivered, "RETRYCOUNT",
         effect.deliveries, "FORCE", "JUSTID");
  }
  void translate(const stream_effects::ErasePending& effect) { make("XACK", key_, effect.group, effect.id); }

  ByteReader& in_;
  const std::string_view key_;
  const bool wanted_;
};

}  // namespace

void report_effects(const Entry& entry, std::uint64_t offset, ChangeListener& listener) {
  if (entry.is_of_messages()) return;
  std::string_view key;
  for (ByteReader in(entry.effects); in.left() > 0;) {
    const auto byte = in.fixed<EffectCode>();
    const EffectCode code = byte & ~kSameKey;
    if (code == byte) key = in.string();
    if (is_session_effect(code)) {
      sessions::SessionTable unused;
      apply_session_effect(unused, entry.slot, code, in);
    } else if (entry.slot == kLibrarySlot) {
      return listener.functions_changed();
    } else if (code == kRenameFrom || code == kCopyFrom) {
      const std::string_view source = in.string();
      if (code == kRenameFrom) listener.key_changed({source, offset});
      listener.key_changed({key, offset});
    } else {
      Translator translator(in, key, listener.wants_replay(key));
      translator.read(code);
      // The effect has emptied a slot, or is of a later release.
      if (!in.ok()) return listener.anything_changed();
      listener.key_changed({key, offset, std::move(translator.replay), std::move(translator.fields)});
    }
  }
}

}  // namespace quorate::migrate

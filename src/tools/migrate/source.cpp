#include "tools/migrate/source.h"

#include <fmt/core.h>

#include <algorithm>

#include "resp/errors.h"
#include "tools/migrate/progress.h"

namespace quorate::migrate {
namespace {

constexpr std::size_t kMaxBatchKeys = 4000;
constexpr std::size_t kMaxKeysPerGet = 16;
// A batch may turn out far larger than the last. It is then passed on in parts.
constexpr std::size_t kMaxHeldBytes = 32 << 20;

}  // namespace

Dump::Dump(std::string name, resp::Reply value, const resp::Reply& expiry, std::string_view which)
    : key(std::move(name)), deadline(value.is_null() ? kAbsent : expiry.integer) {
  check_server(value, which, key);
  check_server(expiry, which, key);
  if (expiry.is_error())
    throw std::runtime_error(fmt::format("{}, for {}: {}", which, shown_key(key), expiry.text));
  (value.is_error() ? error : payload) = std::move(value.text);
}

Keys Scan::next(client::Client& client, std::size_t count) {
  resp::Reply reply = client.demand({"SCAN", cursor_, "COUNT", std::to_string(count)});
  cursor_ = reply.elements.at(0).text;
  done_ = cursor_ == "0";
  Keys keys;
  for (resp::Reply& key : reply.elements.at(1).elements) keys.push_back(std::move(key.text));
  return keys;
}

Source::Source(const Side& side, const SlotSet& slots)
    : side_(side),
      slots_(slots),
      map_(side.watcher()->map()),
      client_(side.connect(primary())),
      reader_(side.connect(client_.address())) {
  // Reading would make cold keys look freshly used. A server that refuses this has no other way.
  if (side.is_quorate()) return;
  for (client::Client* each : {&client_, &reader_}) each->call({"CLIENT", "NO-TOUCH", "ON"});
}

Address Source::primary() const {
  for (const Shard& shard : map_->shards()) {
    if (shard.slots == slots_) return shard.primary;
  }
  throw client::RefusedError(
      fmt::format("no node of the source serves exactly slots {:.80}. {}", slots_.text(), kNoMoves));
}

void Source::check_map() {
  const auto before = std::exchange(map_, side_.watcher()->map());
  if (before != map_ && primary() != client_.address())
    throw client::RefusedError(client_.address().text() + " is no longer a primary");
}

std::uint64_t Source::offset() { return offset_in(client_.demand({"ROLE"})); }

std::uint64_t Source::offset_in(const resp::Reply& role) const {
  if (role.elements.size() != 3 || role.elements[0].text != "master")
    throw client::RefusedError(client_.address().text() + " is no longer a primary");
  return role.elements[1].integer;
}

void Source::read(absl::FunctionRef<Keys(std::size_t)> next, rdb::Dialect dialect,
                  absl::FunctionRef<bool(const std::string&)> wants_offset,
                  absl::FunctionRef<void(std::vector<Dump>)> take) {
  Keys not_strings;
  for (Batch following;;) {
    // Redis's DUMP tries to compress each string, which takes several times as long as MGET.
    const Way usual = mostly_strings_ && !side_.is_quorate() ? Way::kGet : Way::kDump;
    Batch batch;
    for (std::string& key : std::exchange(not_strings, {})) batch.emplace_back(std::move(key), Way::kDump);
    for (std::string& key : next(batch_keys_)) {
      const Way way = wants_offset(key) ? Way::kDumpWithOffset : usual;
      batch.emplace_back(std::move(key), way);
    }
    if (batch.empty() && following.empty()) return;
    request(batch, dialect);
    not_strings = collect(std::exchange(following, std::move(batch)), take);
  }
}

void Source::request(Batch& batch, rdb::Dialect dialect) {
  for (std::size_t i = 0; i < batch.size(); ++i) {
    const auto& [key, way, shares_get] = batch[i];
    if (way == Way::kDumpWithOffset) reader_.queue({"MULTI"});
    if (way != Way::kGet) reader_.queue(side_.dump(key, dialect));
    if (way == Way::kGet && !shares_get) request_strings(std::span(batch).subspan(i));
    reader_.queue({"PEXPIRETIME", key});
    if (way == Way::kDumpWithOffset) {
      reader_.queue({"ROLE"});
      reader_.queue({"EXEC"});
    }
  }
  reader_.flush();
}

// Asks for the first key and those right after it that may share its MGET. Newer servers scan slot by slot.
// A reply is held whole, so keys share one only while values are small enough to fill a batch by number.
void Source::request_strings(std::span<Wanted> rest) {
  Command command{"MGET", rest[0].key};
  const Slot slot = key_slot(rest[0].key);
  const std::size_t most = batch_keys_ == kMaxBatchKeys ? kMaxKeysPerGet : 1;
  for (Wanted& next : rest.subspan(1, std::min(rest.size(), most) - 1)) {
    if (next.way != Way::kGet || (side_.clustered() && key_slot(next.key) != slot)) break;
    next.shares_get = true;
    command.push_back(next.key);
  }
  reader_.queue(command);
}

// Returns the keys for which MGET was the wrong guess.
Keys Source::collect(Batch batch, absl::FunctionRef<void(std::vector<Dump>)> take) {
  Keys not_strings;
  std::vector<Dump> held;
  std::size_t bytes = 0, string_bytes = 0, passed_on = 0;
  for (Wanted& wanted : batch) {
    std::optional<Dump> dump = wanted.way == Way::kGet ? receive_string(wanted) : receive(wanted);
    if (!dump) {
      not_strings.push_back(std::move(wanted.key));
      continue;
    }
    const std::size_t size = dump->key.size() + dump->payload.size();
    bytes += size;
    if (rdb::holds_string(dump->payload)) string_bytes += size;
    held.push_back(std::move(*dump));
    if (bytes - passed_on < kMaxHeldBytes) continue;
    take(std::exchange(held, {}));
    passed_on = bytes;
  }
  if (!held.empty()) take(std::move(held));
  if (bytes == 0) {
    mostly_strings_ &= not_strings.empty();
    return not_strings;
  }
  bytes_read_ += bytes;
  mostly_strings_ = 2 * string_bytes > bytes && 2 * not_strings.size() < batch.size();
  batch_keys_ = std::clamp<std::size_t>(batch.size() * kBatchBytes / bytes, 1,
                                        std::min(2 * batch_keys_, kMaxBatchKeys));
  return not_strings;
}

// Nothing, if the key has another type or MGET was refused. DUMP then tells which.
std::optional<Dump> Source::receive_string(Wanted& wanted) {
  if (!wanted.shares_get) {
    resp::Reply all = reader_.receive();
    check_server(all, kSource, wanted.key);
    strings_ = std::move(all.elements);
    std::ranges::reverse(strings_);
  }
  const resp::Reply deadline = reader_.receive();
  if (strings_.empty()) return std::nullopt;
  resp::Reply string = std::move(strings_.back());
  strings_.pop_back();
  if (string.is_null() && deadline.integer != Dump::kAbsent) return std::nullopt;
  if (!string.is_null()) {
    rdb::Value value;
    value.strings.push_back(string.text);
    string.text = rdb::write_payload(value, {});
  }
  return Dump(std::move(wanted.key), std::move(string), deadline, kSource);
}

Dump Source::receive(Wanted& wanted) {
  resp::Reply first = reader_.receive();
  if (wanted.way == Way::kDump)
    return Dump(std::move(wanted.key), std::move(first), reader_.receive(), kSource);
  bool full = false;
  for (int queued = 0; queued < 3; ++queued) {
    const resp::Reply reply = reader_.receive();
    full |= reply.is_error() && is_kind_of(resp::reason_of(reply.text), resp::Reason::kOutOfMemory);
    if (!full) check_server(reply, kSource, wanted.key);
  }
  resp::Reply all = reader_.receive();
  // At maxmemory, Redis queues not even a read. With no offset, the key is copied again at its next change.
  if (full) {
    resp::Reply value = client_.call({"DUMP", wanted.key});
    return Dump(wanted.key, std::move(value), client_.call({"PEXPIRETIME", wanted.key}), kSource);
  }
  if (all.elements.size() != 3)
    throw client::RefusedError(fmt::format("{}, for {}: {}", kSource, shown_key(wanted.key), all.describe()));
  Dump dump(std::move(wanted.key), std::move(all.elements[0]), all.elements[1], kSource);
  dump.offset = offset_in(all.elements[2]);
  return dump;
}

void Source::read_fields(std::vector<HashPart>& parts) {
  const bool fields_expire = side_.rdb_version() >= rdb::kRedis74;
  for (const HashPart& part : parts) {
    for (const HashPart::Field& field : part.fields) {
      client_.queue({"HGET", part.key, field.name});
      if (fields_expire) client_.queue({"HPEXPIRETIME", part.key, "FIELDS", "1", field.name});
    }
    client_.queue({"PEXPIRETIME", part.key});
  }
  for (HashPart& part : parts) {
    bool refused = false;
    const auto receive = [&] {
      resp::Reply reply = client_.receive();
      check_server(reply, kSource, part.key);
      refused |= reply.is_error();
      return reply;
    };
    for (HashPart::Field& field : part.fields) {
      resp::Reply value = receive();
      const std::vector<resp::Reply> deadlines =
          fields_expire ? receive().elements : std::vector<resp::Reply>();
      if (!deadlines.empty()) field.deadline = deadlines[0].integer;
      if (!value.is_null() && field.deadline != Dump::kAbsent) field.value = std::move(value.text);
    }
    const std::int64_t deadline = receive().integer;
    if (!refused) part.deadline = deadline;
  }
}

Keys Source::absent(Keys keys) {
  for (const std::string& key : keys) client_.queue({"EXISTS", key});
  Keys missing;
  for (std::string& key : keys) {
    const resp::Reply reply = client_.receive();
    check_server(reply, kSource, key);
    if (reply.integer == 0) missing.push_back(std::move(key));
  }
  return missing;
}

}  // namespace quorate::migrate

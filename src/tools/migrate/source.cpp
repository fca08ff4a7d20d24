#include "tools/migrate/source.h"

#include <fmt/core.h>

#include <algorithm>

namespace quorate::migrate {
namespace {

constexpr std::string_view kWhich = "the source";
constexpr std::size_t kBatchBytes = 1 << 20;
constexpr std::size_t kMaxBatchKeys = 2000;
// A batch may turn out far larger than the last. It is then passed on in parts.
constexpr std::size_t kMaxHeldBytes = 32 << 20;

}  // namespace

Dump::Dump(std::string name, resp::Reply value, const resp::Reply& expiry, std::string_view which)
    : key(std::move(name)), deadline(value.is_null() ? kAbsent : expiry.integer) {
  check_server(value, which);
  check_server(expiry, which);
  if (expiry.is_error()) throw std::runtime_error(fmt::format("{}: {}", which, expiry.text));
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
      reader_(side.connect(client_.address())) {}

Address Source::primary() const {
  for (const Shard& shard : map_->shards()) {
    if (shard.slots == slots_) return shard.primary;
  }
  throw client::RefusedError(fmt::format(
      "no node of the source serves exactly slots {:.80}. Slots must not move there during a migration",
      slots_.text()));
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
  for (Batch following = request(next(batch_keys_), dialect, wants_offset); !following.empty();) {
    Batch batch = std::exchange(following, request(next(batch_keys_), dialect, wants_offset));
    std::vector<Dump> held;
    std::size_t bytes = 0, passed_on = 0;
    for (auto& [key, with_offset] : batch) {
      if (bytes - passed_on > kMaxHeldBytes) {
        take(std::exchange(held, {}));
        passed_on = bytes;
      }
      const Dump& dump = held.emplace_back(receive(std::move(key), with_offset));
      bytes += dump.key.size() + dump.payload.size();
    }
    take(std::move(held));
    bytes_read_ += bytes;
    batch_keys_ = std::clamp<std::size_t>(batch.size() * kBatchBytes / (bytes + 1), 1,
                                          std::min(2 * batch_keys_, kMaxBatchKeys));
  }
}

Source::Batch Source::request(Keys keys, rdb::Dialect dialect,
                              absl::FunctionRef<bool(const std::string&)> wants_offset) {
  Batch batch;
  for (std::string& key : keys) {
    const bool with_offset = wants_offset(key);
    if (with_offset) reader_.queue({"MULTI"});
    reader_.queue(side_.dump(key, dialect));
    reader_.queue({"PEXPIRETIME", key});
    if (with_offset) {
      reader_.queue({"ROLE"});
      reader_.queue({"EXEC"});
    }
    batch.emplace_back(std::move(key), with_offset);
  }
  reader_.flush();
  return batch;
}

Dump Source::receive(std::string key, bool with_offset) {
  resp::Reply first = reader_.receive();
  if (!with_offset) return {std::move(key), std::move(first), reader_.receive(), kWhich};
  for (int queued = 0; queued < 3; ++queued) check_server(reader_.receive(), kWhich);
  resp::Reply all = reader_.receive();
  if (all.elements.size() != 3) throw client::RefusedError("the source: " + all.describe());
  Dump dump(std::move(key), std::move(all.elements[0]), all.elements[1], kWhich);
  dump.offset = offset_in(all.elements[2]);
  return dump;
}

Keys Source::absent(Keys keys) {
  for (const std::string& key : keys) client_.queue({"EXISTS", key});
  Keys missing;
  for (std::string& key : keys) {
    const resp::Reply reply = client_.receive();
    check_server(reply, kWhich);
    if (reply.integer == 0) missing.push_back(std::move(key));
  }
  return missing;
}

}  // namespace quorate::migrate

#include "commands/scripts/library_slot.h"

#include <fmt/format.h>

#include <algorithm>

#include "commands/parts.h"
#include "keyspace/strings.h"

namespace quorate::commands {
namespace {

// Built on the stack, since every EVALSHA needs one.
class Key {
 public:
  Key(LibrarySlot::Kind kind, std::string_view name) {
    bytes_.push_back(static_cast<char>(kind));
    bytes_.append(name);
  }
  std::string_view view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  fmt::basic_memory_buffer<char, 64> bytes_;
};

}  // namespace

std::optional<std::string_view> LibrarySlot::get(Kind kind, std::string_view name) const {
  const keyspace::Item* item = db_.peek(kLibrarySlot, Key(kind, name).view());
  if (item == nullptr || item->type() != keyspace::Type::kString) return std::nullopt;
  return keyspace::string_value(*item);
}

std::optional<std::string_view> LibrarySlot::get_for(Slot slot, Kind kind, std::string_view name,
                                                     std::string& storage) const {
  const keyspace::Variants variants = keyspace::variants_of(db_.store(), Key(kind, name).view());
  if (variants.empty() || (storage = variants.at(slot)).empty()) return get(kind, name);
  return storage;
}

void LibrarySlot::set(Kind kind, std::string_view name, std::string_view value) {
  const Slot own = db_.use_slot(kLibrarySlot);
  keyspace::set_string(db_, Key(kind, name).view(), value);
  db_.use_slot(own);
}

void LibrarySlot::erase(Kind kind, std::string_view name) {
  const Slot own = db_.use_slot(kLibrarySlot);
  const Key key(kind, name);
  db_.erase(key.view());
  if (keyspace::may_vary(key.view())) db_.erase(keyspace::variants_key(key.view()));
  db_.use_slot(own);
}

std::vector<std::string> LibrarySlot::names(Kind kind) const {
  std::vector<std::string> names;
  std::uint64_t cursor = 0;
  do {
    cursor = db_.scan_slot(kLibrarySlot, cursor, [&](const keyspace::Item& item) {
      if (item.key().starts_with(static_cast<char>(kind))) names.emplace_back(item.key().substr(1));
    });
  } while (cursor != 0);
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

void LibrarySlot::clear(Kind kind) {
  for (const std::string& name : names(kind)) erase(kind, name);
}

keyspace::ScriptStamp stamp_for_scripts(const Call& call) {
  return {keyspace::flushes_in(call.db.store()), static_cast<std::uint64_t>(call.executor.parts().now_us)};
}

std::optional<std::size_t> read_key_count(const Call& call) {
  const bool function = call.command.has(kCallsFunction);
  const auto count = call.integer(2, function ? "ERR Bad number of keys provided" : kNotInteger);
  if (!count) return std::nullopt;
  if (*count >= 0 && static_cast<std::size_t>(*count) <= call.size() - 3) return *count;
  call.fail(*count < 0 ? "ERR Number of keys can't be negative"
                       : "ERR Number of keys can't be greater than number of args");
  return std::nullopt;
}

bool has_flush_options(const Call& call) {
  return call.size() == 2 || (call.size() == 3 && (call.is(2, "sync") || call.is(2, "async")));
}

void reply_not_busy(Call& call) { call.fail("NOTBUSY No scripts in execution right now."); }

}  // namespace quorate::commands

#include "tools/migrate/survey.h"

#include <fmt/core.h>

#include "base/numbers.h"
#include "client/fan_out.h"
#include "tools/admin/sizes.h"

namespace quorate::migrate {
namespace {

std::uint64_t number(const std::string& text) { return parse_decimal<std::uint64_t>(text).value_or(0); }

}  // namespace

Survey::Survey(const Side& side, std::vector<Shard> some) : shards(std::move(some)) {
  std::mutex mutex;
  client::fan_out(shards.size(), [&](std::size_t index) {
    client::Client primary = side.connect(shards[index].primary);
    const std::int64_t count = primary.demand({"DBSIZE"}).integer;
    auto memory = info(primary, "memory");
    const auto databases = info(primary, "keyspace");
    const Libraries own = libraries_of(primary);

    const std::lock_guard lock(mutex);
    keys += count;
    used_memory += number(memory["used_memory"]);
    const std::uint64_t limit = number(memory["maxmemory"]);
    maxmemory = maxmemory && limit != 0 ? std::optional(*maxmemory + limit) : std::nullopt;
    if (limit != 0 && memory["maxmemory_policy"] != "noeviction")
      eviction_policy = memory["maxmemory_policy"];
    scripts += number(memory["number_of_cached_scripts"]);
    for (const auto& [name, counts] : databases) {
      if (name.starts_with("db") && name != "db0") other_database = name;
    }
    for (const auto& [name, code] : own) {
      if (libraries.emplace(name, code).first->second != code) disputed_library = name;
    }
  });
}

void check_nothing_is_dropped(const Survey& from, const Survey& to) {
  if (!from.other_database.empty()) {
    throw std::runtime_error(
        fmt::format("the source has keys in {}, and only database 0 can be carried", from.other_database));
  }
  if (!to.eviction_policy.empty()) {
    throw std::runtime_error(
        fmt::format("the target may evict keys, since its maxmemory-policy is {}. Turn eviction off until "
                    "the migration has ended",
                    to.eviction_policy));
  }
}

std::vector<std::string> check_before_copy(const Survey& from, const Survey& to) {
  for (const Shard& shard : from.shards) {
    if (std::ranges::count(to.shards, shard.primary, &Shard::primary) > 0)
      throw std::runtime_error("the source and the target are the same");
  }
  if (to.keys != 0)
    throw std::runtime_error(
        fmt::format("the target holds {} keys, and must be empty. Nothing was changed", to.keys));
  check_nothing_is_dropped(from, to);
  if (!from.disputed_library.empty()) {
    throw std::runtime_error(
        fmt::format("the source's shards have different versions of the library {}; load one on all",
                    shown_name(from.disputed_library)));
  }
  for (const auto& [name, code] : to.libraries) {
    const auto found = from.libraries.find(name);
    if (found != from.libraries.end() && (found->second != code || name == to.disputed_library))
      throw std::runtime_error(
          fmt::format("the target has another version of the library {}", shown_name(name)));
  }

  std::vector<std::string> warnings;
  if (from.scripts != 0)
    warnings.push_back(
        "Scripts in the source's cache are not carried, so clients must load theirs again on NOSCRIPT.");
  if (to.maxmemory && from.used_memory > *to.maxmemory) {
    warnings.push_back(fmt::format("The source uses {} and the target allows {}, so the data may not fit.",
                                   tools::shown_bytes(from.used_memory), tools::shown_bytes(*to.maxmemory)));
  }
  return warnings;
}

}  // namespace quorate::migrate

#include "tools/migrate/survey.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "client/fan_out.h"
#include "tools/admin/sizes.h"

namespace quorate::migrate {
namespace {

// Those that it is moving, or on which it disagrees with `shard`. That is by the node's own word, since a map
// may be a second old. New writes to a slot that is moving are in no stream that is being read.
SlotSet changing_slots(const Side& side, client::Client& primary, const Shard& shard) {
  SlotSet changing;
  if (!side.clustered()) return changing;
  if (!side.is_quorate()) {
    for (const ClusterNode& node : nodes_of_cluster(primary)) changing = changing | node.moving;
    if (!changing.empty()) return changing;
  }
  const client::SlotMap map =
      side.is_quorate() ? client::SlotMap::fetch_owners(primary) : client::SlotMap::fetch(primary);
  map.require_primaries(shard.slots);
  return slots_unlike(shard.slots, map.shards());
}

// Words that go on from "keys". A server may refuse to show one.
std::string such_as_a_key(client::Client& server) try {
  for (Scan scan; !scan.done();) {
    if (const Keys keys = scan.next(server, 1000); !keys.empty())
      return ", such as " + shown_key(keys.front());
  }
  return "";
} catch (const client::RefusedError&) {
  return "";
}

// The letters that `wanted` has and `given` lacks. Without K or E nothing is sent.
std::string missing_notifications(std::string wanted, std::string given) {
  if (wanted.find_first_of("KE") == std::string::npos) return "";
  for (std::string* letters : {&wanted, &given}) absl::StrReplaceAll({{"A", "g$lshzxet"}}, letters);
  std::erase_if(wanted, [&](char letter) { return given.find(letter) != std::string::npos; });
  return wanted;
}

}  // namespace

SlotSet slots_unlike(const SlotSet& slots, const std::vector<Shard>& shards) {
  SlotSet fewest = slots;
  for (const Shard& shard : shards) {
    const SlotSet unlike = (slots - shard.slots) | (shard.slots - slots);
    if (unlike.size() < fewest.size()) fewest = unlike;
  }
  return fewest;
}

Survey::Survey(const Side& side, std::vector<Shard> some, Duration timeout, bool wants_key)
    : shards(std::move(some)), libraries_by_shard(shards.size()) {
  std::mutex mutex;
  client::fan_out(shards.size(), [&](std::size_t index) {
    client::Client primary(shards[index].primary, side.access(), timeout);
    const std::int64_t count = primary.demand({"DBSIZE"}).integer;
    auto memory = info(primary, "memory");
    const auto databases = info(primary, "keyspace");
    auto settings = settings_of(primary, {"notify-keyspace-events", "min-replicas-to-write", "read-only"});
    const SlotSet changing = changing_slots(side, primary, shards[index]);
    const Libraries& own = libraries_by_shard[index] = libraries_of(primary);
    const std::string example = count != 0 && wants_key ? such_as_a_key(primary) : "";
    std::string database;
    for (const auto& [name, counts] : databases) {
      if (!name.starts_with("db") || name == "db0" || !database.empty()) continue;
      database = name + (primary.call({"SELECT", name.substr(2)}).is_error() ? "" : such_as_a_key(primary));
    }

    const std::lock_guard lock(mutex);
    keys += count;
    used_memory += number_in(memory["used_memory"]);
    const std::uint64_t limit = number_in(memory["maxmemory"]);
    maxmemory = maxmemory && limit != 0 ? std::optional(*maxmemory + limit) : std::nullopt;
    if (limit != 0 && memory["maxmemory_policy"] != "noeviction") {
      eviction_policy = memory["maxmemory_policy"];
      evicting = evicting | shards[index].slots;
    }
    scripts += number_in(memory["number_of_cached_scripts"]);
    for (const char letter : settings["notify-keyspace-events"]) {
      if (notifications.find(letter) == std::string::npos) notifications += letter;
    }
    if (settings["read-only"] == "yes" || number_in(settings["min-replicas-to-write"]) >= kBlockingReplicas)
      blocked = blocked | shards[index].slots;
    moving = moving | changing;
    such_as = std::max(such_as, example);
    other_database = std::max(other_database, database);
    for (const auto& [name, code] : own) {
      if (libraries.emplace(name, code).first->second != code) disputed_library = name;
    }
  });
}

WriteCounts writes_run(client::Client& primary) {
  constexpr std::string_view kName = "cmdstat_";
  Command about{"COMMAND", "INFO"};
  std::vector<std::uint64_t> calls;
  for (const auto& [field, text] : info(primary, "commandstats")) {
    if (!field.starts_with(kName)) continue;
    about.push_back(field.substr(kName.size()));
    std::map<std::string, std::string> counts = absl::StrSplit(text, absl::ByAnyChar(",="));
    calls.push_back(number_in(counts["calls"]) - number_in(counts["failed_calls"]));
  }
  WriteCounts writes;
  const std::vector<resp::Reply> commands = primary.demand(about).elements;
  for (std::size_t i = 0; i < calls.size(); ++i) {
    const std::vector<resp::Reply>& command = commands.at(i).elements;
    if (command.size() > 2 && std::ranges::count(command[2].elements, "write", &resp::Reply::text) > 0)
      writes[about[2 + i]] = calls[i];
  }
  return writes;
}

std::uint64_t total(const WriteCounts& writes) {
  std::uint64_t sum = 0;
  for (const auto& [name, calls] : writes) sum += calls;
  return sum;
}

std::vector<std::uint64_t> writes_run(const Side& side, const std::vector<Shard>& shards) {
  std::vector<std::uint64_t> writes(shards.size());
  client::fan_out(shards.size(), [&](std::size_t index) {
    client::Client primary(shards[index].primary, side.access(), kInspectionTimeout);
    writes[index] = total(writes_run(primary));
  });
  return writes;
}

std::string moves_of(const SlotSet& slots) {
  return fmt::format("slots {:.80} of the source are changing their shard. {}", slots.text(), kNoMoves);
}

Obstacles unseen_losses(const Survey& from, const Survey& to) {
  Obstacles found;
  if (!from.moving.empty()) found.push_back(moves_of(from.moving));
  if (!from.other_database.empty()) {
    found.push_back(
        fmt::format("the source has keys in {}, and only database 0 can be carried", from.other_database));
  }
  if (!to.eviction_policy.empty()) {
    found.push_back(
        fmt::format("the target may evict keys of slots {:.80}, since its maxmemory-policy is {}. Turn "
                    "eviction off until "
                    "the migration has ended",
                    to.evicting.text(), to.eviction_policy));
  }
  if (!to.blocked.empty())
    found.push_back(fmt::format("the target refuses writes to slots {:.80}. Run quorate unfence on it",
                                to.blocked.text()));
  return found;
}

Obstacles differing_libraries(const Survey& from, const Survey& to) {
  Obstacles found;
  for (std::size_t theirs = 0; theirs < to.shards.size(); ++theirs) {
    const Libraries& present = to.libraries_by_shard[theirs];
    for (std::size_t ours = 0; ours < from.shards.size(); ++ours) {
      if ((from.shards[ours].slots & to.shards[theirs].slots).empty()) continue;
      for (const auto& [name, code] : from.libraries_by_shard[ours]) {
        if (const auto copy = present.find(name); copy == present.end() || copy->second != code)
          found.push_back(fmt::format("the library {} differs at {}", shown_name(name),
                                      to.shards[theirs].primary.text()));
      }
    }
  }
  return found;
}

Obstacles unseen_differences(const Survey& from, const Survey& to) {
  Obstacles found;
  for (const auto& [side, survey] : {std::pair{"source", &from}, {"target", &to}}) {
    if (!survey->other_database.empty())
      found.push_back(fmt::format("the {} has keys in {}", side, survey->other_database));
  }
  for (const auto& [name, code] : to.libraries) {
    if (!from.libraries.contains(name))
      found.push_back(fmt::format("only the target has the library {}", shown_name(name)));
  }
  return found;
}

std::vector<std::string> check_before_copy(const Survey& from, const Survey& to, bool replaces) {
  for (const Shard& shard : from.shards) {
    if (std::ranges::count(to.shards, shard.primary, &Shard::primary) > 0)
      throw std::runtime_error("the source and the target are the same");
  }
  if (to.keys != 0 && !replaces)
    throw std::runtime_error(fmt::format("the target holds {} keys{}, and must be empty. Nothing was changed",
                                         to.keys, to.such_as));
  if (const Obstacles losses = unseen_losses(from, to); !losses.empty())
    throw std::runtime_error(losses.front());
  if (!from.disputed_library.empty()) {
    throw std::runtime_error(
        fmt::format("the source's shards have different versions of the library {}; load one on all",
                    shown_name(from.disputed_library)));
  }
  for (const auto& [name, code] : to.libraries) {
    const auto found = from.libraries.find(name);
    if (!replaces && found != from.libraries.end() && (found->second != code || name == to.disputed_library))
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
  if (const std::string letters = missing_notifications(from.notifications, to.notifications);
      !letters.empty()) {
    warnings.push_back(
        fmt::format("The source sends keyspace notifications that the target does not. If clients listen to "
                    "them, set the target's notify-keyspace-events to {} before the cut-over.",
                    from.notifications));
  }
  if (!from.eviction_policy.empty()) {
    warnings.push_back(
        fmt::format("The source evicts keys when it is full ({}), and the target refuses writes instead. To "
                    "evict there too, set its evictable-keys or maxmemory-policy after the cut-over.",
                    from.eviction_policy));
  }
  return warnings;
}

}  // namespace quorate::migrate

// CONFIG, and ACL LOAD.
#include <fmt/core.h>

#include <algorithm>

#include "node/commands/after_errand.h"
#include "node/live/access_files.h"
#include "node/live/live_config.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)

const FamilyParts::Config& config_parts(const Call& call) { return families_of(call).config; }

// Redis's settings that tools ask about, with the values that describe this server.
constexpr std::pair<std::string_view, std::string_view> kFixed[] = {
    {"appendonly", "yes"},
    {"cluster-enabled", "yes"},
    {"cluster-require-full-coverage", "no"},
    {"databases", "1"},
    {"save", ""},
};

// Redis's settings that tune its encodings, with its defaults. They are accepted and shown, and do nothing.
constexpr std::pair<std::string_view, std::string_view> kIgnored[] = {
    {"hash-max-listpack-entries", "512"}, {"hash-max-listpack-value", "64"},
    {"zset-max-listpack-entries", "128"}, {"zset-max-listpack-value", "64"},
    {"set-max-listpack-entries", "128"},  {"set-max-listpack-value", "64"},
    {"set-max-intset-entries", "512"},    {"list-max-listpack-size", "-2"},
    {"hash-max-ziplist-entries", "512"},  {"hash-max-ziplist-value", "64"},
    {"zset-max-ziplist-entries", "128"},  {"zset-max-ziplist-value", "64"},
    {"list-max-ziplist-size", "-2"},      {"list-compress-depth", "0"},
    {"stream-node-max-entries", "100"},   {"stream-node-max-bytes", "4096"},
    {"lazyfree-lazy-server-del", "yes"},  {"hll-sparse-max-bytes", "3000"},
};

void get(Call& call) {
  // Each pattern is tried on every setting, while the shard answers nothing else.
  constexpr std::size_t kMostBytes = 64 << 10;
  if (call.size() + commands::size_of(call.args) > kMostBytes)
    return call.fail("ERR CONFIG GET takes 64 KiB of patterns at most");
  const std::size_t mark = call.reply.mark();
  std::size_t count = 0;
  const auto offer = [&](std::string_view name, std::string_view value) {
    if (std::ranges::none_of(call.args.subspan(2),
                             [&](std::string_view pattern) { return glob_match(pattern, name, true); }))
      return;
    ++count;
    call.reply.bulk(name);
    call.reply.bulk(value);
  };
  for (const Setting& setting : all_settings())
    offer(setting.name, setting.show(config_parts(call).settings));
  for (const auto& [name, value] : kFixed) offer(name, value);
  offer("timeout",
        std::to_string(
            std::chrono::ceil<std::chrono::seconds>(config_parts(call).settings.idle_timeout).count()));
  offer("maxmemory-policy", config_parts(call).settings.maxmemory_policy());
  const auto& given = config_parts(call).settings.ignored;
  for (const auto& [name, value] : kIgnored) offer(name, given.contains(name) ? given.at(name) : value);
  call.reply.map_at(mark, count);
}

// Returns the node's own setting that it has changed, if any.
const Setting* change(Settings& settings, std::string_view name, std::string_view value) {
  for (const auto& [fixed_name, fixed_value] : kFixed) {
    if (!is_word(name, fixed_name)) continue;
    if (is_word(value, fixed_value)) return nullptr;
    throw std::runtime_error(fmt::format("{} is always '{}'", fixed_name, fixed_value));
  }
  for (const auto& [ignored_name, default_value] : kIgnored) {
    if (!is_word(name, ignored_name)) continue;
    settings.ignored[ignored_name] = value.substr(0, 64);
    return nullptr;
  }
  if (is_word(name, "maxmemory-policy")) {
    if (is_word(value, settings.maxmemory_policy())) return nullptr;
    throw std::runtime_error(
        "maxmemory-policy follows evictable-keys, which names the keys that may be evicted");
  }
  const bool in_seconds = is_word(name, "timeout");  // Redis's name for it.
  const Setting& setting = require_setting(in_seconds ? "idle-timeout" : name);
  if (setting.change != Setting::Change::kLive) throw std::runtime_error("can't set immutable config");
  setting.assign(settings, fmt::format("{}{}", value, in_seconds ? "s" : ""));
  return &setting;
}

// A gateway's client takes the cluster for one server, so its change must outlast any one node's restart. The
// gateway tells every live node, and the one that knows of the latest earlier change outranks that.
void make_lasting(Call& call, std::vector<SharedValue> values) {
  constexpr std::uint64_t kPastUnfinishedChange = 2;
  SharedStore& store = config_parts(call).live.store;
  for (SharedValue& value : values) {
    const SharedValue* const earlier = store.values().find(value.kind, value.name);
    if (earlier != nullptr && earlier->value == value.value) continue;
    value.version = (earlier != nullptr ? earlier->version : 0) + kPastUnfinishedChange;
    store.merge(value);
  }
  answer_when(
      call, [&store, first = true](resp::Writer& reply, Instant now) mutable -> std::optional<Instant> {
        if (std::exchange(first, false)) return now;  // The next turn starts to save it.
        if (!store.saved() && store.save_failure().empty()) return kNever;
        store.saved() ? reply.ok()
                      : reply.error("ERR It is in force here, but not saved: " + store.save_failure());
        return std::nullopt;
      });
}

void set(Call& call) {
  if (call.size() % 2 != 0) return call.fail_arity();
  const auto& parts = config_parts(call);
  Settings changed = parts.settings;
  std::vector<SharedValue> lasting;
  std::vector<std::string> deeds;
  for (std::size_t i = 2; i < call.size(); i += 2) {
    try {
      const Setting* const setting = change(changed, call[i], call[i + 1]);
      if (setting == nullptr) continue;
      deeds.push_back(fmt::format("set {} to {}{}", setting->name, setting->show(changed),
                                  call.session.gateway ? "" : " on one node"));
      if (!call.session.gateway) continue;
      if (!call.may_block) throw std::runtime_error("through a gateway it must be sent by itself");
      const std::string value = fmt::format("{}{}", call[i + 1], call.is(i, "timeout") ? "s" : "");
      lasting.push_back(parts.live.checked(SharedValue::Kind::kSetting, setting->name,
                                           std::array<std::string_view, 1>{value}));
    } catch (const std::runtime_error& error) {
      return call.fail(fmt::format("ERR CONFIG SET failed (possibly related to argument '{}') - {}",
                                   call[i].substr(0, 60), error.what()));
    }
  }
  parts.settings = std::move(changed);
  parts.apply_settings();
  for (const std::string& deed : deeds) recorder_of(call).record(cluster::EventKind::kSetting, deed);
  lasting.empty() ? call.reply.ok() : make_lasting(call, std::move(lasting));
}

void resetstat(Call& call) {
  std::ranges::fill(call.executor.stats(), CommandStats());
  call.executor.errors().clear();
  reset_info_totals(call);
  std::ranges::fill(config_parts(call).stats.command_time, Histogram());
  call.reply.ok();
}

void acl_load(Call& call) {
  const auto& parts = config_parts(call);
  if (parts.settings.acl_file.empty()) return call.fail("ERR This node has no acl-file");
  answer_after_errand(call, std::bind_front(read_acl_file, parts.settings),
                      [&parts, asker = &call.session, recorder = recorder_of(call)](
                          resp::Writer& reply, std::future<std::string> text) {
                        try {
                          parts.live.load_users(parts.settings.password, text.get(), asker);
                          recorder.record(cluster::EventKind::kUser, "loaded the ACL file");
                          reply.ok();
                        } catch (const std::runtime_error& error) {
                          reply.error(fmt::format("ERR {}. No user was changed", error.what()));
                        }
                      });
}

constexpr Command kConfigCommands[] = {
    {"acl|load", 2, kAdmin | kConfidential | kNoMulti, Group::kServer, kNoKeys, acl_load, "",
     "Reads this node's ACL file again, and replaces its users."},
    {"config|get", -3, kAdmin, Group::kServer, kNoKeys, get, "pattern [pattern ...]", "Returns settings."},
    {"config|set", -4, kAdmin | kSecret | kConfidential | kIrrevocable, Group::kServer, kNoKeys, set,
     "name value [name value ...]", "Changes settings on this node until it restarts."},
    {"config|resetstat", 2, kAdmin, Group::kServer, kNoKeys, resetstat, "",
     "Zeroes the counts and times of commands."},
};

}  // namespace

Family config_commands() { return kConfigCommands; }

}  // namespace quorate::node

#include "commands/tips.h"

#include <absl/strings/str_split.h>

#include <map>

namespace quorate::commands {
namespace {

// Each tip, and the commands that have it.
constexpr std::pair<std::string_view, const char*> kTips[] = {
    {"request_policy:all_nodes",
     "acl|deluser acl|setuser client|setinfo client|setname config|resetstat config|set latency|histogram "
     "latency|history latency|latest latency|reset script|flush script|load slowlog|get slowlog|len "
     "slowlog|reset"},
    {"request_policy:all_shards",
     "cluster|slot-stats dbsize flushall flushdb function|delete function|flush function|kill function|load "
     "function|restore function|stats info keys memory|stats ping randomkey script|exists script|kill wait "
     "waitaof"},
    {"request_policy:multi_shard", "del exists mget mset msetex touch unlink"},
    {"request_policy:special", "scan"},
    {"response_policy:all_succeeded",
     "acl|deluser acl|setuser client|setinfo client|setname config|resetstat config|set flushall flushdb "
     "function|delete function|flush function|load function|restore mset msetex ping script|flush "
     "script|load "
     "slowlog|reset"},
    {"response_policy:one_succeeded", "function|kill script|kill"},
    {"response_policy:agg_sum", "dbsize del exists latency|reset slowlog|len touch unlink"},
    {"response_policy:agg_min", "wait waitaof"},
    {"response_policy:agg_logical_and", "script|exists"},
    {"response_policy:special",
     "function|stats info latency|histogram latency|history latency|latest memory|stats randomkey scan"},
    {"nondeterministic_output",
     "client|info client|list cluster|getkeysinslot cluster|info cluster|links cluster|myshardid "
     "cluster|nodes "
     "cluster|replicas cluster|shards cluster|slaves cluster|slot-stats cluster|slots dump function|stats "
     "hrandfield hscan info lastsave latency|histogram latency|history latency|latest memory|stats "
     "object|encoding "
     "object|freq object|idletime object|refcount pttl randomkey scan slowlog|get slowlog|len spop "
     "srandmember "
     "sscan time ttl xadd xautoclaim xclaim xinfo|consumers xpending xtrim zrandmember zscan"},
    {"nondeterministic_output_order",
     "command command|docs command|info command|list function|list hgetall hkeys hvals keys sdiff sinter "
     "smembers sunion"},
};

}  // namespace

std::vector<std::string_view> tips_of(const Command& command) {
  // Clients ask for the whole table as they connect, so the lists are read only once.
  static const auto by_command = [] {
    std::multimap<std::string, std::string_view, std::less<>> tips;
    for (const auto& [tip, names] : kTips) {
      for (const auto name : absl::StrSplit(names, ' ')) tips.emplace(name, tip);
    }
    return tips;
  }();
  std::vector<std::string_view> tips;
  for (auto [tip, end] = by_command.equal_range(command.name); tip != end; ++tip) tips.push_back(tip->second);
  return tips;
}

}  // namespace quorate::commands

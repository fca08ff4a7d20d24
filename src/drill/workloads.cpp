#include "drill/workloads.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "check/model.h"

namespace quorate::drill {

const std::vector<Workload>& all_workloads() {
  static const std::vector<Workload> workloads = {
      {"register",
       {"GET $a"},
       {"SET $a $unique", "SET $a $unique GET", "SET $a $unique NX GET", "GETDEL $a"}},
      {"counter", {"GET $a"}, {"INCRBY $a $amount"}},
      {"watch", {"GET $a"}, {"WATCHED $a ?;SET $a $unique"}},
      {"ifeq", {"GET $a"}, {"SET $a $few IFEQ $few", "SET $a $few NX"}},
      {"expiry",
       {"GET $a"},
       {"SET $a $unique NX GET PX $life", "SET $a $unique NX PX $life", "SET $a $unique XX PX $life",
        "PEXPIRE $a $life", "PERSIST $a"}},
      {"hash",
       {"HGETALL $a", "HGET $a $few"},
       {"HSET $a $few $unique $few $unique", "HINCRBY $a n $amount", "HDEL $a $few"}},
      {"transaction",
       {"GET $a;GET $b;HGETALL $c", "MGET $a $b"},
       {"INCRBY $a $amount;INCRBY $b $amount", "GET $a;HSET $c $few $unique;INCRBY $b $amount"}},
      {"script", {"MGET $a $b"}, {"EVAL $transfer 2 $a $b $amount", "EVAL $transfer 2 $b $a $amount"}},
      {"list",
       {"LRANGE $a 0 -1;LRANGE $b 0 -1", "LRANGE $a 0 -1"},
       {"RPUSH $a $unique", "RPUSH $a $unique", "LPOP $b", "BLPOP $a 0.01", "LMOVE $a $b LEFT RIGHT"}},
      {"set", {"SMEMBERS $a"}, {"SADD $a $unique", "SADD $a $few", "SREM $a $few", "SPOP $a"}},
      {"sorted-set",
       {"ZRANGE $a 0 -1 WITHSCORES"},
       {"ZADD $a $amount $unique", "ZINCRBY $a $amount $few", "ZREM $a $few", "ZPOPMIN $a"}},
      {"stream",
       {"XRANGE $a - +"},
       {"XADD $a 1-* f $unique", "XGROUP CREATE $a g 0 MKSTREAM", "XREADGROUP GROUP g c COUNT 1 STREAMS $a >",
        "XACK $a g $entry"}},
      {"once", {"GET $a"}, {"ONCE $token 86400000 INCRBY $a $fare"}},
  };
  return workloads;
}

std::vector<check::Command> fill_in(std::string_view pattern, const std::string& object, unsigned serial,
                                    Random& random) {
  // Several requests make the same charge, some of them much later.
  const std::uint64_t charge = random.chance(0.2) ? random.below(serial / 4 + 1) : serial / 4;
  const auto fill = [&](std::string_view word) -> std::string {
    if (!word.starts_with('$')) return std::string(word);
    if (word == "$unique") return fmt::format("v{}", serial);
    if (word == "$amount") return std::to_string(1 + random.below(1'000'000));
    if (word == "$few") return fmt::format("f{}", random.below(3));
    if (word == "$life") return std::to_string(20 + random.below(random.chance(0.7) ? 100 : 1500));
    if (word == "$entry") return fmt::format("1-{}", random.below(serial / 8 + 1));
    if (word == "$transfer") return check::kTransferScript;
    if (word == "$token") return fmt::format("{}:token{}", object, charge);
    if (word == "$fare") return std::to_string(1000 + charge);
    return fmt::format("{}:{}", object, word.substr(1));
  };

  const auto split = [](std::string_view text, char at) -> std::vector<std::string> {
    return absl::StrSplit(std::string(text), at);
  };
  std::vector<check::Command> commands;
  for (const std::string& command : split(pattern, ';')) {
    commands.push_back(split(command, ' '));
    for (std::string& word : commands.back()) word = fill(word);
  }
  return commands;
}

}  // namespace quorate::drill

// Commands that span slots or shards. Each part is atomic, but the whole is not.
#include <algorithm>

#include "commands/scan.h"
#include "gateway/clients/clients.h"

namespace quorate::gateway {
namespace {

using PartReplies = std::span<const std::string>;

// One request for each slot. `part_of_key` gets the request that each key went to.
std::vector<Command*> split_by_slot(Call& call, std::vector<std::uint32_t>& part_of_key) {
  std::vector<Command*> requests;
  absl::flat_hash_map<Slot, std::uint32_t> parts;
  for (std::size_t i = 1; i < call.size(); ++i) {
    const auto [part, fresh] = parts.try_emplace(key_slot(call[i]), requests.size());
    if (fresh) requests.emplace_back(&call.request(call.args.first(1)))->slot = part->first;
    Command& request = *requests[part->second];
    append_bulks(request.arguments, call.args.subspan(i, 1));
    ++request.argument_count;
    part_of_key.push_back(part->second);
  }
  return requests;
}

void mget(Call& call) {
  if (!call.cross_slot) return forward(call);
  if (!call.await_records(call.size())) return;
  std::vector<std::uint32_t> part_of_key;
  const std::vector<Command*> requests = split_by_slot(call, part_of_key);
  call.send_all(requests, [part_of_key = std::move(part_of_key)](PartReplies parts, Joiner& reply) {
    if (write_first_error(parts, false, reply)) return;
    std::vector<std::string_view> rests(parts.begin(), parts.end());
    for (std::string_view& rest : rests) rest.remove_prefix(rest.find('\n') + 1);
    reply.array(part_of_key.size());
    for (const std::uint32_t part : part_of_key) {
      const std::string_view before = rests[part];
      resp::skip_reply(rests[part]);
      reply.quote(before.substr(0, before.size() - rests[part].size()));
    }
  });
}

Combine sum(const Call& call) {
  return [writes = call.command.has(commands::kWrite)](PartReplies parts, resp::Writer& reply) {
    if (write_first_error(parts, writes, reply)) return;
    std::int64_t total = 0;
    for (const std::string& part : parts) total += integer_of(part);
    reply.integer(total);
  };
}

void count_keys(Call& call) {
  if (!call.cross_slot) return forward(call);
  if (!call.await_records(call.size())) return;
  std::vector<std::uint32_t> part_of_key;
  call.send_all(split_by_slot(call, part_of_key), sum(call));
}

void sum_over_shards(Call& call) { send_to_shards(call, sum(call)); }

void dbsize(Call& call) { send_to_shards(call, sum(call), Cover::kSlots); }

void write_flushed(PartReplies parts, resp::Writer& reply) {
  if (!write_first_error(parts, true, reply)) reply.raw(parts.front());
}

void flush(Call& call) { send_to_shards(call, write_flushed, Cover::kSlots); }

std::vector<std::string_view> union_of(PartReplies parts) {
  std::vector<std::string_view> all;
  for (const std::string& part : parts) {
    for (const std::string_view element : elements_of(part)) all.push_back(element);
  }
  std::ranges::sort(all);
  all.erase(std::ranges::unique(all).begin(), all.end());
  return all;
}

void write_union(PartReplies parts, Joiner& reply) {
  if (write_first_error(parts, false, reply)) return;
  const std::vector<std::string_view> all = union_of(parts);
  reply.array(all.size());
  for (const std::string_view element : all) reply.quote(element);
}

void union_over_shards(Call& call) { send_to_shards(call, write_union); }

void keys(Call& call) {
  const std::optional<Slot> only = commands::slot_of_pattern(call[1]);
  if (!only) return send_to_shards(call, write_union, Cover::kSlots);
  call.slot = *only;
  forward(call);
}

// On a gateway's link, a node scans from the cursor's slot to the end of its run of slots, and the next
// cursor leads on to whoever has the slot after that. So a scan misses nothing while slots move.
void scan(Call& call) {
  call.slot = commands::slot_to_scan(call.args);
  forward(call);
}

void randomkey(Call& call) {
  const auto pick = [draw = call.now.time_since_epoch().count()](PartReplies parts, resp::Writer& reply) {
    for (std::size_t i = 0; i < parts.size(); ++i) {
      const std::string& part = parts[(draw + i) % parts.size()];
      if (part.starts_with('$') && !part.starts_with("$-1")) return reply.raw(part);
    }
    if (!write_first_error(parts, false, reply)) reply.null();
  };
  send_to_shards(call, pick, Cover::kSlots);
}

void count_subscribers(Call& call) {
  send_to_shards(call, [](PartReplies parts, resp::Writer& reply) {
    if (write_first_error(parts, false, reply)) return;
    const std::vector<std::string_view> first = elements_of(parts.front());
    std::vector<std::int64_t> counts(first.size());
    for (const std::string& part : parts) {
      const std::vector<std::string_view> elements = elements_of(part);
      for (std::size_t i = 1; i < std::min(elements.size(), counts.size()); i += 2)
        counts[i] += integer_of(elements[i]);
    }
    reply.array(first.size());
    for (std::size_t i = 0; i < first.size(); ++i)
      i % 2 == 0 ? reply.raw(first[i]) : reply.integer(counts[i]);
  });
}

// A pattern that is in use at several primaries is still one pattern.
void count_patterns(Call& call) {
  static constexpr std::string_view kQuestion[] = {"GATEWAY", "PATTERNS"};
  call.args = kQuestion;
  call.encoded = {};
  send_to_shards(call, [](PartReplies parts, resp::Writer& reply) {
    if (!write_first_error(parts, false, reply)) reply.integer(std::ssize(union_of(parts)));
  });
}

// The hub's roster has the classic subscribers of the whole cluster.
template <Handler kAtFourthLevel>
void ask_hub(Call& call) {
  if (!call.await_level()) return;
  if (call.parts.dialler.level < kFifthProtocolLevel) return kAtFourthLevel(call);
  call.slot = messaging::kHubSlot;
  forward(call);
}

constexpr std::uint8_t kSplit = Rule::kSpansSlots | Rule::kQueueable;
constexpr Rule kSpanningRules[] = {
    {"mget", mget, kSplit},
    {"del", count_keys, kSplit},
    {"unlink", count_keys, kSplit},
    {"exists", count_keys, kSplit},
    {"touch", count_keys, kSplit},
    {"scan", scan, Rule::kBarrier},
    {"keys", keys, Rule::kBarrier},
    {"randomkey", randomkey, Rule::kBarrier},
    {"dbsize", dbsize, Rule::kBarrier},
    {"slowlog|len", sum_over_shards, Rule::kBarrier},
    {"flushall", flush, Rule::kBarrier},
    {"flushdb", flush, Rule::kBarrier},
    {"pubsub|channels", ask_hub<union_over_shards>, Rule::kBarrier},
    {"pubsub|shardchannels", union_over_shards, Rule::kBarrier},
    {"pubsub|numsub", ask_hub<count_subscribers>, Rule::kBarrier},
    {"pubsub|shardnumsub", count_subscribers, Rule::kBarrier},
    {"pubsub|numpat", ask_hub<count_patterns>, Rule::kBarrier},
};

}  // namespace

Rules spanning_rules() { return kSpanningRules; }

}  // namespace quorate::gateway

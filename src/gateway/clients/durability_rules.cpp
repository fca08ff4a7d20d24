// WAIT, WAITAOF and WAITSTANDBY. They ask each shard that may hold a write of the client's, and give the
// least of each count. A write that is in doubt, or that a recovery may have taken, makes the counts 0.
#include <algorithm>

#include "gateway/clients/call.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

using Counts = std::vector<std::int64_t>;

WrittenShards::Where awaited_by(const Call& call) {
  return call.command.has(commands::kInAnyRole)     ? WrittenShards::kAtStandby
         : call.command.has(commands::kAwaitsDisks) ? WrittenShards::kOnDisk
                                                    : WrittenShards::kInMemory;
}

Counts wanted_by(const Call& call) {
  if (awaited_by(call) == WrittenShards::kAtStandby) return {1};
  Counts wanted;
  for (std::size_t i = 1; i + 1 < call.size(); ++i)
    wanted.push_back(commands::parse_integer(call[i]).value_or(0));
  return wanted;
}

// A wait that was ended early has a null for its reply, which counts as none.
Counts counts_in(std::string_view reply, std::size_t size) {
  resp::Token token;
  if (size > 1) resp::read_token(reply, token);
  Counts counts(size);
  for (std::int64_t& count : counts) {
    if (resp::read_token(reply, token) == resp::ReadStatus::kComplete && token.type == resp::Type::kInteger)
      count = token.integer;
  }
  return counts;
}

// Nothing for a timeout that the node is to refuse.
std::optional<Instant> deadline_of(const Call& call) {
  constexpr std::int64_t kForeverMillis = std::int64_t{1} << 40;
  const auto millis = commands::parse_integer(call.args.back());
  if (!millis || *millis < 0) return std::nullopt;
  return *millis == 0 || *millis > kForeverMillis ? kNever : call.now + std::chrono::milliseconds(*millis);
}

bool tells_of_replacement(std::string_view part) {
  return part.starts_with('-') && resp::reason_of(part) == resp::Reason::kWritesReplaced;
}

// Returns false if the shards are to be asked again. One that changes its primary answers early.
bool answer(Call& call, std::span<const std::string> parts, Instant deadline) {
  Client& client = call.client;
  if (std::ranges::count(parts, kShardLostSlots) != 0) return false;
  const auto is_unserved = [](std::string_view part) {
    return part.starts_with('-') && resp::worth_retrying(part.substr(1, part.size() - 3));
  };
  const bool for_standby = awaited_by(call) == WrittenShards::kAtStandby;
  if (for_standby && std::ranges::any_of(parts, tells_of_replacement)) {
    client.written_shards.settle_standby();
    client.written_shards.note_doubt();
    return call.fail(text_of(resp::Reason::kWritesReplaced)), true;
  }
  if (for_standby && std::ranges::any_of(parts, is_unserved)) return call.reply.integer(0), true;
  if (write_first_error(parts, false, call.reply)) return true;
  const Counts wanted = wanted_by(call);
  Counts least(wanted.size(), INT64_MAX);
  for (const std::string& part : parts)
    std::ranges::transform(least, counts_in(part, least.size()), least.begin(), std::ranges::min);
  bool enough = true;
  for (std::size_t i = 0; i < least.size(); ++i) enough &= least[i] >= wanted[i];
  if (client.doubted) client.written_shards.note_doubt();
  const bool is_given_up = for_standby && client.written_shards.is_lost_to_standby(call.parts.map);
  if (is_given_up) client.written_shards.note_doubt();
  if (is_given_up || (for_standby && enough)) client.written_shards.settle_standby();
  const bool lost =
      client.written_shards.tell_of_loss(call.parts.map) || (for_standby && client.written_shards.doubted());
  if (std::exchange(client.doubted, false) || lost) {
    std::ranges::fill(least, 0);
  } else if (!enough && call.now < deadline && !client.input_ended) {
    return false;
  }
  if (least.size() > 1) call.reply.array(least.size());
  for (const std::int64_t count : least) call.reply.integer(count);
  return true;
}

// Only a primary that has the slots and the history which the map shows will answer.
void ask(Call& call, std::vector<ShardIndex> shards) {
  Client& client = call.client;
  const ShardMap& map = call.parts.map;
  const bool valid = deadline_of(call).has_value();
  std::vector<Command*> requests;
  for (const ShardIndex shard : shards) {
    Command& request =
        *requests.emplace_back(valid ? &call.request(call.args.first(call.size() - 1)) : &call.request());
    if (valid)
      request.timeout = {client.confirming->deadline, static_cast<std::uint32_t>(request.arguments.size()),
                         true, awaited_by(call) == WrittenShards::kAtStandby};
    request.argument_count = call.size();
    request.kind = Command::Kind::kScriptedRead;
    request.carrier = Command::Carrier::kBlocking;
    request.pinned_shard = shard;
    request.slots = map.slots_of(shard);
    request.recovery = map[shard].recovery;
    request.expectation = {"SLOTS", request.slots.text(), std::to_string(*request.recovery)};
    if (awaited_by(call) == WrittenShards::kAtStandby)
      request.expectation.push_back(std::to_string(client.written_shards.replaced(map)));
  }
  call.send_all(requests, [&client, &map, shards = std::move(shards), where = awaited_by(call)](
                              std::span<const std::string> parts, resp::Writer& /*reply*/) {
    client.confirming->parts.emplace(parts.begin(), parts.end());
    for (std::size_t i = 0; i < parts.size(); ++i) {
      const Counts counts = counts_in(parts[i], where == WrittenShards::kOnDisk ? 2 : 1);
      if (counts.front() > 0) client.written_shards.note_confirmed(map, shards[i], where, counts.back());
    }
  });
  call.begin_waiting();
  call.put_off = true;
}

void wait(Call& call) {
  Client& client = call.client;
  const ShardMap& map = call.parts.map;
  const WrittenShards& written = client.written_shards;
  const bool for_standby = awaited_by(call) == WrittenShards::kAtStandby;
  if (for_standby && !written.any() && !written.doubted() && !client.doubted)
    return call.fail(text_of(resp::Reason::kNothingWritten));
  if (!client.confirming)
    client.confirming =
        std::make_unique<Client::Confirming>(Client::Confirming{deadline_of(call).value_or(call.now)});
  const auto parts = std::exchange(client.confirming->parts, std::nullopt);
  if (parts && answer(call, *parts, client.confirming->deadline)) return client.confirming.reset();

  std::vector<ShardIndex> shards = client.written_shards.list(map, awaited_by(call), wanted_by(call).back());
  if (shards.empty()) shards.push_back(map.home());
  // Only a slot's next owner can say whether the standby has a write that left with the slot.
  const bool placed = std::ranges::none_of(shards, [&](ShardIndex shard) {
    return shard == kNoShard || map.slots_of(shard).empty() ||
           (for_standby && map.has_slots_in_transit(shard));
  });
  if (for_standby) client.map_awaited_until = std::min(client.map_awaited_until, client.confirming->deadline);
  if (!call.await_map(placed)) return;
  if (placed) return ask(call, std::move(shards));
  client.confirming.reset();
  for_standby ? call.reply.integer(0) : call.fail(kNoOwner);
}

constexpr Rule kDurabilityRules[] = {{"wait", wait, Rule::kAfterOthers},
                                     {"waitaof", wait, Rule::kAfterOthers},
                                     {"waitstandby", wait, Rule::kAfterOthers}};

}  // namespace

Rules durability_rules() { return kDurabilityRules; }

}  // namespace quorate::gateway

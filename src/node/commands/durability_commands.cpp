// WAIT, WAITAOF and BGSAVE.
#include "node/commands/families.h"
#include "os/clock.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)

const FamilyParts::Durability& durability_parts(const Call& call) { return families_of(call).durability; }

std::int64_t replicas_in_sync(const replication::ShardCopy& replica) {
  return replica.leading() ? static_cast<std::int64_t>(replica.view()->in_sync.size()) - 1 : 0;
}

// Whether the client's writes since its last WAIT or WAITAOF may be lost, or nothing while some of them await
// their round. A transaction or script cannot wait for that.
std::optional<bool> has_doubts(Connection& client, bool may_block) {
  if (client.has_held_replies()) return may_block ? std::nullopt : std::optional(true);
  client.written.doubted |= client.doubted;
  return std::exchange(client.doubted, false);
}

// Every in-sync replica has each write that was acknowledged, so it is enough to count them once the client's
// earlier replies have left.
void wait(Call& call) {
  const auto wanted = call.integer(1);
  const auto deadline = wanted ? deadline_at(call, 2) : std::nullopt;
  if (!deadline) return;
  const replication::ShardCopy& replica = durability_parts(call).replica;
  if (!replica.leading()) return call.fail("ERR WAIT cannot be used with replica instances.");
  answer_when(call,
              [&replica, &client = client_of(call), wanted = *wanted, deadline = *deadline,
               may_block = call.may_block](resp::Writer& reply, Instant now) -> std::optional<Instant> {
                const std::optional<bool> doubts = has_doubts(client, may_block);
                if (!doubts) return kNever;
                const bool lost = *doubts || !replica.leading();
                if (!lost && replicas_in_sync(replica) < wanted && now < deadline) return deadline;
                reply.integer(lost ? 0 : replicas_in_sync(replica));
                return std::nullopt;
              });
}

void waitaof(Call& call) {
  const auto local = call.integer_between(1, 0, 1, "ERR value is out of range, value must between 0 and 1");
  const auto wanted = local ? call.non_negative(2) : std::nullopt;
  const auto deadline = wanted ? deadline_at(call, 3) : std::nullopt;
  if (!deadline) return;
  replication::ShardCopy& replica = durability_parts(call).replica;
  if (!replica.leading()) return call.fail("ERR WAITAOF cannot be used with replica instances.");
  // Inside a transaction, what it has written is not in the stream yet, so nothing can be promised.
  const Offset target = call.may_block ? replica.request_sync() : Offset{UINT64_MAX};
  answer_when(call,
              [&replica, &client = client_of(call), target, tenure = replica.view()->tenure, wanted = *wanted,
               deadline = *deadline,
               may_block = call.may_block](resp::Writer& reply, Instant now) -> std::optional<Instant> {
                const std::optional<bool> doubts = has_doubts(client, may_block);
                if (!doubts) return kNever;
                const bool lost = *doubts || !replica.leading() || replica.view()->tenure != tenure;
                const bool synced = !lost && replica.synced() >= target;
                if (!lost && (!synced || replicas_in_sync(replica) < wanted) && now < deadline)
                  return deadline;
                reply.array(2);
                reply.integer(synced ? 1 : 0);
                reply.integer(synced ? replicas_in_sync(replica) : 0);
                return std::nullopt;
              });
}

void compact(Call& call) {
  durability_parts(call).replica.compact();
  call.reply.simple("Background saving started");
}

void lastsave(Call& call) {
  const auto& parts = durability_parts(call);
  parts.stats.note_snapshots(parts.replica.stats().counters.snapshots);
  call.reply.integer(parts.stats.last_snapshot_micros / 1'000'000);
}

constexpr Command kDurabilityCommands[] = {
    {"bgsave", -1, kAdmin, Group::kServer, kNoKeys, compact, "",
     "Replaces this node's log with a snapshot, in small steps and with no fork."},
    {"bgrewriteaof", 1, kAdmin, Group::kServer, kNoKeys, compact, "", "The same as BGSAVE."},
    {"lastsave", 1, kAdmin | kFast, Group::kServer, kNoKeys, lastsave, "",
     "Returns the Unix time of this node's latest snapshot, or else of its start."},
    {"wait", 3, kBlocking, Group::kConnection, kNoKeys, wait, "replicas timeout",
     "Counts the in-sync replicas, all of which have every acknowledged write."},
    {"waitaof", 4, kBlocking | kAwaitsDisks, Group::kConnection, kNoKeys, waitaof, "local replicas timeout",
     "Waits until every in-sync copy has synced all earlier writes to its disk."},
};

}  // namespace

std::optional<Instant> deadline_at(const Call& call, std::size_t index) {
  constexpr std::int64_t kForever = std::int64_t{1} << 40;
  const auto millis = call.timeout_in_millis(index);
  if (!millis) return std::nullopt;
  if (!call.may_block) return Instant();
  return *millis == 0 || *millis > kForever ? kNever : os::now() + std::chrono::milliseconds(*millis);
}

Family durability_commands() { return kDurabilityCommands; }

}  // namespace quorate::node

// QUORATE: the administration API. The cluster agent answers every verb that does not touch data.
#include <fmt/core.h>

#include "cluster/admin/json.h"
#include "node/agent_calls.h"
#include "node/commands/families.h"
#include "node/gateways.h"
#include "os/clock.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)

const FamilyParts::Admin& admin_parts(const Call& call) { return families_of(call).admin; }

constexpr std::size_t kLongestArgument = 4 << 20;
constexpr Duration kFirstDigestStep = 100ms;
constexpr Duration kDigestStep = 2ms;
constexpr std::string_view kNotAlone = "ERR This command must be sent by itself";

void relay_verb(Call& call, std::function<void(std::string_view json)> on_success) {
  if (call.size() > 3) return call.fail_arity();
  const std::string_view json = call.size() == 3 ? call[2] : "";
  if (json.size() > kLongestArgument)
    return call.fail(fmt::format("ERR The argument may be {} bytes at most", kLongestArgument));
  client_of(call).tool = true;
  relay_to_agent(call, std::string(call[1].substr(0, 64)), std::string(json),
                 [on_success = std::move(on_success)](resp::Writer& reply, std::string_view answer) {
                   if (on_success) on_success(answer);
                   reply.bulk(answer);
                 });
}

void verb(Call& call) { relay_verb(call, nullptr); }

void recover(Call& call) {
  relay_verb(call, [recorder = recorder_of(call)](std::string_view report) {
    if (cluster::Json::parse(report).value("started", false))
      recorder.record(cluster::EventKind::kRecover, "started a recovery");
  });
}

// The agent knows nothing of connections. Its answer is too large to parse here, so the field is put in
// front.
void status(Call& call) {
  if (call.size() > 3) return call.fail_arity();
  client_of(call).tool = true;
  relay_to_agent(call, "STATUS", "",
                 [&gateways = admin_parts(call).gateways](resp::Writer& reply, std::string_view answer) {
                   reply.bulk(fmt::format(R"({{"gateways":{},{})", gateways.count(), answer.substr(1)));
                 });
}

// A small shard is read in one step, so under writes too. A large one takes more, and must be at rest.
void digest(Call& call) {
  if (!call.may_block) return call.fail(kNotAlone);
  const auto& parts = admin_parts(call);
  answer_when(call,
              [&parts, &data = call.db, begun = parts.replica.stats(), slot = Slot{0},
               sum = std::uint64_t{0}](resp::Writer& reply, Instant) mutable -> std::optional<Instant> {
                const replication::Stats copy = parts.replica.stats();
                if (copy.applied != begun.applied || copy.status.copy != begun.status.copy) {
                  reply.error("ERR The data changed while it was being read; stop the writes first");
                  return std::nullopt;
                }
                const Instant pause_at = os::now() + (slot == 0 ? kFirstDigestStep : kDigestStep);
                for (; slot <= kLibrarySlot; ++slot) {
                  if (os::now() > pause_at && slot > 0) return pause_at;
                  sum += data.digest(slot);
                }
                reply.array(2);
                reply.integer(static_cast<std::int64_t>(copy.applied.value));
                reply.bulk(fmt::format("{:016x}", sum));
                return std::nullopt;
              });
}

constexpr Group kAdminGroup = Group::kCluster;
constexpr Flags kLooks = kOperates | kNoMulti | kNoScript | kDangerous;
constexpr Flags kChanges = kNoMulti | kAdmin;
constexpr Command kAdminCommands[] = {
    {"quorate", -2, kChanges, kAdminGroup, kNoKeys, verb, "verb [json]", "Administers the cluster."},
    {"quorate|node", -2, kLooks, kAdminGroup, kNoKeys, verb, "", "Describes this node."},
    {"quorate|status", -2, kLooks, kAdminGroup, kNoKeys, status, "",
     "Describes the cluster as this node knows it."},
    {"quorate|events", -2, kLooks, kAdminGroup, kNoKeys, verb, "[json]",
     "Lists this node's history: election steps, and who changed what."},
    {"quorate|create", 3, kChanges, kAdminGroup, kNoKeys, verb, "json", "Forms a cluster."},
    {"quorate|failover", -2, kChanges, kAdminGroup, kNoKeys, verb, "",
     "Makes this replica its shard's primary."},
    {"quorate|leave", -2, kChanges, kAdminGroup, kNoKeys, verb, "", "Hands over before a stop."},
    {"quorate|drain", -2, kChanges, kAdminGroup, kNoKeys, verb, "json",
     "Moves work off a node, host or rack."},
    {"quorate|trustclock", -2, kChanges, kAdminGroup, kNoKeys, verb, "[json]",
     "Takes the time from the clock of the last host."},
    {"quorate|forget", -2, kChanges, kAdminGroup, kNoKeys, verb, "json", "Removes a dead node."},
    {"quorate|recover", -2, kChanges, kAdminGroup, kNoKeys, recover, "[json]",
     "Accepts a loss, to revive a dead shard or a lost roll."},
    {"quorate|reshard", -2, kChanges, kAdminGroup, kNoKeys, verb, "json",
     "Changes the number of shards, or evens out their slots."},
    {"quorate|digest", 2, kChanges, kAdminGroup, kNoKeys, digest, "",
     "Returns this copy's stream offset and a digest of its data. It fails if the data changes meanwhile."},
};

}  // namespace

Family admin_commands() { return kAdminCommands; }

void relay_to_agent(Call& call, std::string verb, std::string json,
                    std::function<void(resp::Writer&, std::string_view)> write) {
  if (!call.may_block) return call.fail(kNotAlone);
  const auto& parts = admin_parts(call);
  auto answer = std::make_shared<std::optional<cluster::Answer>>();
  parts.agent.ask(std::move(verb), std::move(json),
                  [answer](cluster::Answer given) { *answer = std::move(given); });
  client_of(call).dispatcher.defer(
      client_of(call),
      [answer, write = std::move(write)](resp::Writer& reply, Instant) -> std::optional<Instant> {
        if (!*answer) return kNever;
        (*answer)->ok ? write(reply, (*answer)->text) : reply.error("ERR " + (*answer)->text);
        return std::nullopt;
      });
}

}  // namespace quorate::node

#include "tools/migrate/side.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "base/numbers.h"
#include "base/random.h"
#include "client/cluster_client.h"
#include "resp/errors.h"

namespace quorate::migrate {
namespace {

// After a failover the map's watcher asks the replicas in turn, and finds the one that was promoted.
client::SlotMap map_of_lone_server(client::Client& client) {
  const std::vector<resp::Reply> role = client.demand({"ROLE"}).elements;
  if (role.size() != 3 || role[0].text != "master")
    throw client::RefusedError(client.address().text() + " is a replica; name its primary");
  client::SlotMap::Range range{{0, kSlotCount - 1}, client.address()};
  for (const resp::Reply& replica : role[2].elements) {
    // A migration's own feed has no port.
    if (const auto port = parse_decimal<std::uint16_t>(replica.elements.at(1).text); port.value_or(0) != 0)
      range.replicas.push_back({replica.elements[0].text, *port});
  }
  return {{std::move(range)}};
}

// CLUSTER SLOTS leaves out a replica that has yet to get a write, and that one may be promoted.
std::vector<Address> nodes_of_cluster(client::Client& client) {
  std::vector<Address> nodes{client.address()};
  const std::string lines = client.demand({"CLUSTER", "NODES"}).text;
  for (const absl::string_view line : absl::StrSplit(lines, '\n')) {
    const std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar(" @"));
    if (const auto node = words.size() > 1 ? Address::parse(words[1]) : std::nullopt) nodes.push_back(*node);
  }
  return nodes;
}

}  // namespace

std::map<std::string, std::string> info(client::Client& client, const std::string& section) {
  std::map<std::string, std::string> fields;
  const std::string text = client.demand({"INFO", section}).text;
  for (const absl::string_view line : absl::StrSplit(text, "\r\n"))
    fields.insert(absl::StrSplit(line, absl::MaxSplits(':', 1)));
  return fields;
}

Side::Side(const Address& seed, client::Access access) : seed_(seed), access_(std::move(access)) {
  client::Client client = connect(seed);
  auto server = info(client, "server");
  product_ = server.contains("quorate_version")  ? "Quorate " + server["quorate_version"]
             : server.contains("valkey_version") ? "Valkey " + server["valkey_version"]
                                                 : "Redis " + server["redis_version"];
  if (is_quorate()) {
    rdb_version_ = rdb::kValkey90;
  } else {
    // This is the one payload that a server gives without being written to.
    const resp::Reply functions = client.call({"FUNCTION", "DUMP"});
    check_server(functions, seed.text());
    rdb_version_ = rdb::version_of(functions.text).value_or(0);
  }
  if (rdb_version_ < rdb::kRedis70)
    throw std::runtime_error(fmt::format("{} runs {}; it takes Redis 7.0 or later", seed.text(), product_));
  clustered_ = info(client, "cluster")["cluster_enabled"] == "1";
  if (is_quorate()) client::SlotMap::fetch_owners(client).require_primaries(SlotSet::all());
  watcher_ =
      std::make_shared<client::MapWatcher>(clustered_ ? nodes_of_cluster(client) : std::vector{seed}, access_,
                                           clustered_ ? client::SlotMap::fetch : map_of_lone_server);
}

rdb::Dialect Side::find_dialect() const {
  if (is_quorate()) return {};
  const std::string key = "quorate-migrate-probe";
  std::string noise;  // It cannot be compressed, so the payload holds it as it is.
  for (Random random(1); noise.size() < rdb::kDisputedStringBytes;)
    noise += static_cast<char>(random.below(256));
  std::vector<client::Routed> probe;
  for (const Command& command : std::initializer_list<Command>{
           {"MULTI"}, {"XADD", key, "1-1", "f", noise}, {"DUMP", key}, {"UNLINK", key}, {"EXEC"}})
    probe.push_back({key_slot(key), command});
  const std::vector<resp::Reply> replies =
      client::ClusterClient(watcher_, access_, kRequestTimeout).pipeline(probe);
  for (const resp::Reply& reply : replies) {
    if (reply.is_error()) throw std::runtime_error("the target: " + reply.text);
  }
  const bool old = replies.back().elements.at(1).text.find(noise + '\0') != std::string::npos;
  return {rdb_version_, old ? rdb::Listpacks::kOld : rdb::Listpacks::kNew};
}

Command Side::dump(const std::string& key, rdb::Dialect dialect) const {
  if (!is_quorate()) return {"DUMP", key};
  return {"RDBDUMP", key, std::to_string(dialect.version),
          dialect.listpacks == rdb::Listpacks::kOld ? "OLD" : "NEW"};
}

void check_server(const resp::Reply& reply, std::string_view which) {
  if (!reply.is_error()) return;
  const std::string_view code = resp::error_code(reply.text);
  const std::string text = fmt::format("{}: {}", which, reply.text);
  if (resp::worth_retrying(reply.text) || code == "INDOUBT" || code == "BUSY")
    throw client::RefusedError(text);
  if (resp::access_denied(reply.text) || code == "OOM" || code == "MISCONF") throw std::runtime_error(text);
}

}  // namespace quorate::migrate

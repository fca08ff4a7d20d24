#include "tools/migrate/side.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <span>

#include "base/numbers.h"
#include "base/protocol.h"
#include "base/random.h"
#include "client/cluster_client.h"
#include "os/clock.h"
#include "os/entropy.h"
#include "resp/errors.h"
#include "tools/admin/session.h"
#include "tools/migrate/progress.h"

namespace quorate::migrate {
namespace {

std::optional<Address> address_from(const std::string& host, std::string_view port) {
  const std::uint16_t number = parse_decimal<std::uint16_t>(port).value_or(0);
  return number == 0 ? std::nullopt : std::optional(Address{host, number});
}

}  // namespace

Role::Role(client::Client& client) {
  const std::vector<resp::Reply> role = client.demand({"ROLE"}).elements;
  if (role.size() < 3)
    throw client::RefusedError(client.address().text() + " holds no data; name the primary", true);
  if (role[0].text != "master") {
    primary = {role[1].text, static_cast<std::uint16_t>(role[2].integer)};
    return;
  }
  for (const resp::Reply& replica : role[2].elements) {
    if (const auto address = address_from(replica.elements.at(0).text, replica.elements.at(1).text))
      replicas.push_back(*address);
  }
}

std::vector<ClusterNode> nodes_of_cluster(client::Client& client) {
  constexpr std::size_t kFirstSlotWord = 8;
  std::vector<ClusterNode> nodes;
  std::map<std::size_t, std::string> host_names;  // By index in `nodes`.
  const std::string lines = client.demand({"CLUSTER", "NODES"}).text;
  for (const absl::string_view line : absl::StrSplit(lines, '\n')) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ', absl::SkipWhitespace());
    if (words.size() < kFirstSlotWord) continue;
    const std::set<std::string> flags = absl::StrSplit(words[2], ',');
    const bool self = flags.contains("myself");
    const auto address = self ? client.address() : Address::parse(words[1].substr(0, words[1].find('@')));
    if (!address || address->port == 0 || flags.contains("handshake")) continue;
    const bool failed = flags.contains("fail") || flags.contains("fail?") || words[7] != "connected";
    // An open move is listed after the slots, as [slot->-node] or [slot-<-node].
    SlotSet moving;
    for (const std::string_view word : std::span(words).subspan(kFirstSlotWord)) {
      if (word.starts_with('[')) moving = moving | parse_slots(word.substr(1, word.find('-') - 1));
    }
    const std::vector<std::string> endpoint = absl::StrSplit(words[1], ',');
    if (endpoint.size() > 1 && !endpoint[1].empty()) host_names[nodes.size()] = endpoint[1];
    nodes.push_back({*address, self, failed, words.size() > kFirstSlotWord, moving, words[5]});
  }
  if (host_names.empty()) return nodes;
  // A cluster that sends its clients to host names may have certificates for nothing else.
  std::set<std::string> dialled;
  for (const auto& range : client::SlotMap::fetch(client).ranges) dialled.insert(range.primary.host);
  if (std::ranges::none_of(host_names, [&](const auto& each) { return dialled.contains(each.second); }))
    return nodes;
  for (const auto& [index, name] : host_names) {
    if (!nodes[index].self) nodes[index].address.host = name;
  }
  return nodes;
}

void KnownServers::add(const std::vector<Address>& servers) {
  const std::lock_guard lock(mutex_);
  servers_.insert(servers.begin(), servers.end());
}

std::vector<Address> KnownServers::all() const {
  const std::lock_guard lock(mutex_);
  return {servers_.begin(), servers_.end()};
}

// Its sixth and seventh fields are where that sentinel takes the primary to be.
void KnownServers::sentinel_said(std::string_view message) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(message), ',');
  const std::optional<Address> primary =
      fields.size() == 8 ? address_from(fields[5], fields[6]) : std::nullopt;
  if (!primary) return;
  add({*primary});
  sentinel_heard_at_ = os::now();
}

std::uint64_t number_in(std::string_view text) { return parse_decimal<std::uint64_t>(text).value_or(0); }

std::map<std::string, std::string> settings_of(client::Client& client,
                                               const std::vector<std::string>& names) {
  Command request{"CONFIG", "GET"};
  request.insert(request.end(), names.begin(), names.end());
  const std::vector<resp::Reply> pairs = client.call(request).elements;
  std::map<std::string, std::string> settings;
  for (std::size_t i = 0; i + 1 < pairs.size(); i += 2) settings[pairs[i].text] = pairs[i + 1].text;
  return settings;
}

std::map<std::string, std::string> info(client::Client& client, const std::string& section) {
  std::map<std::string, std::string> fields;
  const std::string text = client.demand({"INFO", section}).text;
  for (const absl::string_view line : absl::StrSplit(text, "\r\n"))
    fields.insert(absl::StrSplit(line, absl::MaxSplits(':', 1)));
  return fields;
}

Side::Side(const Address& seed, client::Access access, Use use) : seed_(seed), access_(std::move(access)) {
  client::Client client = connect(seed);
  auto server = info(client, "server");
  product_ = server.contains("quorate_version")  ? "Quorate " + server["quorate_version"]
             : server.contains("valkey_version") ? "Valkey " + server["valkey_version"]
                                                 : "Redis " + server["redis_version"];
  if (is_quorate()) {
    rdb_version_ = rdb::kValkey90;
    access_ = tools::Session(seed, access_).bound_access();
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
  known_.add({seed});
  if (!is_quorate() && use == Use::kTarget) {
    connection_name_ = fmt::format("{}{:016x}", kConnectionPrefix, os::entropy());
    access_.greeting = {"CLIENT", "SETNAME", connection_name_};
  }
  if (clustered_) {
    // CLUSTER SLOTS leaves out a replica that has yet to get a write, and that one may be promoted.
    std::vector<Address> seeds{seed};
    for (const ClusterNode& node : nodes_of_cluster(client)) seeds.push_back(node.address);
    known_.add(seeds);
    if (is_quorate() && use != Use::kSource) seeds = join_nodes();
    watcher_ = std::make_shared<client::MapWatcher>(seeds, access_);
    return;
  }
  if (Role(client).primary) throw client::RefusedError(seed.text() + " is a replica; name its primary");
  watcher_ = std::make_shared<client::MapWatcher>(
      std::vector{seed}, access_, [this](client::Client& asked) { return map_of_lone_server(asked); });
}

// A gateway shares its links among its clients, so it cannot join for one of them. Returns the nodes.
std::vector<Address> Side::join_nodes() {
  const tools::Session session(seed_, access_);
  token_ = fmt::format("{:016x}", os::entropy());
  access_.greeting = {"QUORATE", "HOLD", "JOIN", token_};
  return session.nodes();
}

// The watcher asks the primary, and the other servers in turn if that fails. A primary that has been made a
// replica names its successor.
client::SlotMap Side::map_of_lone_server(client::Client& client) {
  const Role role(client);
  if (role.primary && client.address() != lone_primary_)
    throw client::RefusedError(client.address().text() + " is a replica");
  lone_primary_ = role.primary.value_or(client.address());
  known_.add({lone_primary_});
  known_.add(role.replicas);
  return {{{{0, kSlotCount - 1}, lone_primary_, known_.all()}}};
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
    if (reply.is_error())
      throw std::runtime_error(fmt::format("{}, for {}: {}", kTarget, shown_key(key), reply.text));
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
  using enum resp::Reason;
  const resp::Reason reason = resp::reason_of(reply.text);
  const std::string text = fmt::format("{}: {}", which, reply.text);
  if (resp::worth_retrying(reason) || is_kind_of(reason, kInDoubt) || reason == kBusy)
    throw client::RefusedError(text);
  if (resp::access_denied(reason) || is_kind_of(reason, kOutOfMemory) || reason == kMisconfigured ||
      reason == kNoMigration)
    throw std::runtime_error(text);
}

void check_server(const resp::Reply& reply, std::string_view which, std::string_view key) {
  if (reply.is_error()) check_server(reply, fmt::format("{}, for {}", which, shown_key(key)));
}

}  // namespace quorate::migrate

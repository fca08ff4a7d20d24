#include "tools/admin/create.h"

#include <fmt/core.h>

#include <map>
#include <mutex>

#include "client/fan_out.h"
#include "client/retry.h"
#include "client/slot_map.h"
#include "tools/admin/admin.h"

namespace quorate::tools {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr Duration kGlanceTimeout = 2s;

std::string key_in(SlotRange slots) {
  for (unsigned number = 0;; ++number) {
    std::string key = "quorate-probe-" + std::to_string(number);
    const Slot slot = key_slot(key);
    if (slots.first <= slot && slot <= slots.last) return key;
  }
}

client::SlotMap complete_map(const Address& node, const client::Access& access) {
  client::Client client(node, access, kCallTimeout);
  client::SlotMap map = client::SlotMap::fetch(client);
  if (!map.complete()) throw client::RefusedError(node.text() + " does not know who serves every slot");
  return map;
}

void await_listening(const Address& node, Instant deadline) {
  const auto knock = [&] { client::connect(node, kCallTimeout); };
  try {
    client::retry_until(std::min(deadline, os::now() + 1s), knock);
  } catch (const client::ConnectionError& error) {
    fmt::print(stderr, "Waiting for a node to start: {}\n", error.what());
    client::retry_until(deadline, knock, 200ms);
  }
}

Json describe(const Address& node, const client::Access& access, Duration timeout = kCallTimeout) {
  client::Client client(node, access, timeout);
  return administer(client, "NODE");
}

}  // namespace

std::optional<Address> find_member(const std::vector<Address>& nodes, const client::Access& access,
                                   Duration timeout) {
  std::vector<Address> silent = nodes;
  std::optional<Address> member;
  std::mutex mutex;
  const Instant deadline = os::now() + timeout;
  for (Instant next_report = os::now() + 1s;; std::this_thread::sleep_for(200ms)) {
    const std::vector<Address> asked = std::exchange(silent, {});
    std::string failure;
    client::fan_out(asked.size(), [&](std::size_t index) {
      try {
        if (describe(asked[index], access, kGlanceTimeout).at("cluster").is_null()) return;
        const std::lock_guard lock(mutex);
        member = asked[index];
      } catch (const client::Error& error) {
        if (error.lasting) throw;
        const std::lock_guard lock(mutex);
        silent.push_back(asked[index]);
        failure = error.what();
      }
    });
    if (member || silent.empty()) return member;
    if (os::now() >= deadline) throw client::ConnectionError(failure);
    if (os::now() < next_report) continue;
    fmt::print(stderr, "Waiting for {} of {} nodes: {}\n", silent.size(), nodes.size(), failure);
    next_report = os::now() + 10s;
  }
}

std::vector<std::string> create_cluster(const std::vector<Address>& nodes, unsigned shards, unsigned replicas,
                                        const client::Access& access, Duration timeout) {
  Json request{{"replicas", replicas}};
  if (shards != 0) request["shards"] = shards;
  std::map<std::string, Address> seen;
  std::vector<Json> descriptions(nodes.size());
  const Instant listening_by = os::now() + timeout;
  client::fan_out(nodes.size(), [&](std::size_t index) {
    await_listening(nodes[index], listening_by);
    descriptions[index] = describe(nodes[index], access);
  });
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const Address& address = nodes[index];
    const Json& node = request["nodes"].emplace_back(descriptions[index]);
    if (!node.at("cluster").is_null())
      throw client::RefusedError(address.text() + " is already in a cluster");
    if (const auto [earlier, fresh] = seen.emplace(node.at("id"), address); !fresh) {
      throw client::RefusedError(earlier->second.text() + " and " + address.text() + " are the same node");
    }
  }
  // It cannot be repeated, and its answer competes with every node that joins.
  client::Client first(nodes.front(), access, std::max(timeout, kCallTimeout));
  const Json created = administer(first, "CREATE", request);

  const Instant deadline = os::now() + timeout;
  client::fan_out(nodes.size(), [&](std::size_t index) {
    const Address& address = nodes[index];
    client::retry_until(deadline, [&] {
      if (describe(address, access).at("ready")) return;
      throw client::RefusedError(address.text() +
                                 " has not taken up its part. Do all nodes have the same cluster secret, "
                                 "and can they reach each other's bus ports by TCP and UDP?");
    });
  });
  return created.at("warnings");
}

void wait_until_serving(const std::vector<Address>& nodes, const client::Access& access, Duration timeout) {
  const Instant deadline = os::now() + timeout;
  client::retry_until(deadline, [&] {
    const client::SlotMap map = complete_map(nodes.front(), access);
    client::fan_out(map.ranges.size(), [&](std::size_t index) {
      const client::SlotMap::Range& range = map.ranges[index];
      // It passes a write's checks and changes nothing. The user's rights are the last of those checks. A
      // standby is up once it refuses for being one.
      client::Client client(range.primary, access, kCallTimeout);
      const client::Command probe{"PERSIST", key_in(range.slots)};
      if (const resp::Reply reply = client.call(probe);
          reply.is_error() && !is_kind_of(resp::reason_of(reply.text), resp::Reason::kNoPermission) &&
          resp::reason_of(reply.text) != resp::Reason::kStandbyWrite)
        client.demand(probe);
    });
  });
  client::fan_out(nodes.size(), [&](std::size_t index) {
    client::retry_until(deadline, [&] { complete_map(nodes[index], access); });
  });
}

}  // namespace quorate::tools

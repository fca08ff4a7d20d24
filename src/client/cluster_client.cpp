#include "client/cluster_client.h"

#include <algorithm>
#include <numeric>

#include "os/clock.h"
#include "os/interrupt.h"
#include "resp/errors.h"

namespace quorate::client {
namespace {

constexpr Duration kPause = 20ms;
// A node works on the start of a long pipeline while the rest is encoded.
constexpr std::size_t kCommandsPerWrite = 256;

}  // namespace

ClusterClient::ClusterClient(std::vector<Address> seeds, const Access& access, Duration timeout)
    : ClusterClient(std::make_shared<MapWatcher>(std::move(seeds), access), access, timeout) {}

ClusterClient::ClusterClient(std::shared_ptr<MapWatcher> watcher, const Access& access, Duration timeout)
    : access_(access), timeout_(timeout), watcher_(std::move(watcher)) {}

resp::Reply ClusterClient::call(Slot slot, Command command) {
  std::vector<Routed> commands;
  commands.push_back({slot, std::move(command)});
  return std::move(pipeline(commands).front());
}

std::vector<resp::Reply> ClusterClient::pipeline(const std::vector<Routed>& commands) {
  std::vector<resp::Reply> replies(commands.size());
  std::vector<std::size_t> pending(commands.size());
  std::iota(pending.begin(), pending.end(), 0);
  for (const Instant deadline = os::now() + timeout_;; std::this_thread::sleep_for(kPause)) {
    const bool last = os::now() >= deadline || os::interrupted();
    pending = attempt(commands, pending, last, replies);
    if (pending.empty() || last) return replies;
    watcher_->refresh();
  }
}

// Returns the commands that did not happen.
std::vector<std::size_t> ClusterClient::attempt(const std::vector<Routed>& commands,
                                                const std::vector<std::size_t>& pending, bool last,
                                                std::vector<resp::Reply>& replies) try {
  if (const std::uint64_t fetches = watcher_->fetches(); std::exchange(fetches_seen_, fetches) != fetches)
    redirects_.clear();
  std::map<Address, std::vector<std::size_t>> by_node;
  // One node for each slot, though the map may change meanwhile.
  std::map<Slot, std::vector<std::size_t>*> by_slot;
  for (const std::size_t index : pending) {
    std::vector<std::size_t>*& indices = by_slot[commands[index].slot];
    if (indices == nullptr) indices = &by_node[owner_of(commands[index].slot)];
    indices->push_back(index);
  }
  std::vector<std::size_t> again;
  for (auto& [node, indices] : by_node) {
    try {
      client_at(node);
    } catch (const ConnectionError& error) {
      if (last || error.lasting) throw;
      watcher_->in_trouble(node);
      again.insert(again.end(), indices.begin(), indices.end());
      indices.clear();
      continue;
    }
    Client& client = client_at(node);
    for (std::size_t queued = 0; const std::size_t index : indices) {
      client.queue(commands[index].command);
      if (++queued % kCommandsPerWrite == 0) client.flush();
    }
    client.flush();
  }
  for (const auto& [node, indices] : by_node) {
    for (const std::size_t index : indices) {
      const resp::Reply& reply = replies[index] = client_at(node).receive();
      if (!reply.is_error() || !resp::worth_retrying(reply.text)) continue;
      if (const auto redirect = resp::parse_redirect(reply.text))
        redirects_[redirect->slot] = redirect->owner;
      again.push_back(index);
    }
  }
  std::ranges::sort(again);
  return again;
} catch (const Error&) {
  clients_.clear();  // Some have replies unread.
  watcher_->refresh();
  throw;
}

Client& ClusterClient::client_for(Slot slot) { return client_at(owner_of(slot)); }

Client& ClusterClient::client_at(const Address& node) {
  return clients_.try_emplace(node, node, access_, timeout_).first->second;
}

Address ClusterClient::owner_of(Slot slot) {
  if (const auto found = redirects_.find(slot); found != redirects_.end()) return found->second;
  const std::shared_ptr<const SlotMap> current = map();
  const auto range = std::ranges::lower_bound(current->ranges, slot, {},
                                              [](const SlotMap::Range& each) { return each.slots.last; });
  return range == current->ranges.end() ? current->ranges.back().primary : range->primary;
}

}  // namespace quorate::client

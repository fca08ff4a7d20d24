#include "node/memory_keeper.h"

#include "commands/tracker.h"
#include "replication/stream_room.h"

namespace quorate::node {
namespace {

using memory::Budget;

// A write is in its request, its effects, the backlog and the data at once. A reply's buffer doubles.
constexpr std::size_t kCopiesOfARequest = 4;

// An operator who sets more than the share knows of memory that the neighbours leave unused.
std::size_t total_for(const Settings& settings) {
  if (settings.maxmemory == 0) return Budget::kUnlimited;
  const std::uint64_t for_clients = settings.automatic.contains("client-memory") ? 0 : settings.client_memory;
  const std::uint64_t data = std::min(settings.maxmemory, settings.whole_memory);
  const std::uint64_t asked =
      data + std::max(data / 4, Budget::kLeastTotal) + std::min(for_clients, settings.whole_memory);
  return std::max({std::min(asked, settings.whole_memory), settings.memory_share, Budget::kLeastTotal});
}

}  // namespace

MemoryKeeper::MemoryKeeper(Parts parts) : parts_(parts) {
  budget_.add({.name = "data", .held = keyspace::Keyspace::used_bytes});
  budget_.add({.name = "slack", .held = [] { return keyspace::heap.wasted_bytes(); }});
  budget_.add({.name = "backlog",
               .held = [this] { return parts_.replica.backlog_bytes(); },
               .allow = [this](std::size_t bytes) { parts_.replica.allow_backlog(bytes); }});
  budget_.add({.name = "stored_replies",
               .held = [this] { return parts_.data.sessions().bytes(); },
               .allow = [this](std::size_t bytes) { parts_.data.store().sessions().allow(bytes); }});
  budget_.add({.name = "scripts",
               .held = [this] { return parts_.executor.script_bytes(); },
               .allow =
                   [this](std::size_t bytes) {
                     // The script's commands need the rest of the room at the same time.
                     const std::size_t held = std::min(bytes, parts_.executor.script_bytes());
                     const std::size_t most = std::max(held + (bytes - held) / 3, budget_.least());
                     parts_.executor.options().script_memory =
                         std::min(most, commands::Options().script_memory);
                   }});
  budget_.add({.name = "tracking",
               .held = [this] { return parts_.executor.tracker().table().bytes(); },
               .allow = [this](std::size_t bytes) { parts_.executor.tracker().limit_bytes(bytes); },
               .rank = memory::Rank::kCache});
  budget_.add({.name = "links", .held = [this] { return parts_.links.buffer_bytes(); }});
  parts_.clients.receive_pool().draw_on(budget_, [this] {
    const std::uint64_t limit = std::min(parts_.settings.maxmemory, parts_.settings.whole_memory);
    return limit - std::min<std::uint64_t>(limit, keyspace::Keyspace::used_bytes());
  });
  parts_.clients.room().draw_on(
      budget_, parts_.settings.tls_for_clients(), [this] { return parts_.clients.counted_bytes(); },
      [this] { return parts_.clients.all().size(); });
}

void MemoryKeeper::follow_settings() {
  automatic_ = parts_.settings.automatic.contains("maxmemory");
  parts_.executor.options().max_subscription_bytes = parts_.settings.client_memory;
  budget_.set_total(total_for(parts_.settings));
  if (!automatic_) budget_.bound_room(Budget::kUnlimited);
}

Instant MemoryKeeper::tick(Instant now) {
  const auto data = static_cast<std::int64_t>(keyspace::Keyspace::used_bytes());
  const std::size_t whole = std::max(parts_.settings.whole_memory, budget_.total());
  // A copy may use half of the reserve, so that it can join a primary of its own size that has no room left.
  const auto leeway = static_cast<std::int64_t>(Budget::reserve_of(whole) / 2);
  if (automatic_ && gauge_.measure(data, now)) {
    budget_.bound_room(gauge_.room());
    machines_ceiling_.measure(data, gauge_.room() + leeway);
  }
  if (budget_.tick(now)) {
    least_overhead_ = std::min(least_overhead_, budget_.used() - data);
    const std::int64_t free = static_cast<std::int64_t>(whole - budget_.used()) - leeway;
    own_ceiling_.measure(data, free);
    parts_.replica.set_free_memory(budget_.total() == 0 ? replication::StreamRoom::kUnlimited : free);
    parts_.replica.set_short_of_memory(budget_.exhausted());
    parts_.executor.options().room_for_request =
        std::max(budget_.room(), budget_.least()) / kCopiesOfARequest;
    parts_.clients.keep_to_budget();
    const std::size_t slack = keyspace::heap.wasted_bytes();
    parts_.upkeep.hurry(slack > budget_.least() / 2 && budget_.room() < slack + budget_.least());
  }
  if (budget_.room() < 2 * budget_.least()) parts_.data.load_sparingly();
  // Whatever the budget could have let in here must load again, under any settings and in any role.
  const bool could_hold = data + least_overhead_ <= whole - Budget::reserve_of(whole);
  const std::uint64_t limit = parts_.settings.maxmemory;
  const bool allowed =
      limit == 0 ||
      (could_hold && (parts_.replica.loading() || std::cmp_less_equal(data, limit + limit / 32)));
  parts_.replica.set_outgrown((!allowed && own_ceiling_.is_passed_by(data)) ||
                              (automatic_ && machines_ceiling_.is_passed_by(data)));
  return budget_.due();
}

}  // namespace quorate::node

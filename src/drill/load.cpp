#include "drill/load.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "check/model.h"
#include "os/entropy.h"
#include "os/socket.h"

namespace quorate::drill {
namespace {

using Role = LaneClient::Role;

constexpr Duration kClosingPatience = 15s;
constexpr std::size_t kMaxConnections = 12;  // Of one client.
constexpr std::size_t kSpareDescriptors = 200;

// A slot near each end of what each primary serves, so that a resharding moves some lanes and not others.
std::map<Slot, Address> lane_slots(const client::SlotMap& map) {
  std::map<Address, std::vector<Slot>> served;
  for (const auto& range : map.ranges) {
    SlotSet(range.slots.first, range.slots.last).for_each([&](Slot slot) {
      served[range.primary].push_back(slot);
    });
  }
  std::map<Slot, Address> lanes;
  for (const auto& [primary, slots] : served) {
    lanes[slots[slots.size() / 8]] = primary;
    lanes[slots[slots.size() * 7 / 8]] = primary;
  }
  return lanes;
}

}  // namespace

Load::Load(const client::SlotMap& map, std::vector<Address> nodes, const client::Access& access,
           const LoadOptions& options, std::uint64_t seed, Timeline& timeline)
    : timeline_(timeline), run_(fmt::format("{:08x}", os::entropy<std::uint32_t>())), context_{access} {
  for (const auto& range : map.ranges) {
    nodes.push_back(range.primary);
    nodes.insert(nodes.end(), range.replicas.begin(), range.replicas.end());
  }
  context_.gateway = options.gateway;
  std::ranges::sort(nodes);
  std::ranges::unique_copy(nodes, std::back_inserter(context_.nodes));

  const std::vector<const Workload*> workloads = choose_workloads(map.ranges.at(0), options);
  for (const auto& [slot, primary] : lane_slots(map)) lanes_.emplace_back(slot, primary, run_, workloads);

  // A client that ran out of descriptors would report an outage that the cluster never had.
  const std::size_t limit = os::raise_descriptor_limit();
  const std::size_t free = limit - std::min(limit, context_.nodes.size() + kSpareDescriptors);
  context_.connections_each =
      std::clamp<std::size_t>(free / (lanes_.size() * (2 + 2 * options.clients)), 2, kMaxConnections);

  const Duration interval =
      std::max<Duration>(Duration(1s) * lanes_.size() * options.clients / options.rate, 1us);
  Random seeds(seed);
  for (Lane& lane : lanes_) {
    const auto start = [&](Role role, Duration pace) {
      threads_.emplace_back([this, &lane, role, pace, own_seed = seeds()](const std::stop_token& stop) {
        LaneClient(role, lane, context_, own_seed).run(stop, pace);
      });
    };
    start(Role::kHasty, std::clamp<Duration>(interval, 5ms, 50ms));
    start(Role::kPrying, std::max<Duration>(2 * interval, 20ms));
    for (unsigned i = 0; i < options.clients; ++i) {
      start(Role::kSteady, interval);
      if (options.gateway) start(Role::kTrusting, interval);
      start(i % 2 == 0 ? Role::kPatient : Role::kStale, std::max<Duration>(4 * interval, 40ms));
    }
  }
}

// Tries each request on keys of its own, to learn which ones this server has.
std::vector<const Workload*> Load::choose_workloads(const client::SlotMap::Range& range,
                                                    const LoadOptions& options) {
  const std::string prefix = Lane(range.slots.first, range.primary, run_, {}).prefix();
  client::Client client(range.primary, context_.access, 10s);
  const auto understood = [&](const check::Command& command) {
    if (command[0] == check::kWatched) return true;
    const resp::Reply reply = client.call(command);
    if (!reply.is_error()) return true;
    const resp::Reason reason = resp::reason_of(reply.text);
    if (access_denied(reason)) throw client::RefusedError(reply.text);
    return !is_kind_of(reason, resp::Reason::kError);
  };
  context_.fences = understood({"FENCE", prefix});

  Random random(0);
  std::vector<const Workload*> chosen;
  std::vector<std::string_view> used;
  std::vector<std::string_view> unsupported;
  if (!context_.fences) unsupported.push_back("FENCE");
  for (const Workload& workload : all_workloads()) {
    if (!options.workloads.empty() && std::ranges::count(options.workloads, workload.name) == 0) continue;
    const bool supported = std::ranges::all_of(workload.writes, [&](std::string_view pattern) {
      return std::ranges::all_of(
          fill_in(pattern, fmt::format("{}trial:{}", prefix, workload.name), 0, random), understood);
    });
    (supported ? used : unsupported).push_back(workload.name);
    if (supported) chosen.push_back(&workload);
  }
  if (chosen.empty()) throw std::runtime_error("the cluster supports none of the workloads");
  timeline_.note("load: {}", fmt::join(used, ", "));
  if (!unsupported.empty())
    timeline_.note("left out, as the server lacks them: {}", fmt::join(unsupported, ", "));
  return chosen;
}

// A gateway may give up only on a shard that direct clients could not write to either, for about as long as
// it waits for one that is down. It passes OOM on at once.
void Load::check_gateway() {
  constexpr Duration kExcusingOutage = 1900ms;
  constexpr Duration kLookBack = 3s;
  std::size_t answered = 0;
  std::size_t excused = 0;
  Duration longest_wait{};
  for (const Lane& lane : lanes_) {
    answered += lane.through_gateway().answered;
    longest_wait = std::max(longest_wait, lane.through_gateway().longest_wait);
    for (const check::Operation& operation : lane.through_gateway().failed) {
      const Instant from = std::max(operation.sent - kLookBack, lane.first_write());
      const bool excuse = lane.longest_outage(from, operation.answered).length() >= kExcusingOutage ||
                          (found_no_room(operation) &&
                           lane.lacked_room(operation.sent - kLookBack, operation.answered + kLookBack));
      excused += excuse ? 1 : 0;
      if (!excuse)
        timeline_.add({"gateway",
                       "a request failed although its shard was serving",
                       {describe(operation, timeline_.origin())}});
    }
  }
  timeline_.note(
      "the gateway answered {} requests, the slowest in {:.3f} s, and gave up on {} while their shard was "
      "down",
      answered, check::seconds(longest_wait), excused);
}

check::History Load::finish(const SlotSet& lost) {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  if (context_.gateway) check_gateway();

  std::map<Slot, std::future<bool>> closed;
  for (Lane& lane : lanes_) {
    if (lost.contains(lane.slot())) continue;
    closed[lane.slot()] = std::async(std::launch::async, [this, &lane] {
      return LaneClient(Role::kSteady, lane, context_, lane.slot()).close_lane(kClosingPatience);
    });
  }
  SlotSet unread = lost;
  for (auto& [slot, succeeded] : closed) {
    if (succeeded.get()) continue;
    timeline_.add({"acknowledged writes", fmt::format("slot {} could not be read at the end", slot)});
    unread = unread | SlotSet(slot, slot);
  }

  check::History history{timeline_.origin()};
  for (Lane& lane : lanes_) lane.move_into(history);
  std::erase_if(history.ledger, [&](const check::Operation& entry) { return unread.contains(entry.slot); });
  return history;
}

}  // namespace quorate::drill

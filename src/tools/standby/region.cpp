#include "tools/standby/region.h"

#include <fmt/core.h>

#include <set>
#include <thread>

#include "client/fan_out.h"
#include "os/clock.h"

namespace quorate::standby {
namespace {

constexpr Duration kMapTimeout = 1s;
constexpr Duration kStepTimeout = 2s;
constexpr Duration kAskPrimariesAgainAfter = 20ms;
// How far a planned generation is above the tokens that are known.
constexpr std::uint64_t kPlannedMargin = 100'000'000;

}  // namespace

void Survey::add(const Report& report) {
  slots = slots | report.slots;
  side = report.side;
  micros = std::max(micros, report.micros);
  half_done = half_done | report.half_done;
  oversized = oversized | report.oversized;
  pairings.take(report.pairings, report.slots);
  cursors.take(report.cursors, report.slots);
  ends.set(report.slots, report.end);
  functions.set(report.slots, report.functions);
  drained = drained | report.drained;
  unchecked = unchecked | report.unchecked;
  token = std::max(token, report.token);
  lineage = std::max(lineage, report.lineage);
  keys += report.keys;
  if (report.pairings.where(std::mem_fn(&Pairing::is_standby), report.slots) == report.slots)
    copied_keys += report.keys;
  if (!report.trouble.empty() && (!report.lag_ms || (lag_ms && report.lag_ms > lag_ms)))
    trouble = report.trouble;
  lag_ms = lag_ms && report.lag_ms ? std::max(lag_ms, report.lag_ms) : std::nullopt;
  if (!report.own_nodes.empty()) own_nodes = report.own_nodes;
  if (!report.peer_nodes.empty()) peer_nodes = report.peer_nodes;
}

std::uint64_t highest_known(const Survey& survey) {
  return std::max(
      {survey.token, survey.highest(&Pairing::promised).value, survey.highest(&Pairing::peer_token)});
}

Generation planned_generation(const Survey& target, const Survey& other) {
  return generation_for(target.side, other.side,
                        std::max(highest_known(target), highest_known(other)) + kPlannedMargin);
}

SlotSet diverged(const Survey& standby, const Survey& source) {
  SlotSet slots = standby.pairings.where(
      [&](const Pairing& own) { return own.peer == source.side && !own.is_standby(); });
  for (const auto& row : source.pairings.of(unrecovered(source.cursors, standby.lineage))) {
    const auto has_handed_over = [&](const Pairing& own) { return row.value.handed > own.generation; };
    slots = slots - standby.pairings.where(has_handed_over, row.slots);
  }
  return slots;
}

Region::Region(const std::vector<Address>& seeds, client::Access access) : access_(std::move(access)) {
  std::mutex mutex;
  client::Error failure("no node of it is known");
  client::fan_out(seeds.size(), [&](std::size_t index) {
    try {
      client::SlotMap map = fetch_map(seeds[index]);
      const std::lock_guard lock(mutex);
      if (!map_.complete()) map_ = std::move(map), address_ = seeds[index];
    } catch (const client::Error& error) {
      // A node that has lost its folder is in no cluster, which says nothing about the tool's login.
      const auto* const refusal = dynamic_cast<const client::RefusedError*>(&error);
      const bool lasting = refusal != nullptr ? access_denied(refusal->reason) : error.lasting;
      const std::lock_guard lock(mutex);
      if (!failure.lasting) failure = client::Error(error.what(), lasting);
    }
  });
  if (address_.port == 0) throw client::Error(failure);
  std::set<Address> nodes;
  for (const client::SlotMap::Range& range : map_.ranges) {
    nodes.insert(range.primary);
    nodes.insert(range.replicas.begin(), range.replicas.end());
  }
  // A map leaves out a shard that is failing over, which may be the only one.
  if (nodes.empty()) nodes.insert(address_);
  nodes_.assign(nodes.begin(), nodes.end());
}

client::SlotMap Region::fetch_map(const Address& node) const {
  client::Client client(node, access_, kMapTimeout);
  return client::SlotMap::fetch_owners(client);
}

void Region::require_all_slots(std::string_view fate) const {
  if (omission_) {
    throw std::runtime_error(
        fmt::format("{}. The other slots {}. Run this again once those are back", omission_->what(), fate));
  }
}

Survey Region::ask(const client::Command& command, Duration patience, const SlotSet& spared) {
  Survey survey;
  SlotSet left = asked_ - spared;
  std::string trouble = "they have none, or are moving";
  std::mutex mutex;
  const auto ask_one = [&](const Address& address, std::optional<client::Client>& primary) {
    try {
      if (!primary) primary.emplace(address, access_, kStepTimeout);
      const resp::Reply reply = primary->call(command);
      const std::optional<Report> report = reply.is_error() ? std::nullopt : decoded<Report>(reply.text);
      if (!report) {
        const resp::Reason reason = resp::reason_of(reply.text);
        throw client::Error(fmt::format("{}: {:.300}", address.text(), reply.text),
                            !worth_retrying(reason) && !is_kind_of(reason, resp::Reason::kInDoubt));
      }
      const std::lock_guard lock(mutex);
      survey.add(*report);
      left = left - report->slots;
    } catch (const client::Error& error) {
      primary.reset();
      if (error.lasting) throw;
      const std::lock_guard lock(mutex);
      trouble = error.what();
    }
  };
  for (const Instant deadline = os::now() + patience;; std::this_thread::sleep_for(kAskPrimariesAgainAfter)) {
    std::vector<Address> owners;
    for (const client::SlotMap::Shard& shard : map_.shards()) {
      if (!(shard.slots & left).empty()) primaries_.try_emplace(owners.emplace_back(shard.primary));
    }
    client::fan_out(
        owners.size(), [&](std::size_t index) { ask_one(owners[index], primaries_.at(owners[index])); },
        owners.size());
    if (left.empty()) return survey;
    if (os::now() > deadline) {
      const SlotSet silent = SlotSet::all() - survey.slots;
      const std::string why = fmt::format("no primary answers for slots {:.80}: {}", silent.text(), trouble);
      if (!lenient_ || left == asked_) throw client::Error(why);
      omission_.emplace(why);
      asked_ = asked_ - left;
      return survey;
    }
    try {
      map_ = fetch_map(nodes_[maps_fetched_++ % nodes_.size()]);
    } catch (const client::Error& error) {
      trouble = error.what();
    }
  }
}

}  // namespace quorate::standby

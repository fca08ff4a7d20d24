#include "cluster/admin/drain_request.h"

#include <fmt/format.h>

#include "base/testing.h"
#include "cluster/admin/need.h"

namespace quorate::cluster {

DrainRequest::DrainRequest(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox,
                           Learner& learner, std::uint64_t nonce, Json request)
    : map_(map),
      timers_(timers),
      request_(std::move(request)),
      undo_(request_.value("undo", false)),
      until_(timers.now() + timing.roll_call_lasts),
      muster_(map, timing, timers, outbox, learner, nonce) {
  const Group nodes = targets();
  // A refusal says that nothing was done, which is false of a drain that has begun.
  if (!undo_ && !std::ranges::all_of(nodes, &NodeEntry::draining)) require_enough_left(nodes);
  std::vector<NodeId> asked = witnesses();
  for (const NodeEntry* node : nodes) {
    if (undo_ || (node->alive() && !node->draining)) outbox.send(node->id, Drain{node->run, undo_});
    asked.push_back(node->id);
  }
  asks_ = undo_ || std::ranges::all_of(nodes, [this](const NodeEntry* node) { return is_done_with(*node); });
  if (asks_) muster_.call(std::move(asked));
}

Group DrainRequest::targets() const {
  constexpr std::pair<const char*, Label> kLabels[] = {
      {"host", &NodeEntry::host}, {"rack", &NodeEntry::rack}, {"zone", &NodeEntry::zone}};
  const auto is_given = [this](const auto& kind) { return request_.contains(kind.first); };
  if (request_.count("node") + std::ranges::count_if(kLabels, is_given) != 1)
    throw Refused("give one of \"node\", \"host\", \"rack\" and \"zone\"");
  if (request_.contains("node")) return {&named_node(map_, request_["node"])};
  const auto [kind, label] = *std::ranges::find_if(kLabels, is_given);
  const std::string name = request_[kind];
  const std::string key = label_key(name);
  Group nodes;
  for (const NodeEntry& entry : map_.nodes()) {
    if (label_key(entry.*label) == key) nodes.push_back(&entry);
  }
  if (nodes.empty()) throw Refused(fmt::format("no node is on {} '{:.300}'", kind, name));
  return nodes;
}

void DrainRequest::require_enough_left(const Group& targets) const {
  const std::size_t others = std::ranges::count_if(map_.nodes(), [&](const NodeEntry& entry) {
    return entry.staying() && std::ranges::count(targets, &entry) == 0;
  });
  const std::size_t needed = std::ranges::distance(map_.active_records()) * map_.min_copies();
  if (others < needed) {
    throw Refused(
        fmt::format("that would leave {} nodes, and the shards need {} to take writes", others, needed));
  }
  if (others < 2 && map_.seats() >= 3)
    throw Refused("that would leave one node, and a majority of the voters takes two; join another first");
}

// By the map. A node that is FAIL cannot be told.
bool DrainRequest::is_done_with(const NodeEntry& node) const {
  if (node.alive() && node.draining == undo_) return false;
  return undo_ || !need_for(map_, node);
}

// A record is first known to the primary that proposed it, or to its heir, and the old primary is then silent
// or has heard of that. The voters show that the roll is the latest.
std::vector<NodeId> DrainRequest::witnesses() const {
  std::vector<NodeId> nodes;
  for (const Seat& seat : map_.roll().seats) nodes.push_back(seat.node);
  for (const Record& record : map_.active_records()) nodes.push_back(record.primary().node);
  return nodes;
}

bool DrainRequest::map_is_current() const {
  const std::size_t voters = std::ranges::count_if(
      map_.roll().seats, [this](const Seat& seat) { return muster_.vouched_for(seat.node); });
  return voters >= map_.roll().majority() &&
         std::ranges::all_of(map_.active_records(), [this](const Record& record) {
           return map_.gone(record.primary()) || muster_.vouched_for(record.primary().node);
         });
}

// It has vouched for its entry, or it is as silent as its FAIL says.
bool DrainRequest::has_word_of(const NodeEntry& node) const {
  return QUORATE_BROKEN("U3_own_word") || muster_.vouched_for(node.id) ||
         (!node.alive() && !muster_.answered(node.id));
}

Json DrainRequest::answer(bool isolated) const {
  std::vector<NodeId> all;
  std::vector<NodeId> remaining;
  std::vector<NodeId> failed;
  for (const NodeEntry* node : targets()) {
    all.push_back(node->id);
    if (!node->alive()) failed.push_back(node->id);
    if (isolated || !is_done_with(*node) || (asks_ && !has_word_of(*node))) remaining.push_back(node->id);
  }
  return {{"nodes", json_of(all)},
          {"remaining", json_of(remaining)},
          {"failed", json_of(failed)},
          {"done", asks_ && remaining.empty()},
          {"isolated", isolated}};
}

std::optional<Json> DrainRequest::turn(bool isolated) {
  if (!asks_) return answer(isolated);
  const bool all_vouched =
      std::ranges::all_of(targets(), [this](const NodeEntry* node) { return muster_.vouched_for(node->id); });
  // A node's own word ends its drain, even while the voters are away.
  const bool in_touch = (undo_ && all_vouched) || map_is_current() || QUORATE_BROKEN("U3_records");
  if ((in_touch && all_vouched) || timers_.reached_or_wake(until_)) return answer(!in_touch);
  muster_.turn();
  return std::nullopt;
}

}  // namespace quorate::cluster

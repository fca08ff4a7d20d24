#include "drill/inspector.h"

#include <fmt/format.h>

#include <algorithm>

namespace quorate::drill {
namespace {

using tools::Json;

constexpr Duration kTimeout = 2s;
constexpr std::size_t kMaxNotes = 12;  // From one round of collecting.

bool one_of(const Json& text, std::initializer_list<const char*> choices) {
  return std::ranges::any_of(choices, [&](const char* choice) { return text == choice; });
}

}  // namespace

bool View::survives(const Nodes& nodes) const {
  const auto left = [&](const auto& group) -> std::size_t {
    return std::ranges::count_if(group, [&](std::size_t node) { return !nodes.contains(node); });
  };
  return left(seats) >= majority &&
         std::ranges::all_of(shards, [&](const Shard& shard) { return left(shard.in_sync) >= min_copies; });
}

Inspector::Inspector(std::vector<Address> nodes, client::Access access, Timeline& timeline,
                     std::filesystem::path dir)
    : nodes_(std::move(nodes)),
      access_(std::move(access)),
      timeline_(timeline),
      dir_(std::move(dir)),
      event_log_(dir_ / "events.jsonl") {}

std::optional<Json> Inspector::ask(std::size_t node, const std::string& verb, const Json& arguments) {
  const bool reused = clients_.contains(node);
  try {
    return tools::administer(clients_.try_emplace(node, nodes_[node], access_, kTimeout).first->second, verb,
                             arguments);
  } catch (const client::ConnectionError&) {
    clients_.erase(node);
    return reused ? ask(node, verb, arguments) : std::nullopt;  // The node may have restarted since.
  } catch (const client::RefusedError& error) {
    if (!one_of(verb, {"STATUS", "NODE", "EVENTS"}))
      timeline_.note("{} is refused by {}", verb, error.what());
    return std::nullopt;
  }
}

Json Inspector::status(std::size_t node, const std::string& part) {
  return ask(node, "STATUS").value_or(Json())[part];
}

std::optional<View> Inspector::view(std::size_t node) {
  const std::optional<Json> status = ask(node, "STATUS");
  if (!status || status->at("state") == "unformed") return std::nullopt;
  std::map<std::string, std::size_t> by_address;
  for (const Address& address : nodes_) by_address.emplace(address.text(), by_address.size());
  std::map<std::string, std::size_t> by_id;
  for (const Json& entry : status->at("nodes")) by_id[entry.at("id")] = by_address[entry.at("address")];

  View view{.majority = status->at("roll").at("majority"), .min_copies = status->at("min_copies")};
  for (const Json& id : status->at("roll").at("seats")) {
    if (by_id.contains(id)) view.seats.insert(by_id[id]);
  }
  for (const Json& entry : status->at("shards")) {
    View::Shard shard{entry.at("shard")};
    for (const Json& range : entry.at("slots")) shard.slots = shard.slots | SlotSet(range.at(0), range.at(1));
    for (const Json& id : entry.at("in_sync")) {
      if (by_id.contains(id)) shard.in_sync.push_back(by_id[id]);
    }
    if (const Json id = entry.value("logger", Json()); id.is_string() && by_id.contains(id))
      shard.logger = by_id[id];
    if (!shard.in_sync.empty()) view.shards.push_back(std::move(shard));
  }
  return view;
}

std::optional<std::string> Inspector::weakness(const Nodes& nodes) {
  std::optional<Json> agreed;
  for (const std::size_t node : nodes) {
    const auto says = [&](const std::string& what) { return fmt::format("{} {}", nodes_[node].port, what); };
    const std::optional<Json> self = ask(node, "NODE");
    const std::optional<Json> status = ask(node, "STATUS");
    if (!self || !status) return says("does not answer");
    for (const Json& problem : status->at("problems")) {
      if (problem.at("kind") != "placement") return says("says: " + problem.at("text").get<std::string>());
    }
    if (status->at("state") != "ok") return says("says that the cluster is " + status->at("state").dump());
    if (self->at("ready") != true) return says("is not ready");
    if (!status->at("reshard").is_null()) return says("says that slots are still moving");
    if (status->at("roll").at("live") != status->at("roll").at("seats").size())
      return says("sees a dead seat");

    Json knowledge = {status->at("roll").at("number")};
    for (const Json& shard : status->at("shards")) knowledge.push_back(shard.at("epoch"));
    if (agreed && knowledge != agreed) return says("knows other epochs or another roll than the rest");
    agreed = knowledge;
  }
  return std::nullopt;
}

std::optional<std::string> Inspector::difference(const View::Shard& shard) try {
  std::set<std::string> digests;
  std::vector<std::string> answers;
  for (const std::size_t node : shard.in_sync) {
    const std::string digest =
        client::Client(nodes_[node], access_, 10s).demand({"QUORATE", "DIGEST"}).describe();
    digests.insert(digest);
    answers.push_back(fmt::format("{} has {}", nodes_[node].port, digest));
  }
  if (digests.size() == 1) return std::nullopt;
  return fmt::format("the copies of shard {} differ: {}", shard.number, fmt::join(answers, ", "));
} catch (const std::runtime_error& error) {
  return error.what();
}

void Inspector::collect_events(const Nodes& nodes) {
  std::multimap<std::int64_t, std::string> notes;
  for (const std::size_t node : nodes) {
    for (Json& event : ask(node, "EVENTS").value_or(Json::array())) {
      if (!seen_.emplace(node, std::hash<Json>()(event)).second) continue;
      event["witness"] = nodes_[node].text();
      event_log_ << event.dump() << std::endl;
      ++counts_[event.at("kind")];
      judge(event, node);
      if (!one_of(event.at("kind"), {"fail", "take-over", "renewal", "recover"})) continue;
      notes.emplace(event.at("time_us"), fmt::format("  {}: {}", nodes_[node].port, event.value("text", "")));
    }
  }
  std::size_t shown = 0;
  for (const auto& [micros, text] : notes) {
    const Instant time = timeline_.from_unix_micros(micros);
    if (shown++ == kMaxNotes)
      return timeline_.note_at(time, fmt::format("  and {} more", notes.size() - kMaxNotes));
    timeline_.note_at(time, text);
  }
}

void Inspector::judge(const Json& event, std::size_t witness) {
  if (!one_of(event.at("kind"), {"fail", "take-over", "evict", "admit", "move", "settle", "renewal"})) return;
  // The announcement of a resharding is no ballot, and names neither a shard nor an epoch.
  if (event.at("kind") == "move" && event.at("shard").is_null() && event.at("epoch") == 0) return;
  ++decisions_;
  const auto voters = event.value("voters", std::set<std::string>());
  const std::size_t seats = event.value("seats", 0);
  if (2 * voters.size() > seats && voters.size() <= seats) return;
  timeline_.add(
      {"majorities",
       fmt::format("{} decided with {} voters out of {} seats", nodes_[witness].port, voters.size(), seats),
       {event.dump()}});
}

void Inspector::save_statuses(const Nodes& nodes) {
  for (const std::size_t node : nodes) {
    std::ofstream(dir_ / fmt::format("status-{}.json", nodes_[node].port))
        << ask(node, "STATUS").value_or(nullptr).dump(1) << '\n';
  }
}

}  // namespace quorate::drill

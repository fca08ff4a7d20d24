#include "tools/admin/events.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "client/fan_out.h"
#include "tools/admin/table.h"

namespace quorate::tools {
namespace {

constexpr std::string_view kEchoes[] = {"node-failed", "node-back", "new-primary", "join"};
constexpr std::size_t kNodesAskedForEchoes = 8;
constexpr std::int64_t kSameFailWithinUs = 10'000'000;

Json fetch(const Address& address, const client::Access& access, std::int64_t since_us, bool echoes) try {
  client::Client client(address, access, 2s);  // A node that is cut off takes a second over the login.
  return administer(client, "EVENTS", {{"since_us", since_us}, {"echoes", echoes}});
} catch (const std::runtime_error&) {
  return nullptr;
}

}  // namespace

EventReader::EventReader(Session& session, std::int64_t since_us, bool all)
    : session_(session), since_us_(since_us), all_(all) {}

Json EventReader::read() {
  const Json status = session_.ask("STATUS");
  std::vector<Address> nodes;
  silent_ = 0;
  for (const Json& node : status.value("nodes", Json::array())) {
    if (node.at("failed")) {
      ++silent_;
    } else {
      nodes.push_back(client::parse_address(node.at("address")));
    }
  }

  for (const Address& node : nodes) read_to_.try_emplace(node, since_us_);
  std::vector<Json> answers(nodes.size());
  client::fan_out(nodes.size(), [&](std::size_t index) {
    answers[index] = fetch(nodes[index], session_.access(), read_to_.at(nodes[index]),
                           all_ || index % (nodes.size() / kNodesAskedForEchoes + 1) == 0);
  });

  Json::array_t events;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    silent_ += answers[index].is_null() ? 1 : 0;
    for (Json& event : answers[index]) {
      read_to_[nodes[index]] = event.at("time_us");
      event["from"] = nodes[index].text();
      events.push_back(std::move(event));
    }
  }
  std::ranges::stable_sort(events, {},
                           [](const Json& event) { return event.at("time_us").get<std::int64_t>(); });
  if (all_) return events;
  const auto is_echo = [](const Json& event) {
    return std::ranges::count(kEchoes, shown(event.at("kind"))) > 0;
  };
  for (const Json& event : events) {
    if (!is_echo(event)) note_decision(event);
  }
  Json::array_t told;
  for (Json& event : events) {
    if (!is_echo(event) || note_decision(event)) told.push_back(std::move(event));
  }
  return told;
}

bool EventReader::note_decision(const Json& event) {
  const std::string kind = shown(event.at("kind"));
  if (kind == "take-over" || kind == "new-primary")
    return take_overs_.insert(event.at("epoch").get<std::uint64_t>()).second;
  if (kind != "fail" && kind != "node-failed") return false;
  const std::int64_t time = event.at("time_us");
  std::set<std::int64_t>& times = fails_[shown(event.at("node"))];
  const bool known =
      times.lower_bound(time - kSameFailWithinUs) != times.upper_bound(time + kSameFailWithinUs);
  times.insert(time);
  return !known;
}

std::string event_line(const Json& event) {
  const std::int64_t micros = event.at("time_us");
  return fmt::format("{:%F %T}.{:03}  {:<21}  {:<9}  {}",
                     fmt::gmtime(static_cast<std::time_t>(micros / 1000000)), micros / 1000 % 1000,
                     shown(event.at("from")), shown(event.at("kind")), shown(event.at("text")));
}

}  // namespace quorate::tools

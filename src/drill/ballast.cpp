#include "drill/ballast.h"

#include <fmt/core.h>

#include <algorithm>

#include <map>

namespace quorate::drill {
namespace {

constexpr std::size_t kPipelineDepth = 1000;

std::string key_name(unsigned number) { return fmt::format("ballast:{}", number); }
std::string value_of(const std::string& key) { return fmt::format("{:.<100}", key); }

}  // namespace

std::vector<std::pair<const client::Command*, resp::Reply>> pipeline(
    const client::SlotMap& map, const client::Access& access, const std::vector<client::Command>& commands) {
  if (!map.complete()) throw client::RefusedError("some slots have no primary");
  std::map<Address, std::vector<const client::Command*>> by_node;
  for (const client::Command& command : commands) {
    const auto range = std::ranges::lower_bound(map.ranges, key_slot(command.at(1)), {},
                                                [](const auto& each) { return each.slots.last; });
    by_node[range->primary].push_back(&command);
  }
  std::vector<std::pair<const client::Command*, resp::Reply>> replies;
  for (const auto& [node, queue] : by_node) {
    client::Client client(node, access, 30s);
    for (std::size_t sent = 0, received = 0; received < queue.size();) {
      while (sent < std::min(queue.size(), received + kPipelineDepth)) client.queue(*queue[sent++]);
      while (received < sent) {
        const resp::Reply& reply = replies.emplace_back(queue[received++], client.receive()).second;
        if (reply.is_error()) throw client::RefusedError(node.text() + ": " + reply.text);
      }
    }
  }
  return replies;
}

void write_ballast(const client::SlotMap& map, const client::Access& access, unsigned keys) {
  std::vector<client::Command> commands;
  for (unsigned i = 0; i < keys; ++i) commands.push_back({"SET", key_name(i), value_of(key_name(i))});
  pipeline(map, access, commands);
}

std::optional<std::string> check_ballast(const client::SlotMap& map, const client::Access& access,
                                         unsigned keys, const SlotSet& lost) {
  std::vector<client::Command> commands;
  for (unsigned i = 0; i < keys; ++i) {
    if (!lost.contains(key_slot(key_name(i)))) commands.push_back({"GET", key_name(i)});
  }
  auto wrong = pipeline(map, access, commands);
  std::erase_if(wrong, [](const auto& read) { return read.second.text == value_of(read.first->at(1)); });
  if (wrong.empty()) return std::nullopt;
  const std::string& key = wrong[0].first->at(1);
  return fmt::format("{} keys written before the faults are wrong; {} in slot {} is {}", wrong.size(), key,
                     key_slot(key), wrong[0].second.describe());
}

}  // namespace quorate::drill

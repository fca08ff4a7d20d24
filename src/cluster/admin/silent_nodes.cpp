#include "cluster/admin/silent_nodes.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/testing.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kSilentNodesListed = 6;

bool stands_for(const std::string& name, const NodeEntry& node) {
  return name == node.address.text() || name == node.id.hex() || label_key(name) == label_key(node.host);
}

// The same label, spelled so that it needs no quotes in a shell and holds no comma.
std::string plain_label(std::string label) {
  const auto special = [](char c) { return absl::ascii_isascii(c) && !absl::ascii_isalnum(c) && c != '.'; };
  std::ranges::replace_if(label, special, '-');
  return label.erase(0, label.find_first_not_of('-'));
}

}  // namespace

// A new node at its address shows nothing, since a scheduler gives a cut-off node's names to its replacement.
bool SilentNodes::has_ended(const Member& member) const {
  const NodeEntry* node = map_.node(member.node);
  if (!node || node->forgotten()) return true;
  // The entry of a node that a recovery left out names no copy, which is not that node's own word.
  return node->copy && node->supersedes(member);
}

bool SilentNodes::is_named(const NodeEntry& node) const {
  return QUORATE_BROKEN("D1_gone") ||
         std::ranges::any_of(gone_, [&](const std::string& name) { return stands_for(name, node); });
}

SilentNodes::Nodes SilentNodes::side_of_cluster() const {
  Nodes side;
  for (const NodeEntry& node : map_.nodes()) {
    if (!present_.contains(node.id)) side.push_back(&node);
  }
  return side;
}

SilentNodes::Nodes SilentNodes::side_of_shard(const Record& record) const {
  Nodes side;
  for (const Member& member : record.in_sync) {
    if (has_ended(member)) return {};
    if (!present_.contains(member.node)) side.push_back(map_.node(member.node));
  }
  return side;
}

std::vector<CopyId> SilentNodes::ended_copies(const Record& record) const {
  std::vector<CopyId> copies;
  for (const Member& member : record.in_sync) {
    if (has_ended(member) || (!present_.contains(member.node) && is_named(*map_.node(member.node))))
      copies.push_back(member.copy);
  }
  return copies;
}

std::vector<std::string> SilentNodes::names_of(const Nodes& side) const {
  std::set<std::string_view> answering;
  for (const NodeEntry& node : map_.nodes()) {
    if (present_.contains(node.id)) answering.insert(node.host);
  }
  std::set<std::string> names;
  for (const NodeEntry* node : side) {
    const std::string host = plain_label(node->host);
    names.insert(host.empty() || answering.contains(node->host) ? node->address.text() : host);
  }
  return {names.begin(), names.end()};
}

std::string SilentNodes::refusal(const Nodes& side) const {
  std::set<std::string> unnamed;
  for (const NodeEntry* node : side) {
    if (!is_named(*node)) unnamed.insert(fmt::format("{} on {}", node->name(), node->host));
  }
  if (unnamed.empty()) return {};
  std::string text =
      fmt::format("no answer came from {}", fmt::join(unnamed | std::views::take(kSilentNodesListed), ", "));
  if (unnamed.size() > kSilentNodesListed)
    text += fmt::format(" and {} more", unnamed.size() - kSilentNodesListed);
  text += ". Nodes that are only cut off or stopped would take writes for the same slots, as a second side. ";
  for (const std::string& name : gone_) {
    if (std::ranges::none_of(map_.nodes(), [&](const NodeEntry& node) { return stands_for(name, node); }))
      text += fmt::format("No node has the host, address or id '{:.300}'. ", name);
  }
  return text + fmt::format(
                    "Bring the silent nodes back if you can. Otherwise make sure that each one's host is "
                    "destroyed, or stop the node and wipe its folder or move that aside. Then run quorate "
                    "recover again with --gone {}",
                    fmt::join(names_of(side), ","));
}

}  // namespace quorate::cluster

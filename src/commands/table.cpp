#include "commands/table.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/check.h"
#include "commands/parts.h"

namespace quorate::commands {
namespace {

void help(Call& call) {
  const Table& table = call.executor.parts().table;
  const Command& container = *table.find(call[0]);
  call.reply.array(1 + 2 * container.subcommand_count);
  call.reply.simple(fmt::format("{} <subcommand> [<arg> ...]. Subcommands are:",
                                absl::AsciiStrToUpper(std::string(container.name))));
  for (const Command& subcommand : table.subcommands(container)) {
    call.reply.simple(synopsis(subcommand).substr(container.name.size() + 1));
    call.reply.simple(fmt::format("    {}", subcommand.summary));
  }
}

}  // namespace

Table::Table(const std::vector<Family>& families) {
  std::map<std::string_view, Command> top_level;
  std::map<std::string_view, std::map<std::string_view, Command>> nested;
  for (const Family family : families) {
    for (const Command& command : family) {
      auto& siblings = container_name(command) == command.name ? top_level : nested[container_name(command)];
      QUORATE_CHECK(siblings.emplace(command.name, command).second);
    }
  }
  for (auto& [name, subcommands] : nested) {
    const Group group = subcommands.begin()->second.group;
    Flags shared = 0;
    for (const auto& [full_name, subcommand] : subcommands) shared |= subcommand.flags & kOperates;
    top_level.emplace(name,
                      Command{name, -2, shared, group, kNoKeys, nullptr, "subcommand", "Holds subcommands."});
    const std::string_view help_name = made_names_.emplace_back(fmt::format("{}|help", name));
    subcommands.emplace(help_name,
                        Command{help_name, 2, shared, group, kNoKeys, help, "", "Lists the subcommands."});
  }

  top_level_count_ = top_level.size();
  QUORATE_CHECK(top_level_count_ < kBuckets / 2);
  for (const auto& [name, command] : top_level) commands_.push_back(command);
  for (std::size_t i = 0; i < top_level_count_; ++i) {
    const auto& subcommands = nested[commands_[i].name];
    commands_[i].first_subcommand = static_cast<std::uint16_t>(commands_.size());
    commands_[i].subcommand_count = static_cast<std::uint16_t>(subcommands.size());
    for (const auto& [name, command] : subcommands) commands_.push_back(command);
  }
  for (Command& command : commands_) command.id = static_cast<std::uint16_t>(&command - commands_.data());
  for (const Command& command : this->top_level()) {
    QUORATE_CHECK(command.name.size() <= kLongestName);
    std::size_t bucket = hash(command.name);
    while (buckets_[bucket % kBuckets] != nullptr) ++bucket;
    buckets_[bucket % kBuckets] = &command;
  }
}

const Command* Table::find_subcommand(const Command& container, std::string_view name) const {
  for (const Command& subcommand : subcommands(container)) {
    if (is_word(name, subcommand.name.substr(container.name.size() + 1))) return &subcommand;
  }
  return nullptr;
}

const Command* Table::find_full_name(std::string_view name) const {
  const std::size_t bar = name.find('|');
  const Command* command = find(name.substr(0, bar));
  if (command == nullptr || bar == std::string_view::npos) return command;
  return find_subcommand(*command, name.substr(bar + 1));
}

std::string_view container_name(const Command& command) {
  return command.name.substr(0, command.name.find('|'));
}

std::string synopsis(const Command& command) {
  std::string text = absl::AsciiStrToUpper(std::string(command.name));
  std::ranges::replace(text, '|', ' ');
  return command.usage.empty() ? text : fmt::format("{} {}", text, command.usage);
}

std::string_view group_name(Group group) {
  constexpr std::string_view kNames[] = {
      "generic", "string", "bitmap", "hyperloglog",  "hash",      "list",       "set",    "sorted-set",
      "geo",     "stream", "pubsub", "transactions", "scripting", "connection", "server", "cluster"};
  return kNames[static_cast<std::size_t>(group)];
}

std::string arity_error(const Command& command) {
  return fmt::format("ERR wrong number of arguments for '{}' command", command.name);
}

std::string unknown_subcommand_error(Args args) {
  return fmt::format("ERR unknown subcommand '{}'. Try {} HELP.", args[1].substr(0, 128),
                     absl::AsciiStrToUpper(std::string(args[0])));
}

}  // namespace quorate::commands

// All the commands of a server, found by name in any case.
#pragma once

#include <array>
#include <deque>
#include <string>
#include <vector>

#include "commands/arguments.h"
#include "commands/command.h"

namespace quorate::commands {

class Table {
 public:
  explicit Table(const std::vector<Family>& families);
  Table(const Table&) = delete;

  // Top-level commands by name, and then the subcommands of each in turn.
  std::span<const Command> all() const { return commands_; }
  std::span<const Command> top_level() const { return all().first(top_level_count_); }
  std::span<const Command> subcommands(const Command& container) const {
    return all().subspan(container.first_subcommand, container.subcommand_count);
  }

  const Command* find(std::string_view name) const {
    if (name.size() > kLongestName) return nullptr;
    for (std::size_t bucket = hash(name);; ++bucket) {
      const Command* command = buckets_[bucket % kBuckets];
      if (command == nullptr || is_word(name, command->name)) return command;
    }
  }
  // The subcommand that `args` names, or else its top-level command. A bare container has no handler.
  const Command* find(Args args) const {
    const Command* command = find(args[0]);
    if (command == nullptr || command->subcommand_count == 0 || args.size() < 2) return command;
    const Command* subcommand = find_subcommand(*command, args[1]);
    return subcommand != nullptr ? subcommand : command;
  }
  const Command* find_full_name(std::string_view name) const;  // "get" or "config|get"

  // Calls visit(key) for each key of a request whose arity is right.
  template <typename Visit>
  void for_each_key(const Command& command, Args args, Visit&& visit) const {
    const Keys& keys = command.keys;
    const int size = static_cast<int>(args.size());
    if (keys.first != 0) {
      const int last = keys.last < 0 ? size + keys.last : std::min(keys.last, size - 1);
      for (int index = keys.first; index <= last; index += keys.step) visit(args[index]);
    }
    if (keys.count_at != 0) {
      const std::int64_t count = keys.count_at < size ? parse_integer(args[keys.count_at]).value_or(0) : 0;
      if (count < size - keys.count_at) {
        for (int nth = 1; nth <= count; ++nth) visit(args[keys.count_at + nth]);
      }
    }
    if (keys.find != nullptr) {
      found_.clear();
      keys.find(args, found_);
      for (const int index : found_) visit(args[index]);
    }
    if (keys.inner_at != 0) {
      const Args rest = args.subspan(keys.inner_at);
      const Command* inner = find(rest);
      if (inner != nullptr && inner->accepts(rest.size()) && inner->keys.inner_at == 0) {
        for_each_key(*inner, rest, visit);
      }
    }
  }

 private:
  static constexpr std::size_t kBuckets = 2048;
  static constexpr std::size_t kLongestName = 32;

  static std::size_t hash(std::string_view name) {
    std::size_t sum = 0;
    for (const char c : name) sum = sum * 33 + (c | 0x20);
    return sum;
  }
  const Command* find_subcommand(const Command& container, std::string_view name) const;

  std::vector<Command> commands_;
  std::size_t top_level_count_ = 0;
  std::array<const Command*, kBuckets> buckets_{};
  std::deque<std::string> made_names_;
  mutable std::vector<int> found_;
};

// The "xgroup" of "xgroup|create". A top-level command is its own container.
std::string_view container_name(const Command& command);
// "XGROUP CREATE key group id"
std::string synopsis(const Command& command);
std::string_view group_name(Group group);

std::string arity_error(const Command& command);
std::string unknown_subcommand_error(Args args);

}  // namespace quorate::commands

// COMMAND: the table, as clients read it to route requests and as consoles read it to give help.
#include <fmt/core.h>

#include "commands/families.h"
#include "commands/parts.h"
#include "commands/tips.h"

namespace quorate::commands {
namespace {

using resp::Writer;

constexpr std::pair<Flags, std::string_view> kFlagNames[] = {{kWrite, "write"},
                                                             {kRead, "readonly"},
                                                             {kGrows, "denyoom"},
                                                             {kAdmin, "admin"},
                                                             {kNoScript | kAdmin, "noscript"},
                                                             {kBlocking, "blocking"},
                                                             {kFast, "fast"},
                                                             {kNoAuth, "no_auth"},
                                                             {kNoMulti, "no_multi"}};

const Table& table_of(const Call& call) { return call.executor.parts().table; }

void write_words(Writer& reply, const std::vector<std::string>& words) {
  reply.set(words.size());
  for (const std::string& word : words) reply.simple(word);
}

std::vector<std::string> flags_of(const Command& command) {
  std::vector<std::string> names;
  for (const auto& [flags, name] : kFlagNames) {
    if (command.has(flags)) names.emplace_back(name);
  }
  if (command.group == Group::kPubSub) names.emplace_back("pubsub");
  if (command.keys.movable()) names.emplace_back("movablekeys");
  return names;
}

std::vector<std::string> key_flags_of(const Command& command) {
  if (command.has(kChannels)) return {"not_key"};
  if (command.has(kWrite)) return {"RW", "access", "update"};
  return {"RO", "access"};
}

using Numbers = std::initializer_list<std::pair<std::string_view, int>>;

void write_search(Writer& reply, std::string_view step, std::string_view type, Numbers numbers) {
  reply.bulk(step);
  reply.map(2);
  reply.bulk("type");
  reply.bulk(type);
  reply.bulk("spec");
  reply.map(numbers.size());
  for (const auto& [name, number] : numbers) {
    reply.bulk(name);
    reply.integer(number);
  }
}

void write_key_specs(Writer& reply, const Command& command) {
  const Keys& keys = command.keys;
  const std::size_t mark = reply.mark();
  std::size_t count = 0;
  const auto write_spec = [&](int index, std::string_view type, Numbers numbers) {
    ++count;
    reply.map(3);
    reply.bulk("flags");
    write_words(reply, key_flags_of(command));
    index == 0 ? write_search(reply, "begin_search", "unknown", {})
               : write_search(reply, "begin_search", "index", {{"index", index}});
    write_search(reply, "find_keys", type, numbers);
  };
  if (keys.first != 0) {
    const int last = keys.last < 0 ? keys.last : keys.last - keys.first;
    write_spec(keys.first, "range", {{"lastkey", last}, {"keystep", keys.step}, {"limit", 0}});
  }
  if (keys.count_at != 0) {
    write_spec(keys.count_at, "keynum", {{"keynumidx", 0}, {"firstkey", 1}, {"keystep", 1}});
  }
  if (keys.find != nullptr) write_spec(0, "unknown", {});
  reply.set_at(mark, count);
}

void write_info(Call& call, const Command& command) {
  Writer& reply = call.reply;
  reply.array(10);
  reply.bulk(command.name);
  reply.integer(command.arity);
  write_words(reply, flags_of(command));
  reply.integer(command.keys.first);
  reply.integer(command.keys.last);
  reply.integer(command.keys.first == 0 ? 0 : command.keys.step);
  std::vector<std::string> names;
  for (const Category& category : categories()) {
    if (category.contains(command)) names.push_back(fmt::format("@{}", category.name));
  }
  write_words(reply, names);
  const std::vector<std::string_view> tips = tips_of(command);
  reply.set(tips.size());
  for (const std::string_view tip : tips) reply.bulk(tip);
  write_key_specs(reply, command);
  reply.array(command.subcommand_count);
  for (const Command& subcommand : table_of(call).subcommands(command)) write_info(call, subcommand);
}

void write_docs(Call& call, const Command& command) {
  Writer& reply = call.reply;
  reply.bulk(command.name);
  reply.map(2 + (command.subcommand_count != 0 || !command.usage.empty() ? 1 : 0));
  reply.bulk("summary");
  reply.bulk(command.summary);
  reply.bulk("group");
  reply.bulk(group_name(command.group));
  if (command.subcommand_count != 0) {
    reply.bulk("subcommands");
    reply.map(command.subcommand_count);
    for (const Command& subcommand : table_of(call).subcommands(command)) write_docs(call, subcommand);
  } else if (!command.usage.empty()) {
    // The whole usage line stands as one argument, which is enough for a console's help.
    reply.bulk("arguments");
    reply.array(1);
    reply.map(2);
    for (const std::string_view text :
         std::initializer_list<std::string_view>{"name", command.usage, "type", "string"}) {
      reply.bulk(text);
    }
  }
}

// The commands that the request names, with null for an unknown one, or all of them if it names none.
std::vector<const Command*> named_commands(const Call& call) {
  std::vector<const Command*> commands;
  for (std::size_t i = 2; i < call.size(); ++i) commands.push_back(table_of(call).find_full_name(call[i]));
  if (commands.empty()) {
    for (const Command& command : table_of(call).top_level()) commands.push_back(&command);
  }
  return commands;
}

void info(Call& call) {
  const auto commands = named_commands(call);
  call.reply.array(commands.size());
  for (const Command* command : commands) command != nullptr ? write_info(call, *command) : call.reply.null();
}

// Many clients ask for it on every new connection.
void whole_table(Call& call) {
  if (call.size() > 1) return call.fail(unknown_subcommand_error(call.args));
  std::string& kept = call.executor.parts().described_table[call.reply.resp3() ? 1 : 0];
  if (!kept.empty()) return call.reply.raw(kept);
  const std::size_t mark = call.reply.mark();
  info(call);
  kept = call.reply.since(mark);
}

void docs(Call& call) {
  auto commands = named_commands(call);
  std::erase(commands, nullptr);
  call.reply.map(commands.size());
  for (const Command* command : commands) write_docs(call, *command);
}

void count(Call& call) { call.reply.integer(static_cast<std::int64_t>(table_of(call).top_level().size())); }

void list(Call& call) {
  const bool filtered = call.size() == 5 && call.is(2, "filterby") &&
                        (call.is(3, "module") || call.is(3, "aclcat") || call.is(3, "pattern"));
  if (call.size() != 2 && !filtered) return call.fail(kSyntaxError);
  const Category* category = filtered && call.is(3, "aclcat") ? find_category(call[4]) : nullptr;
  std::vector<std::string_view> names;
  for (const Command& command : table_of(call).all()) {
    if (!filtered || (category != nullptr && category->contains(command)) ||
        (call.is(3, "pattern") && glob_match(call[4], command.name, true))) {
      names.push_back(command.name);
    }
  }
  call.reply.bulks(names);
}

template <bool kWithFlags>
void getkeys(Call& call) {
  const Args args = call.args.subspan(2);
  const Command* command = table_of(call).find(args);
  if (command == nullptr) return call.fail("ERR Invalid command specified");
  if (command->has(kChannels) || (command->keys.first == 0 && !command->keys.movable())) {
    return call.fail("ERR The command has no key arguments");
  }
  if (!command->accepts(args.size()))
    return call.fail("ERR Invalid number of arguments specified for command");
  std::vector<std::string_view> keys;
  table_of(call).for_each_key(*command, args, [&](std::string_view key) { keys.push_back(key); });
  if (keys.empty() && command->group != Group::kScripting) {
    return call.fail("ERR Invalid arguments specified for command");
  }
  call.reply.array(keys.size());
  for (const std::string_view key : keys) {
    if (kWithFlags) call.reply.array(2);
    call.reply.bulk(key);
    if (kWithFlags) write_words(call.reply, key_flags_of(*command));
  }
}

constexpr Group kIntrospectionGroup = Group::kConnection;
constexpr Command kIntrospectionCommands[] = {
    {"command", -1, 0, kIntrospectionGroup, kNoKeys, whole_table, "",
     "Describes every command's arity, flags and keys."},
    {"command|info", -2, 0, kIntrospectionGroup, kNoKeys, info, "[name ...]",
     "Describes commands' arity, flags and keys."},
    {"command|docs", -2, 0, kIntrospectionGroup, kNoKeys, docs, "[name ...]",
     "Returns commands' summaries and usage."},
    {"command|count", 2, 0, kIntrospectionGroup, kNoKeys, count, "", "Counts the commands."},
    {"command|list", -2, 0, kIntrospectionGroup, kNoKeys, list,
     "[FILTERBY ACLCAT category | FILTERBY PATTERN pattern]", "Lists the commands' names."},
    {"command|getkeys", -3, kSecret, kIntrospectionGroup, kNoKeys, getkeys<false>, "command [argument ...]",
     "Picks out the keys of a request."},
    {"command|getkeysandflags", -3, kSecret, kIntrospectionGroup, kNoKeys, getkeys<true>,
     "command [argument ...]", "Picks out the keys of a request, and says whether it may write."},
};

}  // namespace

Family introspection_commands() { return kIntrospectionCommands; }

}  // namespace quorate::commands

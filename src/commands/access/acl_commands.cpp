// ACL: looking at and changing this node's users.
#include <fmt/core.h>

#include "commands/families.h"
#include "commands/parts.h"

namespace quorate::commands {
namespace {

Users& users_of(const Call& call) { return call.executor.parts().users; }

void whoami(Call& call) { call.reply.bulk(call.session.user_name()); }

void users(Call& call) {
  call.reply.array(users_of(call).all().size());
  for (const auto& [name, user] : users_of(call).all()) call.reply.bulk(name);
}

void list(Call& call) {
  call.reply.array(users_of(call).all().size());
  for (const auto& [name, user] : users_of(call).all()) call.reply.bulk(user->describe());
}

void getuser(Call& call) {
  const auto user = users_of(call).find(call[2]);
  if (!user) return call.reply.null();
  resp::Writer& reply = call.reply;
  reply.map(6);
  reply.bulk("flags");
  reply.set(user->any_password ? 2 : 1);
  reply.bulk(user->enabled ? "on" : "off");
  if (user->any_password) reply.bulk("nopass");
  reply.bulk("passwords");
  reply.bulks(user->password_hashes);
  reply.bulk("commands");
  reply.bulk(user->command_rules);
  reply.bulk("keys");
  reply.bulk(user->describe_keys());
  reply.bulk("channels");
  reply.bulk(user->describe_channels());
  reply.bulk("selectors");
  reply.array(0);
}

// Subscriptions were checked when they were made, so those of a user whose rights shrank must end.
void disconnect_forbidden_subscribers(Call& call, const User& user) {
  constexpr std::string_view kVerbs[] = {"subscribe", "psubscribe", "ssubscribe"};
  Executor::Parts& parts = call.executor.parts();
  for (const ChannelKind kind : {kPlainChannel, kChannelPattern, kShardChannel}) {
    for (const auto& [name, subscribers] : parts.channels.all(kind)) {
      const std::string_view args[] = {kVerbs[kind], name};
      if (!parts.users.denial(user, *parts.table.find(args), args)) continue;
      for (Session* session : subscribers) {
        if (session->user.get() == &user) parts.host.disconnect(*session);
      }
    }
  }
}

void setuser(Call& call) {
  if (const auto error = users_of(call).apply(call[2], call.args.subspan(3)))
    return call.fail("ERR " + *error);
  disconnect_forbidden_subscribers(call, *users_of(call).find(call[2]));
  call.reply.ok();
}

void deluser(Call& call) {
  const Args names = call.args.subspan(2);
  if (std::ranges::count(names, kDefaultUser) != 0)
    return call.fail("ERR The 'default' user cannot be removed");
  Executor::Parts& parts = call.executor.parts();
  std::int64_t removed = 0;
  for (const std::string_view name : names) {
    if (!parts.users.erase(name)) continue;
    ++removed;
    for (Session* session : parts.sessions) {
      if (session->user_name() != name) continue;
      if (session == &call.session) {
        session->closing = true;
      } else {
        parts.host.disconnect(*session);
      }
    }
  }
  call.reply.integer(removed);
}

void cat(Call& call) {
  if (call.size() > 3) return call.fail_arity();
  std::vector<std::string_view> names;
  if (call.size() == 2) {
    for (const Category& category : categories()) names.push_back(category.name);
  } else if (const Category* category = find_category(call[2])) {
    for (const Command& command : call.executor.commands()) {
      if (category->contains(command)) names.push_back(command.name);
    }
  } else {
    return call.fail(fmt::format("ERR Unknown category '{}'", call[2].substr(0, 128)));
  }
  call.reply.bulks(names);
}

void dryrun(Call& call) {
  const auto user = users_of(call).find(call[2]);
  if (!user) return call.fail(fmt::format("ERR User '{}' not found", call[2].substr(0, 128)));
  const Args args = call.args.subspan(3);
  const Command* command = call.executor.parts().table.find(args);
  if (command == nullptr) return call.fail(fmt::format("ERR Command '{}' not found", args[0].substr(0, 128)));
  if (!command->accepts(args.size())) return call.fail(arity_error(*command));
  const auto denial = users_of(call).denial(*user, *command, args);
  denial ? call.reply.bulk(denial->substr(denial->find(' ') + 1)) : call.reply.ok();
}

constexpr Group kGroup = Group::kServer;
constexpr Command kCommands[] = {
    {"acl|whoami", 2, kNoScript, kGroup, kNoKeys, whoami, "", "Returns the connection's user."},
    {"acl|cat", -2, kNoScript, kGroup, kNoKeys, cat, "[category]",
     "Lists the categories, or the commands in one."},
    {"acl|users", 2, kAdmin, kGroup, kNoKeys, users, "", "Lists the users' names."},
    {"acl|list", 2, kAdmin, kGroup, kNoKeys, list, "", "Lists the users as lines of an ACL file."},
    {"acl|getuser", 3, kAdmin, kGroup, kNoKeys, getuser, "name", "Describes a user."},
    {"acl|setuser", -3, kAdmin | kSecret, kGroup, kNoKeys, setuser, "name [rule ...]",
     "Creates or changes a user on this node, until it restarts."},
    {"acl|deluser", -3, kAdmin, kGroup, kNoKeys, deluser, "name [name ...]",
     "Removes users from this node, until it restarts, and closes their connections."},
    {"acl|dryrun", -4, kAdmin | kSecret, kGroup, kNoKeys, dryrun, "name command [argument ...]",
     "Says whether a user may run a command."},
};

}  // namespace

Family acl_commands() { return kCommands; }

}  // namespace quorate::commands

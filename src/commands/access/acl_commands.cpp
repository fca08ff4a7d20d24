// ACL: looking at and changing this node's users.
#include <fmt/core.h>

#include "commands/families.h"
#include "commands/parts.h"
#include "os/entropy.h"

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

void record_user(const Call& call, std::string_view verb, std::string_view user) {
  call.executor.host().record(call.session, Host::Deed::kUser,
                              fmt::format("{} the user {} on one node", verb, user));
}

void setuser(Call& call) {
  if (users_of(call).is_misplaced_password(call[2])) return call.fail(fmt::format("ERR {}", kNameComesFirst));
  if (const auto error = users_of(call).apply(call[2], call.args.subspan(3)))
    return call.fail("ERR " + *error);
  record_user(call, "changed", call[2]);
  call.executor.parts().close_revoked(&call.session);
  call.reply.ok();
}

void deluser(Call& call) {
  const Args names = call.args.subspan(2);
  if (std::ranges::count(names, kDefaultUser) != 0)
    return call.fail("ERR The 'default' user cannot be removed");
  call.reply.integer(std::ranges::count_if(names, [&](std::string_view name) {
    const bool erased = users_of(call).erase(name);
    if (erased) record_user(call, "deleted", name);
    return erased;
  }));
  call.executor.parts().close_revoked(&call.session);
}

void write_denial(Call& call, const DenialLog::Entry& entry) {
  resp::Writer& reply = call.reply;
  const User& viewer = *call.session.user;
  const bool hidden =
      entry.reason == "key" && entry.user != viewer.name && !users_of(call).may_read(viewer, entry.object);
  const auto named = [&](std::string_view name) -> resp::Writer& { return reply.bulk(name), reply; };
  reply.map(10);
  named("count").integer(static_cast<std::int64_t>(entry.count));
  named("reason").bulk(entry.reason);
  named("context").bulk(entry.context);
  named("object").bulk(hidden ? "(redacted)" : entry.object);
  named("username").bulk(entry.user);
  named("age-seconds").real(static_cast<double>(call.now_ms - entry.updated_ms) / 1000);
  named("client-info").bulk(entry.client);
  named("entry-id").integer(static_cast<std::int64_t>(entry.id));
  named("timestamp-created").integer(entry.created_ms);
  named("timestamp-last-updated").integer(entry.updated_ms);
}

void log(Call& call) {
  if (call.size() > 3) return call.fail_arity();
  auto& entries = call.executor.parts().denials.entries;
  if (call.size() == 3 && call.is(2, "reset")) return entries.clear(), call.reply.ok();
  const auto wanted = call.size() == 2 ? 10 : call.integer(2);
  if (!wanted) return;
  const std::size_t count = std::clamp<std::int64_t>(*wanted, 0, std::ssize(entries));
  call.reply.array(count);
  for (std::size_t i = 0; i < count; ++i) write_denial(call, entries[i]);
}

void genpass(Call& call) {
  constexpr std::int64_t kMaxBits = 4096;
  if (call.size() > 3) return call.fail_arity();
  const auto bits = call.size() == 2
                        ? 256
                        : call.integer_between(2, 1, kMaxBits,
                                               "ERR ACL GENPASS argument must be the number of bits for the "
                                               "output password, a positive number up to 4096");
  if (!bits) return;
  const std::size_t digits = (*bits + 3) / 4;
  std::string password;
  while (password.size() < digits) password += fmt::format("{:016x}", os::entropy());
  call.reply.bulk(password.substr(0, digits));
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

constexpr Group kAclGroup = Group::kServer;
constexpr Command kAclCommands[] = {
    {"acl|whoami", 2, kNoScript, kAclGroup, kNoKeys, whoami, "", "Returns the connection's user."},
    {"acl|cat", -2, kNoScript, kAclGroup, kNoKeys, cat, "[category]",
     "Lists the categories, or the commands in one."},
    {"acl|genpass", -2, kNoScript, kAclGroup, kNoKeys, genpass, "[bits]",
     "Returns a random password, of 256 bits by default."},
    {"acl|log", -2, kAdmin | kConfidential, kAclGroup, kNoKeys, log, "[count | RESET]",
     "Returns this node's latest refused logins and requests."},
    {"acl|users", 2, kAdmin | kConfidential, kAclGroup, kNoKeys, users, "", "Lists the users' names."},
    {"acl|list", 2, kAdmin | kConfidential, kAclGroup, kNoKeys, list, "",
     "Lists the users as lines of an ACL file."},
    {"acl|getuser", 3, kAdmin | kConfidential, kAclGroup, kNoKeys, getuser, "name", "Describes a user."},
    {"acl|setuser", -3, kAdmin | kSecret | kConfidential | kIrrevocable, kAclGroup, kNoKeys, setuser,
     "name [rule ...]", "Creates or changes a user on this node, until it restarts."},
    {"acl|deluser", -3, kAdmin | kConfidential | kIrrevocable, kAclGroup, kNoKeys, deluser, "name [name ...]",
     "Removes users from this node, until it restarts, and closes their connections."},
    {"acl|dryrun", -4, kAdmin | kSecret | kConfidential, kAclGroup, kNoKeys, dryrun,
     "name command [argument ...]", "Says whether a user may run a command."},
};

}  // namespace

Family acl_commands() { return kAclCommands; }

}  // namespace quorate::commands

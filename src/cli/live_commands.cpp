// quorate set, quorate user and quorate reload.
#include <absl/strings/str_split.h>

#include "cli/target.h"
#include "os/text_file.h"
#include "tools/admin/live_changes.h"

namespace quorate::cli {
namespace {

using tools::UserChange;

struct LiveArguments {
  Target target;
  std::string name;
  std::string value;
  std::vector<std::string> rules;
  std::string add_password_file;
  std::string remove_password_file;
  bool reset = false;
  bool force = false;
  bool erase = false;
};

Action define_set(Arguments& arguments) {
  auto options = std::make_shared<LiveArguments>();
  options->target.declare(arguments);
  arguments.optional("name", options->name, "A live setting. With none, it lists those that are set");
  arguments.optional("value", options->value, "Its value");
  arguments.flag("--reset", options->reset, "Let each node use its own value again");
  arguments.flag("--force", options->force, "Lower a limit even below what a node uses");
  arguments.footer(
      "The value outranks the nodes' files and flags, lasts through restarts, and reaches nodes that are "
      "away or new.");
  return [options, arguments] {
    const bool has_value = arguments.given("value");
    if (options->name.empty() ? options->reset : has_value == options->reset)
      throw std::invalid_argument("give a setting's name, and either its value or --reset");
    tools::EveryNode nodes(options->target.open());
    if (options->name.empty()) {
      tools::list_shared_settings(nodes);
    } else {
      tools::share_setting(nodes, options->name, has_value ? std::optional(options->value) : std::nullopt,
                           options->force);
    }
    return 0;
  };
}

UserChange change_of(const LiveArguments& options) {
  using enum UserChange::Kind;
  UserChange change{options.name, options.erase ? kDelete : options.reset ? kReset : kApplyRules};
  for (const std::string& rules : options.rules) {
    for (const absl::string_view rule :
         absl::StrSplit(rules, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty())) {
      if (rule[0] == '>' || rule[0] == '<')
        throw std::invalid_argument(
            "others can see a password in a command line; use --add-password-file or --remove-password-file");
      change.rules.emplace_back(rule);
    }
  }
  if (!options.remove_password_file.empty())
    change.rules.push_back('<' + os::read_secret_file(options.remove_password_file));
  if (!options.add_password_file.empty())
    change.rules.push_back('>' + os::read_secret_file(options.add_password_file));
  if (int(options.erase) + int(options.reset) + int(!change.rules.empty()) != int(!options.name.empty()))
    throw std::invalid_argument("give a user's name, and either rules and passwords, --delete or --reset");
  return change;
}

Action define_user(Arguments& arguments) {
  auto options = std::make_shared<LiveArguments>();
  options->target.declare(arguments);
  arguments.optional("name", options->name, "The user. With none, it lists those that are defined");
  arguments.optional("rules", options->rules, "ACL rules to apply, such as 'on ~trip:* +@all -@dangerous'");
  arguments.optional("--add-password-file", options->add_password_file, "A file with a further password");
  arguments.optional("--remove-password-file", options->remove_password_file, "A file with one to take away");
  arguments.flag("--delete", options->erase, "Delete the user, also if an ACL file has it");
  arguments.flag("--reset", options->reset, "Let each node's files define the user again");
  arguments.footer(
      "The user outranks the nodes' files, lasts through restarts, and reaches nodes that are away or "
      "new.\nPut -- before rules that begin with a dash.");
  return [options] {
    const UserChange change = change_of(*options);
    const tools::Session session = options->target.open();
    tools::EveryNode nodes(session);
    change.name.empty() ? tools::list_shared_users(nodes)
                        : tools::share_user(nodes, change, session.access());
    return 0;
  };
}

Action define_reload(Arguments& arguments) {
  auto target = std::make_shared<Target>();
  target->declare(arguments);
  arguments.footer(
      "Change the files on every machine first. If the nodes read different secrets or passwords, it changes "
      "nothing.");
  return [target] {
    tools::EveryNode nodes(target->open());
    tools::reload_files(nodes);
    return 0;
  };
}

const Subcommand kSet("set", "Change a live setting on every node, for good", define_set);
const Subcommand kUser("user", "Create, change or delete a user on every node, for good", define_user);
const Subcommand kReload("reload", "Have every node read its cluster secret, password and ACL file again",
                         define_reload);

}  // namespace
}  // namespace quorate::cli

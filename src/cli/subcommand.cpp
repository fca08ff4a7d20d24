#include "cli/subcommand.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <map>

namespace quorate::cli {
namespace {

std::map<std::string, const Subcommand*>& registry() {
  static std::map<std::string, const Subcommand*> subcommands;
  return subcommands;
}

CLI::Option* add(CLI::App& app, const std::string& name, Arguments::Variable variable,
                 const std::string& help) {
  CLI::Option* option =
      std::visit([&](auto held) { return app.add_option(name, held.get(), help); }, variable);
  // Each use of a repeatable option takes one value, so that it cannot swallow a positional argument.
  if (option->nonpositional()) option->allow_extra_args(false);
  return option;
}

}  // namespace

Arguments::Declared& Arguments::Declared::within(double low, double high) {
  const std::string range = fmt::format("{} to {}", low, high);
  const auto check = [=](const std::string& text) {
    char* end = nullptr;
    const double value = std::strtod(text.c_str(), &end);
    return *end == '\0' && value >= low && value <= high ? "" : "expected a number from " + range;
  };
  app_.get_option(name_)->check(check, range);
  return *this;
}

Arguments::Declared& Arguments::Declared::one_of(const std::vector<std::string>& choices) {
  app_.get_option(name_)->transform(CLI::IsMember(choices, CLI::ignore_case));
  return *this;
}

Arguments::Declared Arguments::optional(const std::string& name, Variable variable, const std::string& help) {
  CLI::Option* option = add(app_, name, variable, help);
  if (option->get_expected_max() == 1) option->capture_default_str();
  return {app_, option->get_name()};
}

Arguments::Declared Arguments::required(const std::string& name, Variable variable, const std::string& help) {
  return {app_, add(app_, name, variable, help)->required()->get_name()};
}

void Arguments::flag(const std::string& name, bool& variable, const std::string& help) {
  app_.add_flag(name, variable, help);
}

void Arguments::footer(const std::string& text) { app_.footer(text); }

bool Arguments::given(const std::string& name) const { return app_.count(name) > 0; }

Subcommand::Subcommand(const char* name, const char* summary, Define define)
    : name(name), summary(summary), define(define) {
  registry()[name] = this;
}

int run(int argc, char** argv) {
  CLI::App app("Quorate: a Redis-Cluster-compatible store that never loses an acknowledged write", "quorate");
  app.set_version_flag("--version", "quorate " QUORATE_VERSION);
  app.require_subcommand(0, 1);
  app.failure_message([](const CLI::App*, const CLI::Error& error) {
    return fmt::format("quorate: {} (see --help)\n", error.what());
  });
  std::map<const CLI::App*, Action> actions;
  for (const auto& [name, subcommand] : registry()) {
    Arguments arguments(*app.add_subcommand(name, subcommand->summary));
    actions[&arguments.app()] = subcommand->define(arguments);
  }

  try {
    app.parse(argc, argv);
    if (!app.get_subcommands().empty()) return actions.at(app.get_subcommands().front())();
    fmt::print(stderr, "{}", app.help());
    return 2;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "quorate: {}\n", error.what());
    return 1;
  }
}

}  // namespace quorate::cli

#include "cli/subcommand.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/descriptors.h"
#include "cli/version.h"
#include "os/log.h"
#include "os/socket.h"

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

// Shows an option as "--port NUMBER", with its range and default in words, and wraps what it says.
class HelpFormatter final : public CLI::Formatter {
 public:
  HelpFormatter() { column_width(32); }

  std::string make_option_opts(const CLI::Option* option) const override {
    if (option->get_type_size() == 0 || !option->nonpositional()) return "";
    const std::string type = option->get_type_name();
    const std::string name = type.substr(0, type.find(':'));
    return name == "UINT" || name == "INT" || name == "FLOAT" ? " NUMBER" : " " + name;
  }

  std::string make_option_desc(const CLI::Option* option) const override {
    std::vector<std::string> notes;
    const std::string type = option->get_type_name();
    if (type.find(':') != std::string::npos) notes.push_back(type.substr(type.find(':') + 1));
    if (!option->get_default_str().empty()) notes.push_back("default " + option->get_default_str());
    if (option->get_required() && option->nonpositional()) notes.emplace_back("required");
    if (!option->get_envname().empty()) notes.push_back("or set " + option->get_envname());
    return wrapped(option->get_description() +
                   (notes.empty() ? "" : " [" + CLI::detail::join(notes, "; ") + "]"));
  }

 private:
  static std::string wrapped(std::string text) {
    constexpr std::size_t kWidth = 68;
    for (std::size_t line = 0; text.size() - line > kWidth;) {
      const std::size_t space = text.rfind(' ', line + kWidth);
      if (space == std::string::npos || space < line) break;
      text[space] = '\n';
      line = space + 1;
    }
    return text;
  }
};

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

void Arguments::leave_unparsed() { app_.prefix_command()->set_help_flag(); }

std::vector<std::string> Arguments::unparsed() const { return app_.remaining(); }

Subcommand::Subcommand(const char* name, const char* summary, Define define)
    : name(name), summary(summary), define(define) {
  registry()[name] = this;
}

int run(int argc, const char* const* argv) {
  std::signal(SIGPIPE, SIG_IGN);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  os::raise_descriptor_limit();

  CLI::App app("Quorate: a Redis-Cluster-compatible store that never loses an acknowledged write", "quorate");
  app.formatter(std::make_shared<HelpFormatter>());
  app.set_version_flag("--version", fmt::format("quorate {} ({})", QUORATE_VERSION, kCommit));
  app.require_subcommand(0, 1);
  app.failure_message([](const CLI::App*, const CLI::Error& error) {
    return fmt::format("quorate: {} (see --help)\n", error.what());
  });
  std::map<const CLI::App*, Action> actions;
  for (const auto& [name, subcommand] : registry()) {
    Arguments arguments(*app.add_subcommand(name, subcommand->summary));
    actions[&arguments.app()] = subcommand->define(arguments);
  }

  app.footer(
      "To try it: quorate up, and then quorate status 127.0.0.1:7000. Each subcommand has its own --help.");

  try {
    open_standard_streams();
    app.parse(argc, argv);
    const absl::Cleanup flush = os::flush_log;
    if (!app.get_subcommands().empty()) return actions.at(app.get_subcommands().front())();
    fmt::print(stderr, "{}", app.help());
    return 2;
  } catch (const CLI::CallForHelp& asked) {
    // The parser takes a word such as -hdel for -h and three more flags.
    const bool meant = std::any_of(argv, argv + argc,
                                   [](std::string_view word) { return word == "-h" || word == "--help"; });
    if (meant) return app.exit(asked);
    app.exit(CLI::ValidationError("an option that begins with -h is not known"));
    return 2;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const nlohmann::json::exception& error) {
    const std::string_view detail = error.what();
    fmt::print(stderr,
               "quorate: an answer or a file is not what this release expects ({}). If the node runs "
               "another release, use that release's quorate\n",
               detail.substr(detail.find("] ") + 2));
    return 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "quorate: {}\n", error.what());
    return 1;
  }
}

}  // namespace quorate::cli

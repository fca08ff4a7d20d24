// quorate node: one node, in the foreground.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <memory>

#include "cli/descriptors.h"
#include "cli/subcommand.h"
#include "node/run.h"
#include "node/settings/load.h"

namespace quorate::cli {
namespace {

Action define_node(Arguments& arguments) {
  CLI::App& app = arguments.app();
  auto file = std::make_shared<std::string>();
  auto flags = std::make_shared<node::Flags>();
  app.add_option("--config", *file, "A file of settings, one 'name value' a line.")
      ->envname("QUORATE_CONFIG")
      ->type_name("FILE");
  for (const node::Setting& setting : node::all_settings()) {
    const auto remember = [flags, &setting](const std::vector<std::string>& values) {
      for (const std::string& value : values) flags->emplace_back(&setting, value);
    };
    app.add_option_function<std::vector<std::string>>(fmt::format("--{}", setting.name), remember,
                                                      std::string(setting.help))
        ->allow_extra_args(false)
        ->type_name("VALUE")
        ->default_str(std::string(setting.initial));
  }
  app.allow_extras();
  arguments.footer(
      "Each setting can also be given in the file, or in the environment as QUORATE_NODE_TIMEOUT and so on.\n"
      "SIGTERM hands over, and stops the node once its shard can spare it. SIGINT stops it at once and "
      "changes nothing in the cluster.");
  return [file, flags, &app]() -> int {
    for (const std::string& extra : app.remaining()) {
      if (!extra.starts_with("--")) throw std::runtime_error(fmt::format("unexpected argument '{}'", extra));
      const node::Setting& meant = node::require_setting(extra.substr(2, extra.find('=') - 2));
      throw std::runtime_error(
          fmt::format("write '{}' as '--{}'", extra.substr(0, extra.find('=')), meant.name));
    }
    const node::Settings settings = node::load_settings(*file, *flags);
    reserve_descriptors();
    node::run_node(settings, QUORATE_VERSION);
  };
}

const Subcommand kNode("node", "Run one node in the foreground", define_node);

}  // namespace
}  // namespace quorate::cli

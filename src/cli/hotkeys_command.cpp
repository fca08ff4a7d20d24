// quorate hotkeys: where the requests go.
#include <fmt/core.h>

#include "cli/target.h"
#include "tools/admin/hot_spots.h"

namespace quorate::cli {
namespace {

struct HotkeysArguments {
  Target target;
  unsigned top = 10;
  bool json = false;
};

int show(const HotkeysArguments& options) {
  const tools::Json spots = tools::find_hot_spots(options.target.open(), options.top);
  // A key need not be UTF-8.
  const auto as_json = [&] {
    return spots.dump(2, ' ', false, tools::Json::error_handler_t::replace) + '\n';
  };
  fmt::print("{}", options.json ? as_json() : tools::hot_spots_text(spots));
  return 0;
}

Action define_hotkeys(Arguments& arguments) {
  auto options = std::make_shared<HotkeysArguments>();
  options->target.declare(arguments);
  arguments.optional("--top", options->top, "How many of each to show").within(1, 1000);
  arguments.flag("--json", options->json, "Print JSON");
  arguments.footer(
      "The rates are estimates for the last 5 seconds, from samples that every node always takes.");
  return [options] { return show(*options); };
}

const Subcommand kHotKeys("hotkeys", "Show the cluster's busiest shards, slots and keys", define_hotkeys);

}  // namespace
}  // namespace quorate::cli

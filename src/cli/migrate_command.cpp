// quorate migrate, unfence and accept.
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "cli/target.h"
#include "tools/migrate/holds.h"
#include "tools/migrate/migration.h"
#include "tools/migrate/target_lock.h"
#include "tools/migrate/write_block.h"

namespace quorate::cli {
namespace {

// Each side has options and variables of its own, so that neither is sent the other's password.
struct End : Target {
  void declare(Arguments& arguments, const std::string& word, const std::string& help) {
    arguments.required("--" + word, address, help);
    access.variable_prefix = "QUORATE_" + absl::AsciiStrToUpper(word) + '_';
    declare_access(arguments, access, "--" + word + '-');
  }
  migrate::Side side(migrate::Side::Use use) const {
    const Address first = client::parse_address(address);
    return {first, client::Access::load(access, first), use};
  }
};

struct MigrateOptions {
  End from;
  End to;
  bool follow = false;
  bool compare = false;
  bool no_fence = false;
  bool replace = false;
  unsigned timeout_seconds = 120;
  double max_rate = 0;
};

int run_migration(const MigrateOptions& options) {
  using migrate::Mode;
  if (options.follow && options.compare)
    throw std::invalid_argument("give only one of --follow and --compare");
  if (options.replace && options.compare)
    throw std::invalid_argument("--compare changes nothing, so it takes no --replace");
  const migrate::Side from = options.from.side(migrate::Side::Use::kSource),
                      to = options.to.side(options.compare ? migrate::Side::Use::kComparedTarget
                                                           : migrate::Side::Use::kTarget);
  migrate::Job job{from,
                   to,
                   options.follow    ? Mode::kFollow
                   : options.compare ? Mode::kCompare
                                     : Mode::kCopy,
                   std::chrono::seconds(options.timeout_seconds),
                   options.max_rate,
                   !options.no_fence,
                   options.replace};
  migrate::run(job);
  return 0;
}

Action define_migrate(Arguments& arguments) {
  auto options = std::make_shared<MigrateOptions>();
  options->from.declare(arguments, "from", "HOST:PORT of any node of the source");
  options->to.declare(arguments, "to", "HOST:PORT of any node of the target, which must hold no keys");
  arguments.flag("--follow", options->follow, "Go on carrying changes until Ctrl-C, which cuts over");
  arguments.flag("--no-fence", options->no_fence,
                 "Leave it to you to stop the source's writes for good before the cut-over");
  arguments.flag("--replace", options->replace,
                 "At a Quorate target whose migration did not end, first delete its keys and every library");
  arguments.flag("--compare", options->compare, "Only compare the two sides, and change nothing");
  arguments
      .optional("--max-rate", options->max_rate,
                "MB a second to copy or compare from each shard; 0 for no limit")
      .within(0, 1e6);
  arguments.optional("--timeout", options->timeout_seconds, "Seconds to wait for a shard that is down")
      .within(1, 86400);
  arguments.footer(
      "One side is Quorate. The other may be Redis 7.0 or later or Valkey, alone or as a cluster.");
  return [options] { return run_migration(*options); };
}

Action define_unfence(Arguments& arguments) {
  auto target = std::make_shared<Target>();
  target->declare(arguments);
  arguments.footer(
      "Name any node of a Quorate, Redis or Valkey cluster, or the primary of a server that is in none.");
  return [target] {
    const migrate::Side side(client::parse_address(target->address), target->load_access(),
                             migrate::Side::Use::kSource);
    migrate::WriteBlock::around(side)->remove();
    fmt::print("{} at {} takes writes.\n", side.product(), target->address);
    return 0;
  };
}

Action define_accept(Arguments& arguments) {
  auto target = std::make_shared<Target>();
  target->declare(arguments);
  arguments.footer(
      "Without a cut-over, the target may lack acknowledged writes, and may hold only part of a transaction "
      "or script. A migration that is still running fails.");
  return [target] {
    constexpr Duration kPatience = 20s;
    const migrate::Side side(client::parse_address(target->address), target->load_access(),
                             migrate::Side::Use::kTarget);
    if (!side.is_quorate()) {
      const auto [was_locked, out_of_reach] = migrate::release_any_lock(side);
      if (!out_of_reach.empty()) {
        throw std::runtime_error(
            out_of_reach.front().text() +
            " is out of reach, and may still refuse writes. The servers that answered are "
            "released. Run this again when that one is back");
      }
      fmt::print("{} at {}.\n", was_locked ? "The users have their rights back" : "No migration holds a lock",
                 target->address);
    } else if (const SlotSet slots = migrate::accept(side, kPatience); slots.empty()) {
      fmt::print("No migration holds any slot at {}.\n", target->address);
    } else {
      fmt::print(
          "Slots {:.200} are served as the migration left them. They may lack writes, and may hold only "
          "part of a transaction or script.\n",
          slots.text());
    }
    return 0;
  };
}

const Subcommand kAccept("accept", "Serve what a migration has copied, though it did not cut over",
                         define_accept);
const Subcommand kUnfence("unfence", "Let the source of a migration take writes again", define_unfence);
const Subcommand kMigrate("migrate",
                          "Copy a Redis or Valkey server or cluster into Quorate, or the other way",
                          define_migrate);

}  // namespace
}  // namespace quorate::cli

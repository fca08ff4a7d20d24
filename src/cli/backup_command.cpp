// quorate backup and quorate restore.
#include <fmt/core.h>

#include <future>

#include "base/numbers.h"
#include "cli/target.h"
#include "os/clock.h"
#include "os/socket.h"
#include "tools/admin/session.h"
#include "tools/admin/sizes.h"
#include "tools/admin/table.h"
#include "tools/backup/follow.h"
#include "tools/backup/restore.h"

namespace quorate::cli {
namespace {

struct Settings {
  void declare(Arguments& arguments, const char* folder_help) {
    target.declare(arguments);
    arguments.required("folder", folder, folder_help);
    arguments.optional("--parallel", parallel, "How many shards to work on at a time").within(1, 256);
  }

  tools::BackupJob job() const {
    return {client::parse_address(target.address), target.load_access(), folder, parallel};
  }

  Target target;
  std::string folder;
  unsigned parallel = tools::BackupJob().parallel;
  bool follow = false;
  std::string keep = "24h";
  std::string base_every;
  std::string share = "1/1";
  std::string until;
  std::string pattern;
  std::string slots;
  std::vector<std::string> shards;
  bool force = false;
  bool plan_only = false;
  bool replace = false;
  bool yes = false;
};

int show_progress(const char* done, const std::function<void(tools::BackupProgress&)>& work) {
  tools::BackupProgress progress;
  const auto megabytes = [&] { return static_cast<double>(progress.bytes) / 1e6; };
  const Instant start = os::now();
  std::future<void> running = std::async(std::launch::async, work, std::ref(progress));
  while (running.wait_for(1s) == std::future_status::timeout) {
    fmt::print(stderr, "{} of {} shards, {:.1f} MB\n", progress.shards_done.load(), progress.shards.load(),
               megabytes());
  }
  running.get();
  fmt::print("{} {} shards, {:.1f} MB, in {:.1f} s\n", done, progress.shards.load(), megabytes(),
             std::chrono::duration<double>(os::now() - start).count());
  return 0;
}

// "2/3" is the second third of the slots.
SlotSet slots_of_share(std::string_view text) {
  const std::size_t slash = std::min(text.find('/'), text.size());
  const unsigned share = parse_decimal<Slot>(text.substr(0, slash)).value_or(0);
  const unsigned shares = parse_decimal<Slot>(text.substr(std::min(slash + 1, text.size()))).value_or(0);
  if (share == 0 || share > shares || shares > kSlotCount)
    throw std::invalid_argument(fmt::format("expected a share such as 1/3, 2/3 or 3/3, not '{:.100}'", text));
  return {static_cast<Slot>((share - 1) * kSlotCount / shares),
          static_cast<Slot>(share * kSlotCount / shares - 1)};
}

int follow_cluster(const Settings& settings) {
  constexpr tools::Millis kShortestSpan = 1000;
  tools::FollowOptions options{slots_of_share(settings.share), tools::parse_span(settings.keep)};
  options.base_every = settings.base_every.empty() ? std::max(options.keep / 4, kShortestSpan)
                                                   : tools::parse_span(settings.base_every);
  if (std::min(options.keep, options.base_every) < kShortestSpan)
    throw std::invalid_argument("--keep and --base-every must be at least 1s");
  os::raise_descriptor_limit();
  tools::follow(settings.job(), options);
  return 0;
}

Action define_backup(Arguments& arguments) {
  auto settings = std::make_shared<Settings>();
  settings->declare(arguments, "A new or empty folder for the backup, or one that --follow has written");
  arguments.flag("--follow", settings->follow,
                 "Go on saving every change until stopped, so that any moment can be restored");
  arguments.optional("--keep", settings->keep,
                     "With --follow: how far back a restore can go, as in 90m or 7d");
  arguments.optional(
      "--base-every", settings->base_every,
      "With --follow: how often to save all the data again. The default is a quarter of --keep");
  arguments.optional("--share", settings->share,
                     "With --follow: this machine's part of the work, as in 2/3 for the second of three");
  return [arguments, settings] {
    if (settings->follow) return follow_cluster(*settings);
    for (const std::string option : {"--keep", "--base-every", "--share"}) {
      if (arguments.given(option)) throw std::invalid_argument(option + " needs --follow");
    }
    return show_progress("Saved",
                         [&](tools::BackupProgress& progress) { tools::back_up(settings->job(), progress); });
  };
}

std::optional<SlotSet> chosen_slots(const Arguments& arguments, const Settings& settings) {
  if (!arguments.given("--slots") && settings.shards.empty()) return std::nullopt;
  SlotSet slots = parse_slots(settings.slots);
  const tools::Json shards =
      settings.shards.empty() ? tools::Json() : settings.target.open().status().at("shards");
  for (const std::string& number : settings.shards) {
    const auto shard = std::find_if(shards.begin(), shards.end(), [&](const tools::Json& each) {
      return each.at("shard").dump() == number;
    });
    if (shard == shards.end()) throw std::runtime_error("the cluster has no shard " + number);
    slots = slots | tools::slots_of(shard->at("slots"));
  }
  if (slots.empty()) throw std::invalid_argument("that names no slot");
  return slots;
}

void show_plan(const tools::Restore& restore) {
  std::vector<tools::Row> rows{{"PRIMARY", "SLOTS RESTORED", "KEYS THERE", "DATA NOW", "AFTER", "MAXMEMORY"}};
  tools::KeyCounts keys;
  for (const tools::Restore::Target& target : restore.targets()) {
    keys.added += target.keys.added;
    keys.overwritten += target.keys.overwritten;
    keys.deleted += target.keys.deleted;
    rows.push_back({target.shard.primary.text(),
                    fmt::format("{} of {}", target.restored.size(), target.shard.slots.size()),
                    std::to_string(target.keys.deleted + target.keys.overwritten),
                    tools::shown_bytes(target.bytes_now), tools::shown_bytes(target.bytes_after),
                    tools::shown_limit(target.maxmemory)});
  }
  const tools::BackupContents& contents = restore.contents();
  fmt::print("{}{}", contents.moment(), tools::table(rows));
  if (contents.pattern()) {
    fmt::print("Keys that match {}: {} to overwrite, {} to add, {} to delete, {} left out as expired\n",
               *contents.pattern(), keys.overwritten, keys.added, keys.deleted, contents.expired_keys());
  } else if (contents.expired_keys() != 0) {
    fmt::print("Keys left out as expired: {}\n", contents.expired_keys());
  }
}

int restore(const Arguments& arguments, const Settings& settings) {
  tools::Selection selection;
  if (arguments.given("--until")) {
    const tools::Millis now = tools::cluster_time(settings.job()).value_or(os::unix_micros() / 1000);
    selection.until = tools::parse_time(settings.until, now);
  }
  if (arguments.given("--match")) selection.pattern = settings.pattern;
  selection.force = settings.force;
  selection.slots = chosen_slots(arguments, settings);
  const std::vector<tools::Claim> numbers =
      tools::number_a_run(settings.job(), selection.slots.value_or(SlotSet::all()));
  fmt::print(stderr, "Checking the backup\n");
  tools::Restore restore(settings.job(), selection, settings.replace, numbers);
  show_plan(restore);
  restore.check();
  if (settings.plan_only) return 0;
  if (settings.replace) {
    const std::string where =
        restore.slots() == SlotSet::all() ? "" : fmt::format("slots {:.200} of ", restore.slots().text());
    const std::string what = selection.pattern
                                 ? "Overwrite or delete every key that matches " + settings.pattern
                                 : "Delete every key";
    confirm(fmt::format("{} in {}the cluster at {}?", what, where, settings.target.address), settings.yes);
  }
  return show_progress("Restored", [&](tools::BackupProgress& progress) { restore.run(progress); });
}

Action define_restore(Arguments& arguments) {
  auto settings = std::make_shared<Settings>();
  settings->declare(arguments, "The backup's folder");
  arguments.optional("--shard", settings->shards,
                     "Restore only the slots that this shard of the cluster has. May be repeated");
  arguments.optional("--slots", settings->slots, "Restore only these slots, as in 0-99,200");
  arguments.optional("--until", settings->until,
                     "For a backup made with --follow: return to the last commit before this time, as in "
                     "2027-01-08T12:02:00.250Z. The default is the latest time that it covers");
  arguments.optional("--match", settings->pattern,
                     "Put back only the keys that match this pattern, while all others are served");
  arguments.flag("--replace", settings->replace,
                 "Delete the keys that are in those slots, or that match, first");
  arguments.flag(
      "--force", settings->force,
      "Go on even if --match would change very much at once, or --until names a time at a standby");
  arguments.flag("--yes", settings->yes, "Do not ask before deleting them");
  arguments.flag("--plan", settings->plan_only, "Only check the backup and show the sizes");
  return [arguments, settings] { return restore(arguments, *settings); };
}

const Subcommand kBackup("backup", "Save a running cluster's data to a folder", define_backup);
const Subcommand kRestore("restore", "Load a backup into a cluster of any size", define_restore);

}  // namespace
}  // namespace quorate::cli

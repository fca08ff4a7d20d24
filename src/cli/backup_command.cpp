// quorate backup and quorate restore.
#include <fmt/core.h>

#include <future>

#include "cli/target.h"
#include "os/clock.h"
#include "tools/admin/sizes.h"
#include "tools/admin/table.h"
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
  std::string slots;
  std::vector<std::string> shards;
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

Action define_backup(Arguments& arguments) {
  auto settings = std::make_shared<Settings>();
  settings->declare(arguments, "A new or empty folder for the backup");
  return [settings] {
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
  for (const tools::Restore::Target& target : restore.targets()) {
    rows.push_back({target.shard.primary.text(),
                    fmt::format("{} of {}", target.restored.size(), target.shard.slots.size()),
                    std::to_string(target.keys_deleted), tools::shown_bytes(target.bytes_now),
                    tools::shown_bytes(target.bytes_after), tools::shown_limit(target.maxmemory)});
  }
  fmt::print("{}", tools::table(rows));
}

int restore(const Arguments& arguments, const Settings& settings) {
  fmt::print(stderr, "Checking the backup\n");
  tools::Restore restore(settings.job(), chosen_slots(arguments, settings), settings.replace);
  show_plan(restore);
  restore.check();
  if (settings.plan_only) return 0;
  if (settings.replace) {
    const std::string where =
        restore.slots() == SlotSet::all() ? "" : fmt::format("slots {:.200} of ", restore.slots().text());
    confirm(fmt::format("Delete every key in {}the cluster at {}?", where, settings.target.address),
            settings.yes);
  }
  return show_progress("Restored", [&](tools::BackupProgress& progress) { restore.run(progress); });
}

Action define_restore(Arguments& arguments) {
  auto settings = std::make_shared<Settings>();
  settings->declare(arguments, "The backup's folder");
  arguments.optional("--shard", settings->shards,
                     "Restore only the slots that this shard of the cluster has. May be repeated");
  arguments.optional("--slots", settings->slots, "Restore only these slots, as in 0-99,200");
  arguments.flag("--replace", settings->replace, "Delete the keys that are in those slots first");
  arguments.flag("--yes", settings->yes, "Do not ask before deleting them");
  arguments.flag("--plan", settings->plan_only, "Only check the backup and show the sizes");
  return [arguments, settings] { return restore(arguments, *settings); };
}

const Subcommand kBackup("backup", "Save a running cluster's data to a folder", define_backup);
const Subcommand kRestore("restore", "Load a backup into a cluster of any size", define_restore);

}  // namespace
}  // namespace quorate::cli

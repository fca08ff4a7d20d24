// quorate backup and quorate restore.
#include <fmt/core.h>

#include <future>

#include "cli/target.h"
#include "os/clock.h"
#include "tools/backup/backup.h"

namespace quorate::cli {
namespace {

struct Settings {
  void declare(Arguments& arguments, const char* folder_help) {
    target.declare(arguments);
    arguments.required("folder", folder, folder_help);
    arguments.optional("--parallel", parallel, "How many shards to work on at a time").within(1, 256);
  }

  tools::BackupJob job() const {
    return {client::parse_address(target.address), client::Access::load(target.access), folder, parallel};
  }

  Target target;
  std::string folder;
  unsigned parallel = tools::BackupJob().parallel;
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

Action define_restore(Arguments& arguments) {
  auto settings = std::make_shared<Settings>();
  settings->declare(arguments, "The backup's folder");
  arguments.flag("--replace", settings->replace, "Delete the cluster's keys first");
  arguments.flag("--yes", settings->yes, "Do not ask before deleting them");
  return [settings] {
    if (settings->replace)
      confirm("Delete every key in the cluster at " + settings->target.address + "?", settings->yes);
    return show_progress("Restored", [&](tools::BackupProgress& progress) {
      tools::restore(settings->job(), settings->replace, progress);
    });
  };
}

const Subcommand kBackup("backup", "Save a running cluster's data to a folder", define_backup);
const Subcommand kRestore("restore", "Load a backup into a cluster of any size", define_restore);

}  // namespace
}  // namespace quorate::cli

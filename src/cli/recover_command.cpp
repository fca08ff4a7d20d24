// quorate recover.
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "base/numbers.h"
#include "cli/target.h"
#include "client/retry.h"
#include "tools/admin/sizes.h"
#include "tools/admin/table.h"

namespace quorate::cli {
namespace {

using tools::Json;
using tools::shown;

struct RecoverArguments {
  Target target;
  unsigned timeout_seconds = 120;
  std::vector<std::string> shards;
  std::vector<std::string> gone;
  bool all = false;
  bool yes = false;

  Json request() const {
    Json request{{"all", all}, {"shards", Json::array()}, {"gone", Json::array()}};
    for (const std::string& names : gone) {
      for (const auto name : absl::StrSplit(names, ',', absl::SkipWhitespace()))
        request["gone"].push_back(std::string(absl::StripAsciiWhitespace(name)));
    }
    for (const std::string& text : shards) {
      const std::optional<unsigned> shard = parse_decimal<unsigned>(text);
      if (!shard) throw std::invalid_argument("--shard takes a shard's number, not '" + text + "'");
      request["shards"].push_back(*shard);
    }
    return request;
  }
};

void show_shard(const Json& shard) {
  fmt::print("Shard {} (slots {})\n  {}\n", shown(shard.at("shard")), tools::shown_slots(shard.at("slots")),
             shown(shard.at("why")));
  std::vector<tools::Row> rows{{"", "SURVIVOR", "WAS IN SYNC", "TENURE", "OFFSET"}};
  for (const Json& survivor : shard.at("survivors")) {
    rows.push_back({"", shown(survivor.at("address")), survivor.at("was_in_sync") ? "yes" : "no",
                    shown(survivor.at("tenure")), shown(survivor.at("offset")),
                    survivor.at("node") == shard.at("choice") ? "<- would become primary" : ""});
  }
  if (rows.size() > 1) fmt::print("{}", tools::table(rows));
  for (const Json& copy : shard.at("missing")) {
    fmt::print("  The {} copy at {} is {}.\n", copy.value("was_in_sync", true) ? "in-sync" : "older",
               shown(copy.at("address")),
               copy.at("state") == "gone"
                   ? "gone: what runs there now has none of its data"
                   : "out of reach: its node does not answer, and its folder may be whole");
  }
  if (shard.at("choice").is_null() && !shard.at("left_alone"))
    fmt::print("  No node is free to take it. Start one with --join.\n");
  fmt::print("  At risk: {}\n\n", shown(shard.at("risk")));
}

const Json* find_shard(const Json& status, const Json& number) {
  for (const Json& shard : status.at("shards")) {
    if (shard.at("shard") == number) return &shard;
  }
  return nullptr;
}

// Whether what `report` set out to recover has come back.
bool recovered(const Json& report, const Json& status) {
  if (report.at("roll_lost")) return status.at("roll").at("live") >= status.at("roll").at("majority");
  bool all = true;
  for (const Json& dead : report.at("shards")) {
    const Json* const shard = dead.at("choice").is_null() ? nullptr : find_shard(status, dead.at("shard"));
    if (shard == nullptr) continue;
    const bool down = shard->at("state") == "down";
    // Its ballot may have confirmed a take-over from before the disaster, which ends the recovery.
    if (down && shard->at("tenure") != dead.at("tenure")) {
      throw std::runtime_error(
          fmt::format("shard {} has changed since that report, and is still down; run recover again",
                      shown(dead.at("shard"))));
    }
    all &= !down && shard->at("state") != "electing";
  }
  return all;
}

// Nodes that have just restarted renew the roll, which cuts a recovery's roll call short.
Json ask_to_recover(client::Client& client, const Json& request, const RecoverArguments& options) {
  for (const Instant deadline = os::now() + std::chrono::seconds(options.timeout_seconds);;) {
    try {
      return tools::administer(client, "RECOVER", request);
    } catch (const client::RefusedError& error) {
      if (error.reason != resp::Reason::kAskAgain || os::now() >= deadline) throw;
    }
  }
}

// Shows one step, and takes it once it is confirmed. Returns what was recovered.
Json recover_step(client::Client& client, const RecoverArguments& options) {
  Json request = options.request();
  const Json report = ask_to_recover(client, request, options);
  const Json& shards = report.at("shards");
  if (!report.at("roll_lost") && shards.empty()) return nullptr;
  if (report.at("roll_lost")) {
    fmt::print("The roll is lost: {}\n\n", shown(report.at("roll")));
  } else {
    std::ranges::for_each(shards, show_shard);
    if (std::ranges::all_of(shards, [](const Json& shard) { return shard.at("choice").is_null(); })) {
      throw std::runtime_error("no shard can be recovered as things stand, so none was changed");
    }
  }
  if (const Json& refusal = report.at("refusal"); !refusal.is_null())
    throw std::runtime_error(shown(refusal));
  confirm("Acknowledged writes may be lost.", options.yes);

  // The question may have waited longer than a connection lasts.
  client = options.target.connect();
  request["confirm"] = report.at("token");
  ask_to_recover(client, request, options);
  client::retry_until(
      os::now() + std::chrono::seconds(options.timeout_seconds),
      [&] {
        if (recovered(report, tools::administer(client, "STATUS"))) return;
        throw client::RefusedError("recovery has started but not finished; see quorate status");
      },
      100ms);
  return report;
}

// Says what became of each shard. Returns whether all of them have a primary.
bool show_outcome(const Json& report, const RecoverArguments& options) {
  bool all = true;
  for (const Json& shard : report.at("shards")) {
    const bool revived = !shard.at("choice").is_null();
    fmt::print("Shard {} {}.\n", shown(shard.at("shard")), revived ? "has a primary again" : "is still down");
    all &= revived;
    // By the time of the restore, a resharding may have given the shard other slots.
    const SlotSet slots = tools::slots_of(shard.at("slots"));
    if (!revived || !shard.at("survivors").empty() || slots.empty()) continue;
    if (!shard.value("log_of", Json()).is_null()) {
      fmt::print(
          "  It has only the keys that its logger kept. Back those up before a restore replaces them.\n");
    } else {
      fmt::print("  It is empty. To fill it: quorate restore {} FOLDER --slots {} --replace\n",
                 options.target.address, slots.text());
    }
  }
  return all;
}

// The target of a move is left alone until its source has come back and has kept or given up the slots.
bool awaits_revived_shard(const Json& shard, const Json& report) {
  return std::ranges::any_of(report.at("shards"), [&](const Json& other) {
    return !other.at("choice").is_null() && other.at("shard") == shard.value("awaits", Json());
  });
}

// Returns false if no shard was waiting for one that `report` revived.
bool await_next_step(client::Client& client, const Json& report, const RecoverArguments& options) {
  const auto waits = [&](const Json& shard) { return awaits_revived_shard(shard, report); };
  if (std::ranges::none_of(report.at("shards"), waits)) return false;
  client::retry_until(
      os::now() + std::chrono::seconds(options.timeout_seconds),
      [&] {
        if (std::ranges::none_of(ask_to_recover(client, options.request(), options).at("shards"), waits))
          return;
        throw client::RefusedError("a shard still waits for the source of its slots; run recover again");
      },
      100ms);
  return true;
}

int recover(const RecoverArguments& options) {
  client::Client client = options.target.connect();
  tools::require_spoken_level(tools::administer(client, "STATUS"));
  Json done = recover_step(client, options);
  if (done.is_null()) {
    const Json status = tools::administer(client, "STATUS"), request = options.request();
    for (const Json& number : request.at("shards")) {
      if (find_shard(status, number) == nullptr)
        throw std::runtime_error("the cluster has no shard " + number.dump());
    }
    fmt::print("Nothing needs recovery{}.\n", options.shards.empty() ? "" : " in the shards that you named");
    return 0;
  }
  if (done.at("roll_lost")) {
    fmt::print("The roll is recovered.\n");
    // Shards that kept an in-sync copy now elect a primary by themselves, and lose nothing.
    const auto electing = [](const Json& shard) { return shard.at("state") == "electing"; };
    client::retry_until(
        os::now() + std::chrono::seconds(options.timeout_seconds),
        [&] {
          if (std::ranges::none_of(tools::administer(client, "STATUS").at("shards"), electing)) return;
          throw client::RefusedError("some shards are still electing; see quorate status");
        },
        100ms);
    done = recover_step(client, options);
    if (done.is_null()) return 0;
  }
  while (!show_outcome(done, options)) {
    if (!await_next_step(client, done, options)) return 1;
    done = recover_step(client, options);
    if (!done.is_null()) continue;
    fmt::print("The shards that waited need no recovery now.\n");
    break;
  }
  return 0;
}

Action define_recover(Arguments& arguments) {
  auto options = std::make_shared<RecoverArguments>();
  options->target.declare(arguments);
  arguments.optional("--shard", options->shards, "Recover only this shard. May be repeated");
  arguments.flag("--all", options->all,
                 "Also bring back empty the shards whose copies are only out of reach");
  arguments.optional("--gone", options->gone,
                     "Hosts, or addresses of nodes, that are destroyed or wiped. Separate them with commas");
  arguments.flag("--yes", options->yes, "Accept the loss without being asked");
  arguments.optional("--timeout", options->timeout_seconds, "Seconds to wait for the outcome")
      .within(1, 86400);
  arguments.footer(
      "It shows what each survivor holds and what may be lost, and changes nothing until you agree. It "
      "refuses "
      "while silent nodes could go on as a second side, unless --gone names them.");
  return [options] { return recover(*options); };
}

const Subcommand kRecover("recover", "After a disaster, revive a dead shard or a lost roll, accepting a loss",
                          define_recover);

}  // namespace
}  // namespace quorate::cli

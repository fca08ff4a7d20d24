#include "tools/migrate/write_audit.h"

#include <fmt/format.h>

#include "client/fan_out.h"
#include "os/clock.h"
#include "tools/migrate/survey.h"

namespace quorate::migrate {
namespace {

std::uint64_t calls_of(const WriteCounts& counts, const std::string& name) {
  const auto found = counts.find(name);
  return found != counts.end() ? found->second : 0;
}

}  // namespace

void WriteAudit::begin() {
  const std::lock_guard lock(mutex_);
  servers_.look();
  for (auto& [address, server] : servers_.all()) {
    if (!server.client) continue;
    close_connections(*server.client, [&](const std::string& name) {
      return name.starts_with(kConnectionPrefix) && name != side_.connection_name();
    });
  }
  if (!lock_.take(servers_)) {
    fmt::print(
        "The target denies ACL commands to this user, so its other clients cannot be kept from writing. A "
        "failover there will fail the migration.\n");
  }
  servers_.await_replicas();  // Earlier writes must not reach a replica after its first count.
  audit();
}

void WriteAudit::end() {
  const std::lock_guard lock(mutex_);
  if (!lock_.is_held()) return;
  servers_.look();
  lock_.release(servers_);
}

client::Access WriteAudit::writers_access() const {
  client::Access access = side_.access();
  if (has_lock()) access.vet = [this](client::Client& writer) { lock_.log_in(writer); };
  return access;
}

WriteAudit::Verdict WriteAudit::inspect() {
  const std::lock_guard lock(mutex_);
  audit();
  Verdict verdict{.unexplained = std::exchange(unexplained_, {})};
  for (const auto& [server, text] : strays_) verdict.strays.push_back(text);
  return verdict;
}

void WriteAudit::require_no_strays() {
  const Instant asked_at = os::now();
  const std::lock_guard lock(mutex_);
  if (audited_at_ <= asked_at) audit();  // One audit serves all the threads that have waited for it.
  if (!strays_.empty()) throw std::runtime_error(strays_.begin()->second);
  if (unexplained_.empty()) return;
  throw std::runtime_error(fmt::format(
      "another client may have written to slots {:.80} of the target while the migration was out of touch, "
      "since they have moved, or their server's statistics were reset",
      unexplained_.text()));
}

// The replicas are read after the primaries, which gives them a moment to catch up.
std::map<Address, WriteAudit::Reading> WriteAudit::read_servers() {
  std::map<Address, Reading> readings;
  std::mutex mutex;
  const auto read = [&](client::Client& server, const std::optional<SlotSet>& led) {
    auto replication = info(server, "replication");
    if (led && replication["role"] != "master")
      throw client::RefusedError(server.address().text() + " is no longer a primary");
    const Reading reading{info(server, "server")["run_id"],
                          replication["master_replid"],
                          replication["second_repl_offset"] == "-1" ? "" : replication["master_replid2"],
                          number_in(replication["master_repl_offset"]),
                          writes_run(server),
                          server.demand({"DBSIZE"}).integer != 0,
                          led};
    const std::lock_guard lock(mutex);
    readings[server.address()] = reading;
  };
  const std::vector<Shard> shards = side_.shards();
  client::fan_out(shards.size(), [&](std::size_t index) {
    client::Client primary(shards[index].primary, side_.access(), kInspectionTimeout);
    read(primary, shards[index].slots);
  });
  std::vector<std::optional<client::Client>*> others;
  for (auto& [address, server] : servers_.all()) {
    if (server.client && !readings.contains(address)) others.push_back(&server.client);
  }
  client::fan_out(others.size(), [&](std::size_t index) {
    try {
      read(**others[index], std::nullopt);
    } catch (const client::Error&) {
      others[index]->reset();  // It keeps its earlier baseline.
    }
  });
  return readings;
}

// A replica counts its primary's writes too. So if the primary dies, its heir's counts show what it was sent.
void WriteAudit::audit() {
  const Instant began = os::now();
  servers_.look();
  own_.with_none_in_flight([&] {
    const std::map<Address, Reading> readings = read_servers();
    const std::vector<Servers::Server*> open = check_lock(readings);
    std::map<std::string, const Reading*> primaries;  // By stream.
    for (const auto& [server, reading] : readings) {
      if (!baselines_.empty()) judge(server, reading);
      if (reading.led) primaries[reading.stream] = &reading;
    }
    for (const auto& [server, reading] : readings) {
      const Reading* const primary = primaries[reading.stream];
      Baseline& baseline = baselines_[server];
      if (primary != nullptr && reading.offset >= primary->offset) {
        baseline = {reading, primary->led, own_.count(*primary->led)};
      } else if (baseline.reading.run.empty()) {
        baseline = {reading};  // Any of the migration's writes may have yet to reach it.
      }
    }
    // A target that others have written to, or have taken, may be in use, so the lock spreads no further
    // there.
    if (!strays_.empty()) return;
    for (Servers::Server* server : open) lock_.extend_to(*server);
  });
  audited_at_ = began;
}

// Returns the servers that lack the lock, or a part of it.
std::vector<Servers::Server*> WriteAudit::check_lock(const std::map<Address, Reading>& readings) {
  std::vector<Servers::Server*> open;
  for (auto& [address, server] : servers_.all()) {
    if (!lock_.is_held() || !server.client || !readings.contains(address)) continue;
    const Reading& reading = readings.at(address);
    const TargetLock::State state = lock_.state_at(server);
    if (state == TargetLock::State::kAbsent) open.push_back(&server);
    if (reading.led && state == TargetLock::State::kWhole) {
      locked_streams_.insert(reading.stream);
    } else if (reading.led) {
      locked_streams_.erase(reading.stream);
      locked_streams_.erase(reading.parent);
    }
    if (state == TargetLock::State::kTaken) {
      strays_.try_emplace(address,
                          fmt::format("{} no longer belongs to this migration, as after quorate accept "
                                      "or another migration",
                                      address.text()));
    }
  }
  return open;
}

void WriteAudit::judge(const Address& server, const Reading& now) {
  const auto known = baselines_.find(server);
  const Baseline before = known != baselines_.end() ? known->second : Baseline();
  const std::optional<SlotSet> slots = now.led ? now.led : before.reading.led;
  if (!slots) return;
  if (before.slots && before.slots != slots) return void(unexplained_ = unexplained_ | *slots);

  const bool restarted = now.run != before.reading.run;
  if (restarted && now.led && now.has_keys) {
    strays_.try_emplace(
        server, fmt::format("another client may have written to slots {:.80} of the target, since {} has "
                            "restarted, and has keys but not its counts",
                            slots->text(), server.text()));
  }
  const bool was_reset = !restarted && std::ranges::any_of(before.reading.writes, [&](const auto& earlier) {
    return calls_of(now.writes, earlier.first) < earlier.second;
  });
  if (was_reset) unexplained_ = unexplained_ | *slots;
  const bool led_throughout = now.led && before.reading.led && now.stream == before.reading.stream;
  // A write of the migration's that a failover has lost leaves room in the counts for a stray one.
  const bool promoted = now.led && !restarted && !now.parent.empty() && now.parent != before.reading.parent;
  if (promoted && !locked_streams_.contains(now.parent)) {
    strays_.try_emplace(
        server,
        fmt::format("another client may have written to slots {:.80} of the target, which failed over to "
                    "{} while its other clients were not kept from writing",
                    slots->text(), server.text()));
  }
  const WriteCounts own = own_.count(*slots);
  std::vector<std::string> names;
  for (const auto& [name, calls] : now.writes) {
    const std::uint64_t ran = calls - (restarted || was_reset ? 0 : calls_of(before.reading.writes, name));
    const std::uint64_t sent = calls_of(own, name) - calls_of(before.own, name);
    if (ran > sent && (led_throughout || !own_.may_cause(name))) names.push_back(name);
  }
  if (names.empty()) return;
  unexplained_ = unexplained_ | *slots;
  // A replica cannot tell its primary's expiries from a client's deletions, so neither can be ruled out.
  const auto deletes = [](const std::string& name) {
    return name == "del" || name == "unlink" || name == "hdel";
  };
  const bool may_be_expiry = !led_throughout && std::ranges::all_of(names, deletes);
  strays_.insert_or_assign(
      server,
      fmt::format("another client has written to slots {:.80} of the target, at {}, with {:.200}{}",
                  slots->text(), server.text(), fmt::to_string(fmt::join(names, " or ")),
                  may_be_expiry ? ", unless those were keys that expired just before its failover" : ""));
}

}  // namespace quorate::migrate

// SLOWLOG and LATENCY.
#include <algorithm>

#include "commands/access/users.h"
#include "commands/shown_arguments.h"
#include "node/commands/families.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)

const FamilyParts::Latency& latency_parts(const Call& call) { return families_of(call).latency; }

void write_arguments(Call& call, const SlowLog::Entry& entry) {
  if (call.executor.users().may_see_arguments(*call.session.user, entry.sender.user, *entry.command)) {
    return call.reply.bulks(entry.arguments);
  }
  const std::size_t name_words = container_name(*entry.command) == entry.command->name ? 1 : 2;
  call.reply.array(entry.arguments.size());
  for (std::size_t i = 0; i < entry.arguments.size(); ++i)
    call.reply.bulk(i < name_words ? entry.arguments[i] : kRedacted);
}

void slowlog_get(Call& call) {
  // Some clients cannot read an entry that is longer than Redis's, so the user must be asked for.
  const bool with_users = call.size() == 4 && call.is(3, "withusers");
  if (call.size() > 3 && !with_users) return call.fail_arity();
  const auto wanted =
      call.size() == 2
          ? 10
          : call.integer_between(2, -1, INT64_MAX, "ERR count should be greater than or equal to -1");
  if (!wanted) return;
  const auto& entries = latency_parts(call).slow_log.entries;
  const std::size_t count = std::min(entries.size(), static_cast<std::size_t>(*wanted));
  call.reply.array(count);
  for (std::size_t i = 0; i < count; ++i) {
    const SlowLog::Entry& entry = entries[i];
    call.reply.array(with_users ? 7 : 6);
    call.reply.integer(static_cast<std::int64_t>(entry.id));
    call.reply.integer(entry.unix_seconds);
    call.reply.integer(entry.took.count());
    write_arguments(call, entry);
    call.reply.bulk(entry.sender.address);
    call.reply.bulk(entry.sender.name);
    if (with_users) call.reply.bulk(entry.sender.user);
  }
}

void slowlog_len(Call& call) { call.reply.integer(std::ssize(latency_parts(call).slow_log.entries)); }

void slowlog_reset(Call& call) {
  latency_parts(call).slow_log.entries.clear();
  call.reply.ok();
}

// The one kind of event is "command": an entry of the slow log.
void latest(Call& call) {
  const auto& spikes = latency_parts(call).slow_log.spikes;
  call.reply.array(spikes.empty() ? 0 : 1);
  if (spikes.empty()) return;
  call.reply.array(4);
  call.reply.bulk("command");
  call.reply.integer(spikes.rbegin()->first);
  call.reply.integer(to_millis(spikes.rbegin()->second));
  call.reply.integer(to_millis(
      std::ranges::max_element(spikes, {}, [](const auto& spike) { return spike.second; })->second));
}

void history(Call& call) {
  if (!call.is(2, "command")) return call.reply.array(0);
  const auto& spikes = latency_parts(call).slow_log.spikes;
  call.reply.array(spikes.size());
  for (const auto& [second, took] : spikes) {
    call.reply.array(2);
    call.reply.integer(second);
    call.reply.integer(to_millis(took));
  }
}

bool named(const Call& call, std::string_view name) {
  return call.size() == 2 || std::ranges::any_of(call.args.subspan(2), [&](std::string_view given) {
           return is_word(given, name) || is_word(given, name.substr(0, name.find('|')));
         });
}

void reset(Call& call) {
  auto& spikes = latency_parts(call).slow_log.spikes;
  call.reply.integer(named(call, "command") && !std::exchange(spikes, {}).empty() ? 1 : 0);
}

void write_histogram(const Histogram& times, resp::Writer& reply) {
  reply.map(2);
  reply.bulk("calls");
  reply.integer(static_cast<std::int64_t>(times.count()));
  reply.bulk("histogram_usec");
  reply.map(Histogram::kBuckets - std::ranges::count(times.buckets, 0U));
  std::uint64_t so_far = 0;
  for (std::size_t i = 0; i < Histogram::kBuckets; ++i) {
    if (times.buckets[i] == 0) continue;
    reply.integer(Histogram::bound(i).count());
    reply.integer(static_cast<std::int64_t>(so_far += times.buckets[i]));
  }
}

void histogram(Call& call) {
  const std::size_t mark = call.reply.mark();
  std::size_t count = 0;
  for (const Command& command : call.executor.commands()) {
    const Histogram& times = latency_parts(call).stats.command_time[command.id];
    if (times.count() == 0 || !named(call, command.name)) continue;
    ++count;
    call.reply.bulk(command.name);
    write_histogram(times, call.reply);
  }
  call.reply.map_at(mark, count);
}

constexpr Group kLatencyGroup = Group::kServer;
constexpr Command kLatencyCommands[] = {
    {"slowlog|get", -2, kAdmin | kConfidential, kLatencyGroup, kNoKeys, slowlog_get, "[count [WITHUSERS]]",
     "Returns the latest slow commands."},
    {"slowlog|len", 2, kAdmin, kLatencyGroup, kNoKeys, slowlog_len, "", "Counts the slow log's entries."},
    {"slowlog|reset", 2, kAdmin, kLatencyGroup, kNoKeys, slowlog_reset, "", "Empties the slow log."},
    {"latency|latest", 2, kAdmin, kLatencyGroup, kNoKeys, latest, "",
     "Returns the latest and the longest slow command's time."},
    {"latency|history", 3, kAdmin, kLatencyGroup, kNoKeys, history, "event",
     "Returns the slowest command's time in each recent second that had one."},
    {"latency|reset", -2, kAdmin, kLatencyGroup, kNoKeys, reset, "[event ...]", "Forgets those times."},
    {"latency|histogram", -2, kAdmin, kLatencyGroup, kNoKeys, histogram, "[command ...]",
     "Returns how long commands have taken to run."},
};

}  // namespace

Family latency_commands() { return kLatencyCommands; }

}  // namespace quorate::node

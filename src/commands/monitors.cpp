#include "commands/monitors.h"

#include <fmt/core.h>

#include <array>
#include <utility>

#include "commands/arguments.h"
#include "commands/families.h"
#include "commands/parts.h"
#include "commands/shown_arguments.h"

namespace quorate::commands {
namespace {

// A line is then half a megabyte at most.
constexpr ShownLimits kMonitoredArguments{.arguments = 128, .bytes = 1024};

// Administration can hold secrets, and what tools and gateways say to a node is no client's command.
bool is_monitored(const Call& call) {
  const std::string_view container = container_name(call.command);
  if (call.command.has(kAdmin) || container == "quorate" || container == "gateway" || container == "tagged")
    return false;
  // A blocked command was shown when it first ran. A watcher pings to learn that its node is alive.
  return !call.session.blocked && !(call.session.monitoring && call.command.group == Group::kConnection);
}

bool names_a_match(const Call& call, std::string_view pattern) {
  if (call.command.has(kPublishes)) return glob_match(pattern, call[1]);
  bool matches = false;
  call.executor.parts().table.for_each_key(
      call.command, call.args, [&](std::string_view key) { matches = matches || glob_match(pattern, key); });
  return matches;
}

// In the quoting that redis-cli reads.
void append_quoted_word(std::string& line, std::string_view word) {
  constexpr std::string_view kEscaped = "\\\"\n\r\t\a\b";
  constexpr std::string_view kEscapes = "\\\"nrtab";
  constexpr std::string_view kDigits = "0123456789abcdef";
  line += " \"";
  for (const char each : word) {
    const auto byte = static_cast<unsigned char>(each);
    if (byte >= ' ' && byte <= '~' && each != '\\' && each != '"') {
      line += each;
    } else if (const std::size_t at = kEscaped.find(each); at != std::string_view::npos) {
      line += {'\\', kEscapes[at]};
    } else {
      line += {'\\', 'x', kDigits[byte >> 4], kDigits[byte & 15]};
    }
  }
  line += '"';
}

std::string monitor_line(const Call& call, bool redacts) {
  const Executor::Parts& parts = call.executor.parts();
  std::string line = fmt::format("+{}.{:06} [0 {}]", parts.now_us / 1'000'000, parts.now_us % 1'000'000,
                                 parts.current.in_script ? "lua" : parts.host.sender_address(call.session));
  // The command inside a ONCE has a line of its own, if it runs.
  const auto inner_at = static_cast<std::size_t>(call.command.keys.inner_at);
  const Args own = inner_at != 0 ? call.args.first(inner_at) : call.args;
  for (const std::string& word :
       shown_arguments(parts.table, call.command, own, kMonitoredArguments, redacts))
    append_quoted_word(line, word);
  line += "\r\n";
  return line;
}

void monitor(Call& call) {
  const bool matches = call.size() == 3 && call.is(1, "match");
  if (call.size() > 1 && !matches) return call.fail(kSyntaxError);
  constexpr std::size_t kLongestPattern = 256;  // So that none is costly.
  if (matches && call[2].size() > kLongestPattern)
    return call.fail(fmt::format("ERR The pattern may be {} bytes at most", kLongestPattern));
  call.executor.parts().monitors.add(call, matches ? std::optional<std::string>(call[2]) : std::nullopt);
  call.reply.ok();
}

constexpr Command kMonitorCommands[] = {
    {"monitor", -1, kAdmin | kConfidential | kNoMulti, Group::kServer, kNoKeys, monitor, "[MATCH pattern]",
     "Streams the commands that this node runs, or only those on such keys and channels. RESET ends it."},
};

}  // namespace

Family monitor_commands() { return kMonitorCommands; }

void Monitors::add(const Call& call, std::optional<std::string> pattern) {
  forget(call.session);
  call.session.monitoring = true;
  monitor_ = &call.command;
  watchers_.push_back({&call.session, std::move(pattern)});
}

void Monitors::forget(Session& session) {
  if (std::exchange(session.monitoring, false))
    std::erase_if(watchers_, [&](const Watcher& watcher) { return watcher.session == &session; });
}

bool Monitors::is_exec(const Call& call) { return call.command.has(kRunsTransaction); }

void Monitors::tell_watchers(const Call& call) const {
  if (!is_monitored(call)) return;
  const Executor::Parts& parts = call.executor.parts();
  std::array<std::string, 2> lines;  // In full, and redacted.
  for (const auto& [session, pattern] : watchers_) {
    if (session == &call.session) continue;
    const User& viewer = *session->user;
    if (!viewer.unrestricted && parts.users.check(viewer, *monitor_, {&monitor_->name, 1})) {
      parts.host.disconnect(*session);
      continue;
    }
    const bool redacts = !parts.users.may_see_arguments(viewer, call.session.user_name(), call.command);
    // A pattern would let the watcher guess what is redacted.
    if (pattern && (redacts || !names_a_match(call, *pattern))) continue;
    std::string& line = lines[redacts ? 1 : 0];
    if (line.empty()) line = monitor_line(call, redacts);
    parts.host.guard_message(*session);
    parts.host.push(*session, line);
  }
}

}  // namespace quorate::commands

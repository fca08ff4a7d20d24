#include "node/clients/slow_log.h"

#include <fmt/core.h>

#include "os/clock.h"

namespace quorate::node {
namespace {

constexpr std::size_t kMaxArguments = 32;
constexpr std::size_t kLongestArgument = 128;
constexpr std::size_t kMaxSpikes = 160;

std::string shortened(std::string_view argument) {
  if (argument.size() <= kLongestArgument) return std::string(argument);
  return fmt::format("{}... ({} more bytes)", argument.substr(0, kLongestArgument),
                     argument.size() - kLongestArgument);
}

}  // namespace

void SlowLog::add(const Connection& client, const commands::Prepared& request, Duration took) {
  Entry entry{next_id_++, os::unix_micros() / 1'000'000, took,
              {},         Sender::of(client, request),   request.command};
  const std::size_t count = request.args.size();
  const std::size_t shown = count > kMaxArguments ? kMaxArguments - 1 : count;
  const std::size_t name_words = request.command->name.find('|') == std::string_view::npos ? 1 : 2;
  for (std::size_t i = 0; i < shown; ++i) {
    const bool secret = i >= name_words && request.command->has(commands::kSecret);
    entry.arguments.push_back(secret ? "(redacted)" : shortened(request.args[i]));
  }
  if (shown < count) entry.arguments.push_back(fmt::format("... ({} more arguments)", count - shown));
  spikes[entry.unix_seconds] = std::max(spikes[entry.unix_seconds], took);
  if (spikes.size() > kMaxSpikes) spikes.erase(spikes.begin());
  entries.push_front(std::move(entry));
  while (entries.size() > settings_.slowlog_max_len) entries.pop_back();
}

}  // namespace quorate::node

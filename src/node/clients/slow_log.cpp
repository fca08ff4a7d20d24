#include "node/clients/slow_log.h"

#include "commands/shown_arguments.h"
#include "os/clock.h"

namespace quorate::node {
namespace {

constexpr commands::ShownLimits kLoggedArguments{.arguments = 32, .bytes = 128};
constexpr std::size_t kMaxSpikes = 160;

}  // namespace

void SlowLog::add(const commands::Table& table, const Connection& client, const commands::Prepared& request,
                  Duration took) {
  Entry entry{next_id_++,
              os::unix_micros() / 1'000'000,
              took,
              commands::shown_arguments(table, *request.command, request.args, kLoggedArguments),
              Sender::of(client, request),
              request.command};
  spikes[entry.unix_seconds] = std::max(spikes[entry.unix_seconds], took);
  if (spikes.size() > kMaxSpikes) spikes.erase(spikes.begin());
  entries.push_front(std::move(entry));
  while (entries.size() > settings_.slowlog_max_len) entries.pop_back();
}

}  // namespace quorate::node

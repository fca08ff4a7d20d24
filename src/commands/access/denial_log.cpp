#include "commands/access/denial_log.h"

#include <algorithm>

namespace quorate::commands {
namespace {

constexpr std::size_t kMaxEntries = 128;
constexpr std::size_t kLongestText = 1024;
constexpr std::int64_t kRepeatMillis = 60'000;

}  // namespace

void DenialLog::add(const Denial& denial, std::string_view context, std::string_view user, std::string client,
                    std::int64_t now_ms) {
  const std::string_view object = denial.object.substr(0, kLongestText);
  auto entry = std::ranges::find_if(entries, [&](const Entry& earlier) {
    return earlier.object == object && earlier.reason == denial.reason && earlier.context == context &&
           earlier.user == user && now_ms - earlier.updated_ms < kRepeatMillis;
  });
  if (entry == entries.end()) {
    entry = entries.insert(
        entry, {next_id_++, denial.reason, context, std::string(object), std::string(user), now_ms});
  }
  ++entry->count;
  entry->updated_ms = now_ms;
  entry->client = std::move(client);
  std::rotate(entries.begin(), entry, entry + 1);
  if (entries.size() > kMaxEntries) entries.pop_back();
}

}  // namespace quorate::commands

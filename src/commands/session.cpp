#include "commands/session.h"

#include <algorithm>

#include "commands/listing.h"
#include "commands/parts.h"

namespace quorate::commands {

Session::Session() = default;
Session::~Session() = default;

std::string_view Session::user_name() const { return user ? user->name : kDefaultUser; }

int Session::queued_commands() const { return in_multi ? static_cast<int>(transaction->queued.size()) : -1; }

std::size_t Session::watched_keys() const { return transaction ? transaction->watches.size() : 0; }

Session::SubscriptionCounts Session::subscription_counts() const {
  if (!subscriptions) return {};
  const auto& names = subscriptions->names;
  return {names[kPlainChannel].size(), names[kChannelPattern].size(), names[kShardChannel].size()};
}

std::size_t Session::held_bytes() const {
  return (transaction ? transaction->bytes() : 0) + (subscriptions ? subscriptions->bytes : 0) +
         (blocked ? blocked->bytes : 0) + (tracking ? tracking->bytes() : 0);
}

bool is_printable_word(std::string_view text) {
  constexpr std::size_t kLongest = 1024;
  return text.size() <= kLongest && std::ranges::all_of(text, [](char c) { return c >= '!' && c <= '~'; });
}

}  // namespace quorate::commands

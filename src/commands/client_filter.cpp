#include "commands/client_filter.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace quorate::commands {

// It moves `index` past the filter, and returns none after replying with an error.
ClientFilter::Test ClientFilter::read_test(resp::Args args, std::size_t& index, resp::Writer& reply) {
  if (index + 1 >= args.size()) return reply.error(kSyntaxError), nullptr;
  const std::string_view name = args[index];
  const std::string_view value = args[index + 1];
  index += 2;
  if (is_word(name, "addr")) return [=](const ListedClient& client) { return client.peer() == value; };
  if (is_word(name, "laddr")) return [=](const ListedClient& client) { return client.local() == value; };
  if (is_word(name, "user")) return [=](const ListedClient& client) { return client.user == value; };
  if (is_word(name, "name")) return [=](const ListedClient& client) { return client.name == value; };
  if (is_word(name, "maxage")) {
    const auto age = parse_integer(value);
    if (!age) return reply.error(kNotInteger), nullptr;
    if (*age < 0) return reply.error(kNotPositive), nullptr;
    return [=](const ListedClient& client) { return client.age_seconds >= *age; };
  }
  if (is_word(name, "id")) {
    if (parse_integer(value).value_or(0) < 1)
      return reply.error("ERR client-id should be greater than 0"), nullptr;
    std::vector<std::uint64_t> ids;
    for (--index; index < args.size() && parse_integer(args[index]); ++index)
      ids.push_back(*parse_integer(args[index]));
    std::ranges::sort(ids);
    return [=](const ListedClient& client) { return std::ranges::binary_search(ids, client.id); };
  }
  if (!is_word(name, "type")) return reply.error(kSyntaxError), nullptr;
  constexpr std::array kTypes{"normal", "pubsub", "master", "primary", "replica", "slave"};
  if (std::ranges::none_of(kTypes, [&](std::string_view type) { return is_word(value, type); }))
    return reply.error(fmt::format("ERR Unknown client type '{}'", value.substr(0, 64))), nullptr;
  return [=](const ListedClient& client) { return is_word(value, client.subscribed ? "pubsub" : "normal"); };
}

std::optional<ClientFilter> ClientFilter::read(resp::Args args, bool skips_caller, resp::Writer& reply) {
  constexpr std::size_t kMaxFilters = 16;
  ClientFilter filter;
  filter.skips_caller_ = skips_caller;
  for (std::size_t i = 2; i < args.size();) {
    if (is_word(args[i], "skipme") && i + 1 < args.size() &&
        (is_word(args[i + 1], "yes") || is_word(args[i + 1], "no"))) {
      filter.skips_caller_ = is_word(args[i + 1], "yes");
      i += 2;
    } else if (filter.tests_.size() == kMaxFilters) {
      return reply.error(kSyntaxError), std::nullopt;
    } else if (!filter.tests_.emplace_back(read_test(args, i, reply))) {
      return std::nullopt;
    }
  }
  return filter;
}

bool ClientFilter::passes(const ListedClient& client) const {
  return !(skips_caller_ && client.is_caller) &&
         std::ranges::all_of(tests_, [&](const Test& test) { return test(client); });
}

}  // namespace quorate::commands

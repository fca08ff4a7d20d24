#include "commands/collections/collection.h"

namespace quorate::commands {

std::optional<MultiPop> MultiPop::parse(const Call& call, std::string_view front, std::string_view back) {
  const bool blocking = call.command.has(kBlocking);
  const std::size_t keys_at = blocking ? 3 : 2;
  const auto key_count =
      call.integer_between(keys_at - 1, 1, INT64_MAX, "ERR numkeys should be greater than 0");
  if (!key_count) return std::nullopt;
  const std::size_t end_at = keys_at + *key_count;
  if (end_at >= call.size() || !(call.is(end_at, front) || call.is(end_at, back))) {
    return call.fail(kSyntaxError), std::nullopt;
  }
  MultiPop pop = {call.args.subspan(keys_at, *key_count), call.is(end_at, back)};
  std::size_t next = end_at + 1;
  if (next + 1 < call.size() && call.is(next, "count")) {
    const auto count = call.integer_between(next + 1, 1, INT64_MAX, "ERR count should be greater than 0");
    if (!count) return std::nullopt;
    pop.count = *count;
    next += 2;
  }
  if (next != call.size()) return call.fail(kSyntaxError), std::nullopt;
  if (blocking && !(pop.timeout_ms = call.timeout_in_seconds(1))) return std::nullopt;
  return pop;
}

std::size_t MultiPop::begin_reply(const Call& call, std::string_view key, std::size_t size) const {
  call.reply.array(2);
  call.reply.bulk(key);
  call.reply.array(std::min(count, size));
  return std::min(count, size);
}

Ranks Ranks::between(std::int64_t start, std::int64_t stop, std::size_t size) {
  const auto length = static_cast<std::int64_t>(size);
  start = std::max<std::int64_t>(start < 0 ? start + length : start, 0);
  stop = std::min(stop < 0 ? stop + length : stop, length - 1);
  if (start > stop) return {};
  return {static_cast<std::size_t>(start), static_cast<std::size_t>(stop - start + 1)};
}

}  // namespace quorate::commands

// Commands that wait. Each takes a private link, and nothing that its client sends later starts before it
// ends.
#include <algorithm>
#include <cmath>

#include "gateway/clients/call.h"

namespace quorate::gateway {
namespace {

using PartReplies = std::span<const std::string>;

// Sends `args`, in which the timeout is at `index`.
void block(Call& call, Args args, std::size_t index, bool in_millis) {
  constexpr double kForeverMillis = 1e15;
  const auto whole = commands::parse_integer(args[index]);
  const std::optional<double> given =
      in_millis ? std::optional<double>(whole) : commands::parse_double(args[index]);
  const double millis = std::ceil(given.value_or(-1) * (in_millis ? 1 : 1000));
  // The node words the error, at once. It would accept a few of these, so they take a private link all the
  // same.
  if (millis < 0 || millis > 9e18) {
    Command& request = call.request(args);
    request.carrier = Command::Carrier::kBlocking;
    call.begin_waiting();
    return call.send(request);
  }
  Command& request = call.request(args.first(index));
  request.timeout = {millis == 0 || millis > kForeverMillis
                         ? kNever
                         : call.now + std::chrono::milliseconds(std::llround(millis)),
                     static_cast<std::uint32_t>(request.arguments.size()), in_millis};
  append_bulks(request.arguments, args.subspan(index + 1));
  request.argument_count = args.size();
  request.carrier = Command::Carrier::kBlocking;
  call.begin_waiting();
  call.send(request);
}

void timeout_last(Call& call) { block(call, call.args, call.size() - 1, false); }

void timeout_first(Call& call) { block(call, call.args, 1, false); }

// `$` means the stream's end at the time that a node first sees the command, so a command that was sent again
// would skip what came in between. This asks for each stream's last id, and has the call run again.
void find_stream_ends(Call& call, Args keys) {
  std::vector<std::string_view> args = {"XREAD", "STREAMS"};
  args.insert(args.end(), keys.begin(), keys.end());
  args.insert(args.end(), keys.size(), "LAST-ID");
  call.ask_first(std::array{&call.request(args)},
                 [&client = call.client](PartReplies parts) { client.stream_ids = parts[0]; });
}

void read_streams(Call& call) {
  std::size_t timeout_at = 0;
  std::size_t next = 1;
  while (next + 1 < call.size() && !call.is(next, "streams")) {
    if (call.is(next, "block")) timeout_at = next + 1;
    next += call.is(next, "group") ? 3 : call.is(next, "noack") ? 1 : 2;
  }
  if (timeout_at == 0 || next + 1 >= call.size()) return forward(call);
  const Args streams = call.args.subspan(next + 1);
  const std::size_t count = streams.size() / 2;
  const bool open_ended = !call.command.has(commands::kWrite) && streams.size() % 2 == 0 &&
                          std::ranges::count(streams.last(count), "$") != 0;
  if (!open_ended) return block(call, call.args, timeout_at, true);
  if (!call.client.stream_ids) return find_stream_ends(call, streams.first(count));

  const std::string ids = *std::exchange(call.client.stream_ids, std::nullopt);
  std::string_view unread = ids;
  resp::Token token;
  resp::read_token(unread, token);
  if (token.type != resp::Type::kArray) return call.reply.raw(ids);
  std::vector<std::string_view> args(call.args.begin(), call.args.end());
  for (std::size_t i = 0; i < count; ++i) {
    resp::read_token(unread, token);
    if (std::string_view& id = args[args.size() - count + i]; id == "$") id = token.text;
  }
  block(call, args, timeout_at, true);
}

constexpr Rule kBlockingRules[] = {
    {"blpop", timeout_last, Rule::kQueueable},    {"brpop", timeout_last, Rule::kQueueable},
    {"blmove", timeout_last, Rule::kQueueable},   {"brpoplpush", timeout_last, Rule::kQueueable},
    {"bzpopmin", timeout_last, Rule::kQueueable}, {"bzpopmax", timeout_last, Rule::kQueueable},
    {"blmpop", timeout_first, Rule::kQueueable},  {"bzmpop", timeout_first, Rule::kQueueable},
    {"xread", read_streams, Rule::kQueueable},    {"xreadgroup", read_streams, Rule::kQueueable},
};

}  // namespace

Rules blocking_rules() { return kBlockingRules; }

}  // namespace quorate::gateway

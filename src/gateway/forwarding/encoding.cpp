#include "gateway/forwarding/encoding.h"

#include <fmt/core.h>

#include <array>

#include "base/testing.h"
#include "gateway/forwarding/link_pool.h"
#include "gateway/forwarding/tags.h"

namespace quorate::gateway {
namespace {

std::vector<std::string_view> switches_of(const Request& request) {
  const Command& command = request.command();
  std::vector<std::string_view> words;
  if (command.route == Command::kByKeys) words.emplace_back("MESSAGES");
  if (request.large_reply.bytes > 0) words.emplace_back("LARGE");
  if (command.only_if_repeat || request.trouble.unless_repeat) words.emplace_back("REPEAT");
  if (command.tracked) words.emplace_back("TRACK");
  if (command.asks_stamp) words.emplace_back("STAMP");
  if (const std::uint64_t& writer = request.origin->writer;
      command.kind == Command::Kind::kWrite && writer != 0)
    words.insert(words.end(), {"WRITER", {reinterpret_cast<const char*>(&writer), sizeof writer}});
  if (const commands::Turn& turn = request.origin->order.turn(); command.route != Command::kNoRoute)
    words.insert(words.end(), {"TURN", {reinterpret_cast<const char*>(&turn), sizeof turn}});
  if (const std::string_view trail = request.origin->order.trail();
      command.route != Command::kNoRoute && !trail.empty())
    words.insert(words.end(), {"TRAIL", trail});
  return words;
}

// A read's stamp only sets its tag apart from those of reads that have no expectation.
sessions::Tag tag_of(const Request& request, const ShardMap& map) {
  if (!request.session)
    return {.session = 1, .stamp = request.sent()->expects ? 1U : 0U, .slot = request.command().slot};
  return {request.session->id(),
          request.sequence,
          request.session->floor(),
          request.earlier != nullptr ? request.earlier->sequence : 0,
          request.stamp,
          target_of(request, map)};
}

void write_expectation(const Request& request, std::string_view tag, const ShardMap& map,
                       resp::Writer& writer) {
  const Command& command = request.command();
  const std::vector<std::string_view> switches = switches_of(request);
  const std::size_t cancels = request.sent()->cancels;
  writer.array(command.expectation.size() + 2 * cancels + switches.size() +
               4 * request.trouble.needed.size() + 3);
  writer.raw("$7\r\nGATEWAY\r\n$6\r\nEXPECT\r\n");
  writer.bulk(tag);
  const auto due = request.origin->order.cancels.due_before(command.slot, request.last_send.shard, map);
  for (std::size_t i = 0; i < cancels; ++i) {
    writer.bulk("FENCE");
    writer.bulk(due[i]);
  }
  for (const std::string_view word : switches) writer.bulk(word);
  for (const std::shared_ptr<const Script>& script : request.trouble.needed) {
    writer.bulk("SCRIPT");
    writer.bulk(script->sha);
    writer.bulk(script->mark ? encoded(*script->mark) : "");
    writer.bulk(script->body);
  }
  for (const std::string& word : command.expectation) writer.bulk(word);
}

void write_with_timeout(const Command& command, Duration left, resp::Writer& writer) {
  const std::string_view arguments = command.arguments;
  const long long millis = std::max(to_millis(left + 999us), 1LL);
  writer.raw(arguments.substr(0, command.timeout.offset));
  writer.bulk(command.timeout.in_millis ? std::to_string(millis)
                                        : fmt::format("{}.{:03}", millis / 1000, millis % 1000));
  writer.raw(arguments.substr(command.timeout.offset));
}

void write_next_poll(std::string_view arguments, std::int64_t number, resp::Writer& writer) {
  writer.raw(arguments.substr(0, arguments.rfind('$')));
  writer.bulk_integer(number);
}

}  // namespace

bool has_expectation(const Request& request) {
  return !request.command().expectation.empty() || !request.trouble.needed.empty() ||
         !switches_of(request).empty();
}

void encode(const Request& request, const ShardMap& map, Instant now, Duration longest_block,
            resp::Buffer& out) {
  const Command& command = request.command();
  const bool cancelling = request.is_cancelling();
  resp::Writer writer(out);
  std::array<char, sessions::Tag::kSize> bytes;
  const std::string_view tag(bytes.data(), bytes.size());
  if (request.is_tagged()) tag_of(request, map).encode(bytes.data());
  if (!cancelling) {
    if (request.sent()->expects) write_expectation(request, tag, map, writer);
    if (command.keeps_place())
      writer.bulks(std::array<std::string_view, 3>{"GATEWAY", "PLACE", std::to_string(request.place)});
    if (!command.preamble.empty()) out.append(command.preamble);
  }
  const std::size_t count = cancelling ? 2 : command.argument_count;
  const bool names_caller = !command.caller.empty();
  writer.array(count + (names_caller ? 3 : 0) + (request.is_tagged() ? 2 : 0));
  if (names_caller) {
    writer.raw("$7\r\nGATEWAY\r\n$3\r\nFOR\r\n");
    writer.bulk(command.caller);
  }
  if (request.is_tagged()) {
    writer.raw("$6\r\nTAGGED\r\n");
    writer.bulk(tag);
  }
  if (cancelling) return writer.raw(kCancelArguments);
  if (request.poll_number != 0) return write_next_poll(command.arguments, request.poll_number, writer);
  if (command.timeout.offset == 0) return writer.raw(command.arguments);
  if (request.sent()->is_last_look) return write_with_timeout(command, 0ms, writer);
  write_with_timeout(command, std::min(command.timeout.at, now + longest_block) - now, writer);
}

}  // namespace quorate::gateway

#include "gateway/clients/audience.h"

namespace quorate::gateway {
namespace {

// Of one transaction. It then has no more parts than an MGET can have.
constexpr std::size_t kMostCountedMessages = kSlotCount;

std::string_view text_in(std::string_view bulk) {
  resp::Token token;
  resp::read_token(bulk, token);
  return token.text;
}

}  // namespace

Command* ask_for_audience(const Call& call, std::string_view channel) {
  const ShardMap& map = call.parts.map;
  const ShardIndex hub = map.owner(commands::slot_of_hub(
      messaging::lane_of(call.parts.dialler.level < kFifthProtocolLevel ? messaging::Spread::kByChannel
                                                                        : messaging::Spread::kCommon,
                         channel)));
  if (map.active().size() < 2 || call.shard() == kNoShard || hub == kNoShard ||
      map[hub].state != Shard::State::kServing || is_of_events(ChannelKind::kPlain, channel))
    return nullptr;
  Command& count = call.aside(hub, {"GATEWAY", "AUDIENCE", channel, std::to_string(map[call.shard()].id)});
  count.hasty_wait = kLongestQueue;  // The message's own reply may wait for that hub too.
  return &count;
}

void write_audience(std::string_view of_node, std::string_view of_hub, resp::Writer& reply) {
  of_node.starts_with(':') && of_hub.starts_with(':')
      ? reply.integer(integer_of(of_node) + integer_of(of_hub))
      : reply.raw(of_node);
}

TransactionAudience::TransactionAudience(std::string_view commands) {
  resp::skip_reply(commands);  // MULTI has no element.
  for (std::size_t element = 0, messages = 0; messages < kMostCountedMessages; ++element) {
    const std::string_view before = commands;
    if (resp::skip_reply(commands) != resp::ReadStatus::kComplete) return;
    if (!before.starts_with("*3\r\n")) continue;
    const auto words = elements_of(before.substr(0, before.size() - commands.size()));
    if (!commands::is_word(text_in(words[0]), "publish")) continue;
    channels_[text_in(words[1])].push_back(element);
    ++messages;
  }
}

void TransactionAudience::ask(const Call& call, std::vector<Command*>& requests) {
  for (const auto& [channel, elements] : std::exchange(channels_, {})) {
    Command* const count = ask_for_audience(call, channel);
    if (count == nullptr) continue;
    for (const std::size_t element : elements) part_of_element_[element] = requests.size();
    requests.push_back(count);
  }
}

void TransactionAudience::write(std::span<const std::string> parts, Joiner& reply) const {
  const std::string_view of_exec = parts.front();
  if (part_of_element_.empty() || !of_exec.starts_with('*') || of_exec.starts_with("*-"))
    return reply.quote(of_exec);
  const std::vector<std::string_view> elements = elements_of(of_exec);
  reply.array(elements.size());
  for (std::size_t i = 0; i < elements.size(); ++i) {
    const auto part = part_of_element_.find(i);
    part == part_of_element_.end() ? reply.quote(elements[i])
                                   : write_audience(elements[i], parts[part->second], reply);
  }
}

}  // namespace quorate::gateway

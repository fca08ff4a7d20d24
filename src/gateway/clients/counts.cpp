#include "gateway/clients/counts.h"

#include "gateway/clients/clients.h"

namespace quorate::gateway {
namespace {

using commands::ChannelCount;

// Of one transaction. It then has no more parts than an MGET can have.
constexpr std::size_t kMostCountedChannels = kSlotCount;
constexpr Duration kLongestWaitForCount = 2s;  // Longer than a failover.

std::string_view text_in(std::string_view bulk) {
  resp::Token token;
  resp::read_token(bulk, token);
  return token.text;
}

std::optional<std::string_view> channel_in(Args words) {
  constexpr std::size_t kInsideOnce = 3;
  if (words.size() > kInsideOnce && commands::is_word(words[0], "once")) words = words.subspan(kInsideOnce);
  return words.size() == 3 && commands::is_word(words[0], "publish") ? std::optional(words[1]) : std::nullopt;
}

// Null if the hub is known to be down.
Command* ask_roster(const Call& call, std::string_view channel) {
  const ShardMap& map = call.parts.map;
  const ShardIndex hub = map.owner(messaging::kHubSlot);
  if (hub != kNoShard && map[hub].state == Shard::State::kDown) return nullptr;
  Command& question = call.aside(0, {"GATEWAY", "COUNT", channel});
  question.follows_hub = true;
  if (!call.client.clients.listening().hub_is_slow) question.hasty_wait = kLongestWaitForCount;
  return &question;
}

std::int64_t count_in(std::string_view answer, Listening& listening) {
  listening.hub_is_slow = answer.starts_with('-') && resp::worth_retrying(answer);
  return answer.starts_with(':') ? integer_of(answer) : ChannelCount::kUnknown;
}

// At protocol level 4 a node counts its own subscribers, and a channel's hub those at the other primaries.
Command* ask_for_others(const Call& call, std::string_view channel) {
  const ShardMap& map = call.parts.map;
  const ShardIndex hub =
      map.owner(messaging::slot_of_hub(messaging::lane_of(messaging::Spread::kByChannel, channel)));
  if (call.shard() == kNoShard || hub == kNoShard || map[hub].state != Shard::State::kServing) return nullptr;
  Command& question = call.aside(hub, {"GATEWAY", "AUDIENCE", channel, std::to_string(map[call.shard()].id)});
  question.hasty_wait = kLongestQueue;
  return &question;
}

}  // namespace

PublishCounts::PublishCounts(Args call) {
  if (const auto channel = channel_in(call)) channels_[*channel] = {0};
}

PublishCounts::PublishCounts(std::string_view commands) {
  resp::skip_reply(commands);  // MULTI has no element.
  for (std::size_t element = 0;; ++element) {
    const std::string_view before = commands;
    if (resp::skip_reply(commands) != resp::ReadStatus::kComplete) return;
    if (!before.starts_with("*3\r\n") && !before.starts_with("*6\r\n")) continue;
    std::vector<std::string_view> words = elements_of(before.substr(0, before.size() - commands.size()));
    std::ranges::transform(words, words.begin(), text_in);
    if (const auto channel = channel_in(words)) channels_[*channel].push_back(element);
  }
}

bool PublishCounts::await_for_once(Call& call) {
  if (channels_.empty()) return true;
  if (!call.await_level()) return false;
  if (call.parts.dialler.level < kFifthProtocolLevel) return true;
  Client& client = call.client;
  const auto channels = std::exchange(channels_, {});
  if (client.counted && client.counted->position == client.position) return true;
  std::vector<ChannelCount> counts;
  std::vector<Command*> questions;
  for (const auto& [channel, elements] : channels) {
    counts.push_back({std::string(channel)});
    if (questions.size() == kMostCountedChannels) continue;
    if (Command* const question = ask_roster(call, channel)) questions.push_back(question);
  }
  const auto take = [&client, counts,
                     position = client.position](std::span<const std::string> answers) mutable {
    for (std::size_t i = 0; i < answers.size(); ++i)
      counts[i].subscribers = count_in(answers[i], client.clients.listening());
    client.counted = std::make_unique<Client::Counted>(Client::Counted{position, encoded(counts)});
  };
  questions.empty() ? std::function(take)({}) : call.ask_first(questions, take);
  return !call.put_off;
}

void PublishCounts::give(const Call& call, Command& request) {
  const std::unique_ptr<Client::Counted> counted = std::move(call.client.counted);
  if (counted && counted->position == call.client.position)
    request.expectation.insert(request.expectation.begin(), {"COUNTS", std::move(counted->counts)});
}

void PublishCounts::ask(const Call& call, std::vector<Command*>& requests) {
  if (call.parts.dialler.level >= kFifthProtocolLevel) listening_ = &call.client.clients.listening();
  // Its own shard has the roster, or else refuses it.
  if (listening_ != nullptr && call.slot == messaging::kHubSlot) return;
  for (const auto& [channel, elements] : std::exchange(channels_, {})) {
    Command* const question = requests.size() > kMostCountedChannels ? nullptr
                              : listening_ != nullptr                ? ask_roster(call, channel)
                                                                     : ask_for_others(call, channel);
    for (const std::size_t element : elements)
      part_of_element_[element] = question != nullptr ? requests.size() : 0;
    if (question != nullptr) requests.push_back(question);
  }
}

void PublishCounts::write(std::span<const std::string> parts, Joiner& reply) const {
  const auto write_element = [&](std::size_t element, std::string_view own) {
    const auto part = part_of_element_.find(element);
    if (part == part_of_element_.end() || !own.starts_with(':')) return reply.quote(own);
    const std::string_view answer = part->second != 0 ? std::string_view(parts[part->second]) : "";
    if (listening_ == nullptr)
      return reply.integer(integer_of(own) + (answer.starts_with(':') ? integer_of(answer) : 0));
    reply.integer(answer.empty() ? ChannelCount::kUnknown : count_in(answer, *listening_));
  };
  const std::string_view whole = parts.front();
  if (part_of_element_.empty() || !whole.starts_with('*') || whole.starts_with("*-"))
    return write_element(0, whole);
  const std::vector<std::string_view> elements = elements_of(whole);
  reply.array(elements.size());
  for (std::size_t i = 0; i < elements.size(); ++i) write_element(i, elements[i]);
}

}  // namespace quorate::gateway

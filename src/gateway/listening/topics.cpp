#include "gateway/listening/topics.h"

#include "commands/arguments.h"

namespace quorate::gateway {
namespace {

constexpr std::string_view kOfOneKey = "__keyspace@0__:";

}  // namespace

bool Topic::may_have_events() const {
  if (kind != ChannelKind::kPattern || names_events()) return names_events();
  return commands::glob_may_begin(name, kOfOneKey) || commands::glob_may_begin(name, "__keyevent@0__:");
}

std::optional<Slot> Topic::slot() const {
  if (kind == ChannelKind::kShard) return key_slot(name);
  if (kind != ChannelKind::kPlain || !name.starts_with(kOfOneKey)) return std::nullopt;
  return key_slot(std::string_view(name).substr(kOfOneKey.size()));
}

std::size_t Topics::clients(const Topic& topic) const {
  const auto found = seats_.find(topic);
  return found != seats_.end() ? found->second.size() : 0;
}

void Topics::add(const Topic& topic, std::uint64_t client, Member& member, Mark from) {
  seats_[topic][client] = {&member, from};
}

void Topics::remove(const Topic& topic, std::uint64_t client) {
  const auto found = seats_.find(topic);
  if (found->second.erase(client); found->second.empty()) seats_.erase(found);
}

void Topics::for_each_seat(const Topic& topic, const auto& visit) const {
  const auto found = seats_.find(topic);
  if (found == seats_.end()) return;
  for (const auto& [client, seat] : found->second) visit(seat);
}

void Topics::for_each_match(std::string_view channel, const std::function<void(const Topic&)>& visit) const {
  if (const auto named = seats_.find({ChannelKind::kPlain, std::string(channel)}); named != seats_.end())
    visit(named->first);
  for (auto next = seats_.lower_bound({ChannelKind::kPattern, ""});
       next != seats_.end() && next->first.kind == ChannelKind::kPattern; ++next) {
    if (commands::glob_match(next->first.name, channel)) visit(next->first);
  }
}

void Topics::deliver(const Topic& topic, std::string_view channel, std::string_view text, Mark mark) const {
  const bool pattern = topic.kind == ChannelKind::kPattern;
  resp::Buffer elements;
  resp::Writer writer(elements);
  writer.bulk(pattern ? "pmessage" : topic.kind == ChannelKind::kShard ? "smessage" : "message");
  if (pattern) writer.bulk(topic.name);
  writer.bulk(channel);
  writer.bulk(text);
  for_each_seat(topic, [&](const Seat& seat) {
    if (mark >= seat.from) seat.member->hear(topic, pattern ? 4 : 3, elements.view());
  });
}

void Topics::miss(const Topic& topic) const {
  for_each_seat(topic, [](const Seat& seat) { seat.member->miss(); });
}

void Topics::miss_all() const {
  for (const auto& [topic, seats] : seats_) miss(topic);
}

void Topics::refuse(const Topic& topic, std::string_view error) const {
  for_each_seat(topic, [&](const Seat& seat) { seat.member->refuse(topic, error); });
}

void Topics::refuse_all(std::string_view error, const std::function<bool(const Topic&)>& concerns) const {
  for (const auto& [topic, seats] : seats_) {
    if (concerns(topic)) refuse(topic, error);
  }
}

}  // namespace quorate::gateway

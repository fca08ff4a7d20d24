#include "tools/migrate/pending_lists.h"

#include <algorithm>

namespace quorate::migrate {
namespace {

constexpr std::size_t kStreamsAtOnce = 500;

bool has_pending_entries(std::string_view payload) try {
  return std::ranges::any_of(rdb::read_payload(payload).stream.groups,
                             [](const rdb::Stream::Group& group) { return !group.pending.empty(); });
} catch (const std::runtime_error&) {
  return false;  // The target refuses it, and it is named as a problem.
}

const resp::Reply& field_of(const resp::Reply& pairs, std::string_view name) {
  for (std::size_t i = 0; i + 1 < pairs.elements.size(); i += 2) {
    if (pairs.elements[i].text == name) return pairs.elements[i + 1];
  }
  throw std::runtime_error("XINFO gave no " + std::string(name));
}

// For each pending entry in a reply to XINFO STREAM FULL, the command that makes it so.
std::set<Command> claims_in(const resp::Reply& stream, const std::string& key) {
  std::set<Command> claims;
  for (const resp::Reply& group : field_of(stream, "groups").elements) {
    for (const resp::Reply& entry : field_of(group, "pending").elements) {
      const std::vector<resp::Reply>& words = entry.elements;  // Its id, consumer, time and count.
      claims.insert({"XCLAIM", key, field_of(group, "name").text, words.at(1).text, "0", words[0].text,
                     "TIME", std::to_string(words.at(2).integer), "RETRYCOUNT",
                     std::to_string(words.at(3).integer), "JUSTID"});
    }
  }
  return claims;
}

std::vector<resp::Reply> ask_source(Source& source, const std::vector<client::Routed>& questions) {
  for (const client::Routed& question : questions) source.client().queue(question.command);
  std::vector<resp::Reply> replies;
  for (const client::Routed& question : questions)
    check_server(replies.emplace_back(source.client().receive()), kSource, question.command[2]);
  return replies;
}

// Only XINFO STREAM FULL gives the exact times. Its COUNT bounds the stream's entries as well as each list.
std::vector<client::Routed> questions_about(std::span<const std::string> keys, Source& source) {
  std::vector<client::Routed> questions;
  for (const std::string& key : keys) questions.push_back({key_slot(key), {"XINFO", "GROUPS", key}});
  const std::vector<resp::Reply> groups = ask_source(source, questions);
  for (std::size_t i = 0; i < keys.size(); ++i) {
    std::int64_t longest = 1;
    for (const resp::Reply& group : groups[i].elements)
      longest = std::max(longest, field_of(group, "pending").integer);
    questions[i].command = {"XINFO", "STREAM", keys[i], "FULL", "COUNT", std::to_string(longest)};
  }
  return questions;
}

}  // namespace

void PendingLists::copied(const Dump& dump, bool replayed) {
  if (!small_.empty()) small_.erase(dump.key);
  if (!large_.empty()) large_.erase(dump.key);
  if (!rdb::holds_stream(dump.payload)) return;
  if (replayed) {
    large_.insert(dump.key);
  } else if (has_pending_entries(dump.payload)) {
    small_.emplace(dump.key, std::hash<std::string>()(dump.payload));
  }
}

void PendingLists::compare(Source& source, Target& target, absl::FunctionRef<void(Change)> changed) const {
  compare_small(source, changed);
  compare_large(source, target, changed);
}

void PendingLists::compare_small(Source& source, absl::FunctionRef<void(Change)> changed) const {
  auto unread = small_.begin();
  const auto next = [&](std::size_t count) {
    Keys keys;
    for (; unread != small_.end() && keys.size() < count; ++unread) keys.push_back(unread->first);
    return keys;
  };
  const auto no_offset = [](const std::string&) { return false; };
  source.read(next, {}, no_offset, [&](const std::vector<Dump>& dumps) {
    for (const Dump& dump : dumps) {
      if (std::hash<std::string>()(dump.payload) != small_.at(dump.key)) changed({dump.key});
    }
  });
}

void PendingLists::compare_large(Source& source, Target& target,
                                 absl::FunctionRef<void(Change)> changed) const {
  const Keys all(large_.begin(), large_.end());
  for (std::size_t first = 0; first < all.size(); first += kStreamsAtOnce) {
    const auto keys = std::span(all).subspan(first, std::min(kStreamsAtOnce, all.size() - first));
    const std::vector<client::Routed> questions = questions_about(keys, source);
    const std::vector<resp::Reply> ours = ask_source(source, questions), theirs = target.run_once(questions);
    for (std::size_t i = 0; i < keys.size(); ++i) {
      // No copy has this change yet. With nothing to replay, the key is copied afresh.
      Change change{.key = keys[i], .offset = UINT64_MAX};
      if (!ours[i].is_error() && !theirs[i].is_error()) {
        std::ranges::set_difference(claims_in(ours[i], keys[i]), claims_in(theirs[i], keys[i]),
                                    std::back_inserter(change.replay));
        if (change.replay.empty()) continue;
      }
      changed(std::move(change));
    }
  }
}

}  // namespace quorate::migrate

// How many subscribers each listener has for each channel and pattern.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <set>
#include <string>

namespace quorate::messaging {

struct Name {
  bool pattern = false;
  std::string text;

  friend auto operator<=>(const Name&, const Name&) = default;
};

template <typename Id>
class Audience {
 public:
  using Listeners = std::map<Id, std::size_t>;  // With their numbers of subscribers.

  void set(Id listener, const Name& name, std::size_t subscribers) {
    if (subscribers != 0) {
      (name.pattern ? patterns_[name.text] : channels_[name.text])[listener] = subscribers;
      return void(names_[listener].insert(name));
    }
    const auto names = names_.find(listener);
    if (names == names_.end() || names->second.erase(name) == 0) return;
    if (names->second.empty()) names_.erase(names);
    remove(listener, name);
  }
  void forget(Id listener) {
    const auto names = names_.extract(listener);
    if (!names) return;
    for (const Name& name : names.mapped()) remove(listener, name);
  }

  // Only the listeners that have a subscriber.
  const std::map<Id, std::set<Name>>& names() const { return names_; }
  const auto& channels() const { return channels_; }
  std::size_t patterns() const { return patterns_.size(); }
  std::size_t subscribers_at(Id listener, const Name& name) const {
    const Listeners* const all = name.pattern ? find(patterns_, name.text) : find(channels_, name.text);
    return all != nullptr && all->contains(listener) ? all->at(listener) : 0;
  }
  // Calls visit(listener, subscribers) for the channel itself, and for each pattern that `matches` it.
  void for_each(std::string_view channel, const auto& matches, const auto& visit) const {
    const auto visit_all = [&](const Listeners& listeners) {
      for (const auto& [listener, subscribers] : listeners) visit(listener, subscribers);
    };
    if (const Listeners* const named = find(channels_, absl::string_view(channel.data(), channel.size())))
      visit_all(*named);
    for (const auto& [pattern, listeners] : patterns_) {
      if (matches(pattern, channel)) visit_all(listeners);
    }
  }
  std::size_t count(std::string_view channel, const auto& matches) const {
    std::size_t count = 0;
    for_each(channel, matches, [&](Id /*listener*/, std::size_t subscribers) { count += subscribers; });
    return count;
  }

 private:
  static const Listeners* find(const auto& all, const auto& text) {
    const auto found = all.find(text);
    return found != all.end() ? &found->second : nullptr;
  }
  void remove(Id listener, const Name& name) {
    const auto remove_from = [&](auto& all) {
      const auto found = all.find(name.text);
      if (found->second.erase(listener); found->second.empty()) all.erase(found);
    };
    name.pattern ? remove_from(patterns_) : remove_from(channels_);
  }

  absl::flat_hash_map<std::string, Listeners> channels_;
  std::map<std::string, Listeners> patterns_;
  std::map<Id, std::set<Name>> names_;
};

}  // namespace quorate::messaging

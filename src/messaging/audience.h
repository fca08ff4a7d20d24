// Which of a hub's listeners want which channels and patterns.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "messaging/frames.h"
#include "messaging/host.h"

namespace quorate::messaging {

class Audience {
 public:
  explicit Audience(const Host& host) : host_(host) {}

  void set(LinkId listener, const frame::Want& want) {
    Name name(want.pattern, want.name);
    if (want.subscribers == 0) {
      remove(listener, name);
      names_[listener].erase(name);
      return;
    }
    (want.pattern ? patterns_[name.second] : channels_[name.second])[listener] = want.subscribers;
    names_[listener].insert(std::move(name));
  }
  void forget(LinkId listener) {
    const auto names = names_.extract(listener);
    if (!names) return;
    for (const Name& name : names.mapped()) remove(listener, name);
  }

  // Calls visit(listener, subscribers) for each name that the channel matches.
  void for_each(std::string_view channel, const auto& visit) const {
    const auto visit_all = [&](const Listeners& listeners) {
      for (const auto& [listener, subscribers] : listeners) visit(listener, subscribers);
    };
    if (const auto named = channels_.find(absl::string_view(channel.data(), channel.size()));
        named != channels_.end())
      visit_all(named->second);
    for (const auto& [pattern, listeners] : patterns_) {
      if (host_.matches(pattern, channel)) visit_all(listeners);
    }
  }

 private:
  using Name = std::pair<bool, std::string>;        // True for a pattern.
  using Listeners = std::map<LinkId, std::size_t>;  // With their numbers of subscribers.

  void remove(LinkId listener, const Name& name) {
    const auto remove_from = [&](auto& all) {
      const auto found = all.find(name.second);
      if (found != all.end() && found->second.erase(listener) != 0 && found->second.empty()) all.erase(found);
    };
    name.first ? remove_from(patterns_) : remove_from(channels_);
  }

  const Host& host_;
  absl::flat_hash_map<std::string, Listeners> channels_;
  std::map<std::string, Listeners> patterns_;
  std::map<LinkId, std::set<Name>> names_;
};

}  // namespace quorate::messaging

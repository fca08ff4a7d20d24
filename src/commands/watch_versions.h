// Watches that belong to no connection, so that many of a gateway's clients can share one link. A watch gives
// a version, and a transaction that presents it runs only if the keys have not changed since.
//
// A key is listed from its first watch until it changes. So a key that is missing, or was listed after the
// version was given, may have changed, and forgetting one can only abort a transaction.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/slots.h"
#include "base/time.h"
#include "commands/string_map.h"

namespace quorate::commands {

class WatchVersions {
 public:
  // A key stays listed for this long at least, unless this many bytes of others are watched after it.
  static constexpr Duration kLife = 10min;
  static constexpr std::size_t kBytes = 16 << 20;

  // `run` must differ from that of every other node and run.
  explicit WatchVersions(std::uint64_t run) : run_(run) {}

  // `was_due` is as for Transactions::watch.
  void watch(Slot slot, std::string_view key, Instant now, bool was_due = false);
  bool was_due(std::string_view key) const;
  // Covers all that are watched so far.
  std::string version();
  bool unchanged_since(std::string_view version, std::string_view key) const;

  void key_changed(std::string_view key) {
    if (size() > 0) forget(key);
  }
  // A request that is undone has changed no key. Its gateway may send it again with the same version.
  void begin_undo() { undo_.emplace(); }
  void end_undo(bool undone);
  template <typename Test>
  void forget_if(Test test) {
    for (StringMap<Listing>& keys : generations_) {
      if (keys.empty()) continue;
      absl::erase_if(keys, [&](const auto& listed) {
        const bool forgotten = test(listed.second.slot, listed.first);
        if (forgotten && &keys == generations_.data()) young_bytes_ -= cost_of(listed.first);
        return forgotten;
      });
    }
  }
  void age(Instant now) {
    if (now >= ages_at_) start_generation(now);
  }

  std::size_t size() const { return generations_[0].size() + generations_[1].size(); }

 private:
  struct Listing {
    std::uint64_t since;
    Slot slot;
    bool was_due;
  };

  static std::size_t cost_of(std::string_view key) { return key.size() + 96; }
  const Listing* listing_of(std::string_view key) const;
  void forget(std::string_view key);
  void start_generation(Instant now);

  const std::uint64_t run_;
  std::uint64_t next_ = 0;
  std::array<StringMap<Listing>, 2> generations_;  // The young one first.
  std::size_t young_bytes_ = 0;
  std::optional<std::vector<std::pair<std::string, Listing>>> undo_;
  Instant ages_at_ = kNever;
};

}  // namespace quorate::commands

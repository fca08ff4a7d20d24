// Works out what a command in the stream of a Redis or Valkey primary changes. It learns where each command
// has its keys from that server, so it follows commands that Quorate does not know.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "tools/migrate/feed.h"

namespace quorate::migrate {

class CommandChanges {
 public:
  using Words = std::span<const std::string_view>;

  // It asks its questions through `client`, and keeps `database` up to date, as in FeedPosition.
  CommandChanges(const Side& side, client::Client& client, std::optional<std::string>& database);

  // Throws std::runtime_error for a write to a database other than 0.
  void report(Words words, std::uint64_t offset, ChangeListener& listener);
  // Whether a large key had to be copied again, only because the database is not known.
  bool misses_database() const { return missed_database_ && !database_; }

 private:
  // As COMMAND INFO gives them.
  struct KeyPlaces {
    std::int64_t first = 0;
    std::int64_t last = 0;
    std::int64_t step = 0;
    bool movable = false;
    bool has_subcommands = false;
  };

  const KeyPlaces& places_of(const std::string& name);
  std::vector<std::string> keys_of(const std::string& name, Words words);
  std::vector<Command> replay_of(const std::string& name, Words words, std::string_view key) const;

  const Side& side_;
  client::Client& client_;
  const bool tells_entries_read_;
  absl::flat_hash_map<std::string, KeyPlaces> places_;
  std::optional<std::string>& database_;
  bool missed_database_ = false;
};

}  // namespace quorate::migrate

// Scripts and functions as strings in the library slot, which is replicated, stored and backed up like any
// other. keyspace/library.h gives the layout.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "commands/call.h"
#include "keyspace/library.h"

namespace quorate::commands {

class LibrarySlot {
 public:
  using Kind = keyspace::LibraryKey;

  explicit LibrarySlot(keyspace::Keyspace& db) : db_(db) {}

  // The view lasts until that name is next changed.
  std::optional<std::string_view> get(Kind kind, std::string_view name) const;
  // A function or library as that slot has it. The view may be of `storage`.
  std::optional<std::string_view> get_for(Slot slot, Kind kind, std::string_view name,
                                          std::string& storage) const;
  void set(Kind kind, std::string_view name, std::string_view value);
  void erase(Kind kind, std::string_view name);
  std::vector<std::string> names(Kind kind) const;  // Sorted.
  void clear(Kind kind);

 private:
  keyspace::Keyspace& db_;
};

keyspace::ScriptStamp stamp_for_scripts(const Call& call);

// For EVAL, FCALL and their like: reads argument 2, or replies with the error.
std::optional<std::size_t> read_key_count(const Call& call);
// For SCRIPT FLUSH and FUNCTION FLUSH: whether the rest is nothing, SYNC or ASYNC.
bool has_flush_options(const Call& call);
// SCRIPT KILL and FUNCTION KILL: no other command runs during a script, so there is never one to kill.
void reply_not_busy(Call& call);

}  // namespace quorate::commands

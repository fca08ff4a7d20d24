#include "keyspace/pairing.h"

#include "keyspace/library.h"

namespace quorate::keyspace {

Pairings pairings_from(std::string_view value) {
  if (value.empty()) return {};
  if (std::optional<Pairings> pairings = decoded<Pairings>(value)) return *std::move(pairings);
  Pairings stopped;
  stopped.set(SlotSet::all(), {.role = Pairing::Role::kStopped});
  return stopped;
}

Cursors cursors_in(const Store& store) {
  return decoded<Cursors>(library_value(store, kCursorsKey)).value_or(Cursors());
}

void describe(const Pairings& pairings, std::string& entries) {
  describe_library_value(kPairingsKey, pairings.empty() ? "" : encoded(pairings), entries);
}

void describe(const Cursors& cursors, std::string& entries) {
  describe_library_value(kCursorsKey, cursors.empty() ? "" : encoded(cursors), entries);
}

}  // namespace quorate::keyspace

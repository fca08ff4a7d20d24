#include "commands/watch_versions.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace quorate::commands {

void WatchVersions::watch(Slot slot, std::string_view key, Instant now, bool was_due) {
  if (const Listing* listing = listing_of(key); listing != nullptr && listing->was_due != was_due)
    forget(key);
  if (generations_[0].contains(key)) return;
  const auto old = generations_[1].extract(key);
  if (young_bytes_ >= kBytes) start_generation(now);
  generations_[0].try_emplace(key, old ? old.mapped() : Listing{next_, slot, was_due});
  young_bytes_ += cost_of(key);
  ages_at_ = std::min(ages_at_, now + kLife);
}

std::string WatchVersions::version() {
  std::string bytes(2 * sizeof next_, '\0');
  store(bytes.data(), run_);
  store(bytes.data() + sizeof run_, next_++);
  return bytes;
}

bool WatchVersions::unchanged_since(std::string_view version, std::string_view key) const {
  if (version.size() != 2 * sizeof next_ || load<std::uint64_t>(version.data()) != run_) return false;
  const Listing* const listing = listing_of(key);
  return listing != nullptr && listing->since <= load<std::uint64_t>(version.data() + sizeof run_);
}

bool WatchVersions::was_due(std::string_view key) const {
  const Listing* const listing = listing_of(key);
  return listing != nullptr && listing->was_due;
}

const WatchVersions::Listing* WatchVersions::listing_of(std::string_view key) const {
  for (const StringMap<Listing>& keys : generations_) {
    if (const auto listed = keys.find(key); listed != keys.end()) return &listed->second;
  }
  return nullptr;
}

void WatchVersions::forget(std::string_view key) {
  for (StringMap<Listing>& keys : generations_) {
    const auto listed = keys.find(key);
    if (listed == keys.end()) continue;
    if (undo_) undo_->emplace_back(key, listed->second);
    if (&keys == generations_.data()) young_bytes_ -= cost_of(key);
    return keys.erase(listed);
  }
}

void WatchVersions::end_undo(bool undone) {
  const auto forgotten = std::exchange(undo_, std::nullopt);
  if (!undone || !forgotten) return;
  for (const auto& [key, listing] : *forgotten) {
    if (listing_of(key) != nullptr) continue;  // The request has watched it anew.
    generations_[0].try_emplace(key, listing);
    young_bytes_ += cost_of(key);
  }
}

void WatchVersions::start_generation(Instant now) {
  generations_[1] = std::exchange(generations_[0], {});
  young_bytes_ = 0;
  ages_at_ = size() == 0 ? kNever : now + kLife;
}

}  // namespace quorate::commands

#include "commands/offers.h"

namespace quorate::commands {

std::size_t Offers::count(const Line& line) const {
  const auto found = lines_.find(line);
  return found == lines_.end() ? 0 : found->second.size();
}

bool Offers::any_ahead_of(Place place, const Line& line) const {
  const auto found = lines_.find(line);
  return found != lines_.end() && *found->second.begin() < place;
}

void Offers::make(Place place, Line line, Instant now) {
  const auto entry = lines_.try_emplace(std::move(line)).first;
  entry->second.insert(place);
  by_place_[place] = {entry, now + kLifetime};
  lapses_.emplace(now + kLifetime, place);
}

std::optional<std::string> Offers::end(Place place) {
  const auto offer = by_place_.extract(place);
  if (!offer) return std::nullopt;
  const auto [line, lapses_at] = offer.mapped();
  lapses_.erase({lapses_at, place});
  line->second.erase(place);
  return line->second.empty() ? std::move(lines_.extract(line).key().key) : line->first.key;
}

std::optional<std::string> Offers::end_lapsed(Instant now) {
  return next_lapse() <= now ? end(lapses_.begin()->second) : std::nullopt;
}

}  // namespace quorate::commands

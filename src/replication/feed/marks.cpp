#include "replication/feed/marks.h"

namespace quorate::feed {
namespace {

constexpr std::size_t kMostLandings = 4096;

}  // namespace

void append_mark(std::string& entries, const Mark& mark) {
  const std::size_t start = begin_entry(entries, kLibrarySlot);
  entries += kMarkEffect;
  ByteWriter(entries).string(encoded(mark));
  end_entry(entries, start);
}

std::optional<Mark> mark_in(const Entry& entry) {
  return entry.is_mark() ? decoded<Mark>(ByteReader(entry.effects.substr(1)).string()) : std::nullopt;
}

void MarkIndex::note(const Mark& mark, Offset at) {
  if (const auto* time = std::get_if<TimeMark>(&mark)) followed_ = time->followed;
  if (const auto* arrival = std::get_if<Arrival>(&mark)) {
    if (landings_.size() == kMostLandings) landings_.pop_front();
    landings_.push_back({at, arrival->slots, arrival->source});
  }
  if (const auto* image = std::get_if<Image>(&mark); image != nullptr && image->last) owed_.reset();
  if (const auto* owed = std::get_if<Owed>(&mark)) {
    if (owed->opens || owed->since == at) {
      owed_ = *owed;
      owed_->opens = true;
    } else if (owed_ && owed_->since == owed->since) {
      owed_->names += owed->names;
    } else {
      owed_.reset();
    }
  }
}

void MarkIndex::cut(Offset end) {
  while (!landings_.empty() && landings_.back().at >= end) landings_.pop_back();
}

}  // namespace quorate::feed

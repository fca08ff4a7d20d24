#include "replication/overlay.h"

#include "replication/feed/marks.h"

namespace quorate::replication {

void Overlay::take(std::string_view bytes, std::string& entries) {
  unread_ += bytes;
  std::string_view rest = unread_;
  while (const std::optional<Entry> entry = take_entry(rest)) {
    read(*entry);
    at_ = at_ + entry->whole.size();
    if (owing_ || in_group_) continue;
    for (Held& held : held_) {
      const std::string run = std::move(held.entries);
      for (std::string_view left = run; const std::optional<Entry> each = take_entry(left);) {
        if (keeps(*each)) entries += each->whole;
      }
    }
    held_.clear();
  }
  unread_.erase(0, unread_.size() - rest.size());
}

void Overlay::read(const Entry& entry) {
  if (entry.whole == kGroupOpening || entry.whole == kGroupClosing) {
    in_group_ = entry.whole == kGroupOpening;
    return;
  }
  if (!entry.is_mark()) return held_.push_back({at_, false, std::string(entry.whole)});
  const std::optional<feed::Mark> mark = feed::mark_in(entry);
  if (const auto* owed = mark ? std::get_if<feed::Owed>(&*mark) : nullptr) {
    owing_ = true;
    if (!owed->opens) return;
    // A new primary begins its images anew, and knows nothing of the entries before `since`.
    std::erase_if(held_, [&](const Held& held) { return held.is_image || held.at < owed->since; });
    skipped_ = owed->skipped;
    opened_ = true;
  } else if (const auto* image = mark && opened_ ? std::get_if<feed::Image>(&*mark) : nullptr) {
    held_.push_back({at_, true, std::string(image->entries)});
    owing_ = !image->last;
  }
}

// A log of messages cannot go on after a gap. A standby's library says how far its slots have been copied.
bool Overlay::keeps(const Entry& entry) const {
  if (entry.effects.empty() || entry.is_of_messages()) return false;
  return entry.slot == kLibrarySlot ? skipped_.empty()
                                    : slots_.contains(entry.slot) && !skipped_.contains(entry.slot);
}

}  // namespace quorate::replication

#include "replication/export.h"

#include "base/entry.h"
#include "replication/copy.h"

namespace quorate::replication {

Export::Export(Copy& copy, SlotSet slots)
    : copy_(&copy),
      slots_(std::move(slots)),
      sent_(copy.end()),
      cursor_(copy.stream().dataset.snapshot(slots_)),
      brake_(copy.options(), sent_) {}

Export::Export(Copy& copy, Position from)
    : copy_(&copy),
      slots_(SlotSet::all()),
      sent_(from.offset),
      has_snapshot_(false),
      brake_(copy.options(), sent_) {
  if (sent_ < copy.stream().backlog.start() || sent_ > copy.end() || position() != from) lose();
}

void Export::start_over(Instant trusted_until) {
  if (copy_ == nullptr) return;
  sent_ = copy_->end();
  cursor_ = copy_->stream().dataset.snapshot(slots_);
  brake_ = Brake(copy_->options(), sent_, trusted_until);
}

Position Export::position() const { return copy_->stream().history.position(sent_); }

Export::Step Export::next(std::string& entries) {
  if (copy_ == nullptr) return Step::kLost;
  const Stream& stream = copy_->stream();
  const std::size_t step_bytes = copy_->options().step_bytes();
  const Offset enough = sent_ + copy_->options().frame_bytes;
  std::string scratch;
  while (!pinned_ && sent_ < stream.end()) {
    if (sent_ >= enough) return Step::kMore;
    std::string_view run = stream.backlog.entries(sent_, stream.end(), scratch);
    if (run.empty()) return lose(), Step::kLost;  // A client named a place inside an entry.
    sent_ = sent_ + run.size();
    while (const std::optional<Entry> entry = take_entry(run)) {
      const bool wanted =
          entry->slot == kLibrarySlot ? !has_snapshot_ || !entry->is_mark() : slots_.contains(entry->slot);
      wanted ? brake_.handled(entry->whole.size()) : brake_.skipped(entry->whole.size());
      if (wanted) entries.append(entry->whole);
    }
  }
  finished_ |= !cursor_;
  if (!cursor_) return Step::kDone;
  const std::size_t before = entries.size();
  const SnapshotCursor::Step step = cursor_->next(entries, step_bytes);
  brake_.handled(entries.size() - before);
  pinned_ = step == SnapshotCursor::Step::kPinned;
  if (step == SnapshotCursor::Step::kDone) cursor_.reset();
  return Step::kMore;
}

Offset Export::write_limit(Instant now) {
  return copy_ != nullptr ? brake_.write_limit(copy_->end(), now) : kNoWriteLimit;
}

std::optional<Offset> Export::needs() const { return copy_ != nullptr ? std::optional(sent_) : std::nullopt; }

void Export::lose() {
  cursor_.reset();
  copy_ = nullptr;
}

}  // namespace quorate::replication

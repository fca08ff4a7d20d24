#include "replication/imager.h"

#include "base/check.h"
#include "base/testing.h"

namespace quorate::replication {
namespace {

constexpr std::size_t kFramesInAStepOfAnImage = 4;
constexpr Offset kImageUnfinished{UINT64_MAX};

}  // namespace

// Whatever lies before the commit mark is imaged, or else is named by the marks of an unfinished image.
Imager::Imager(Context& context) : context_(context), copy_(context.copy) {
  renew();
  const Stream& stream = copy_.stream();
  const Offset anchor = *context.view->anchor;
  const Offset from = std::max(anchor, copy_.commit_to_log());
  if (from < stream.backlog.start() || from > stream.end()) return;
  std::string uncommitted;
  stream.backlog.copy(from, stream.end(), uncommitted);
  if (!images_->note(uncommitted, names_)) return;
  since_ = from;
  const std::optional<feed::Owed>& inherited = stream.marks.owed();
  if (!inherited || inherited->since < anchor || QUORATE_BROKEN("L8_inherited")) return;
  QUORATE_PROBE("image_inherited");
  images_->owe(inherited->names);
  names_ += inherited->names;
  since_ = std::min(from, inherited->since);
}

// A standby's slot must hold a state that its source had (B3), and the source can give it one again.
SlotSet Imager::passive_slots() const {
  const Withheld* const withheld = copy_.stream().dataset.withheld();
  return withheld != nullptr ? withheld->passive & context_.view->slots : SlotSet();
}

void Imager::renew() {
  skipped_ = passive_slots();
  images_ = copy_.stream().dataset.key_images(skipped_);
  since_ = copy_.end();
  names_.clear();
  started_ = false;
}

void Imager::announce() {
  const bool opens = !std::exchange(started_, true);
  if (opens || !QUORATE_BROKEN("L8_owed")) copy_.add_mark(feed::Owed{since_, names_, opens, skipped_});
  names_.clear();
}

void Imager::start() {
  announce();
  step();
}

void Imager::executed(std::string_view entries) {
  if (!owes() && passive_slots() != skipped_) renew();
  const bool was_settled = started_ && !owes();
  if (was_settled) since_ = copy_.end();
  if (!QUORATE_BROKEN("L8_images")) QUORATE_CHECK(images_->note(entries, names_));
  const bool pays = !was_settled || images_->owes();
  if (pays) announce();
  names_.clear();
  copy_.executed(entries);
  if (pays) step();
}

void Imager::step() {
  std::string image;
  images_->describe(image, kFramesInAStepOfAnImage * context_.options.frame_bytes);
  const bool last = !images_->owes();
  copy_.add_mark(feed::Image{image, last});
  const bool goes_on = !waits_.empty() && waits_.back().until == kImageUnfinished;
  if (last && goes_on) waits_.back().until = copy_.end();
  if (last || goes_on) return;
  QUORATE_PROBE("image_in_steps");
  waits_.push_back({since_, kImageUnfinished});
}

Offset Imager::shown_of(Offset commit) {
  while (!waits_.empty() && waits_.front().until <= commit) waits_.pop_front();
  return waits_.empty() || QUORATE_BROKEN("L8_held") ? commit : std::min(commit, waits_.front().from);
}

// The logger's link outlasts the anchor by a moment.
void Imager::stop() {
  if (started_) copy_.add_mark(feed::Owed{copy_.end()});
}

}  // namespace quorate::replication

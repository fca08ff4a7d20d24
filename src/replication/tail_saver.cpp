#include "replication/tail_saver.h"

#include "base/entry.h"
#include "base/testing.h"
#include "replication/overlay.h"

namespace quorate::replication {
namespace {

// The stream from the start of an entry: `head`, and then the tail from `next` on.
struct TailPlace {
  std::string head;
  Offset next;
};

// The anchor lies between two entries. But a snapshot may have taken the tail's beginning up to any byte, and
// the copy then has that part.
TailPlace first_entry_of_tail(const Copy& copy) {
  const log::TailMarked& tail = copy.tail().facts();
  const Stream& own = copy.stream();
  const bool joins =
      own.shard == tail.shard && !copy.partial() && copy.whole() &&
      tail.history.shared(tail.end, own.history, own.end()) >= std::max(tail.start, own.applied);
  TailPlace place{.next = joins ? std::max(tail.start, own.applied) : tail.start};
  if (joins) own.backlog.copy(own.applied, place.next, place.head);
  return place;
}

EntrySource entries_of_tail(Context& context, std::optional<TailReader>& reader, TailPlace place) {
  reader.emplace(context.copy);
  return [&context, &reader, place](std::string& entries) mutable {
    if (place.next >= reader->end()) return true;
    const std::size_t before = place.head.size();
    if (reader->read(place.next, place.head) == TailReader::Step::kFailed) {
      context.note_bad_data("the writes that this node has logged cannot all be read back");
      return true;
    }
    place.next = place.next + (place.head.size() - before);
    std::string_view rest = place.head;
    while (const std::optional<Entry> entry = take_entry(rest)) entries += entry->whole;
    place.head.erase(0, place.head.size() - rest.size());
    return place.next == reader->end();
  };
}

// It ends as soon as `source` does, since what is still held then was never acknowledged.
EntrySource overlay_of_tail(Context& context, std::optional<TailReader>& reader, Offset anchor) {
  return [source = entries_of_tail(context, reader, {.next = anchor}),
          overlay = Overlay(anchor, SlotSet::all())](std::string& entries) mutable {
    std::string run;
    const bool last = source(run);
    overlay.take(run, entries);
    return last;
  };
}

}  // namespace

void TailSaver::save(const SlotSet& slots) {
  Tail& tail = context_.copy.tail();
  if (tail.id() == saved_ || tail.id() == laid_ || tail.synced_end() == tail.facts().start) return;
  logger_.stop();
  tail.pin();
  saved_ = tail.id();
  context_.note("shard {} has gone on without writes that this node has logged; setting them aside",
                tail.facts().shard.value);
  const log::TailMarked& facts = tail.facts();
  saving_ = {facts.shard, facts.history.position(tail.synced_end()), slots, facts.has_images()};
  if (facts.has_images()) {
    saving_->open =
        std::bind_front(overlay_of_tail, std::ref(context_), std::ref(reader_), *facts.images_from);
  } else {
    saving_->open = std::bind_front(entries_of_tail, std::ref(context_), std::ref(reader_),
                                    first_entry_of_tail(context_.copy));
  }
}

void TailSaver::on(const TailRevived& revived) {
  const Tail& tail = context_.copy.tail();
  if (!tail.id() || tail.facts().shard != revived.shard || QUORATE_BROKEN("L7_saved")) return;
  const Position end = tail.facts().history.position(tail.synced_end());
  for (const Revival& revival : revived.revivals) {
    if (revival.overrules(end)) laid_ = revival.laid;
  }
  if (const std::optional<SlotSet> slots = slots_overruled(revived.revivals, end)) save(*slots);
}

// As R4 does for a copy.
void TailSaver::compare() {
  const Tail& tail = context_.copy.tail();
  const History& history = context_.primary_history;
  const std::optional<View>& view = context_.view;
  const log::TailMarked& own = tail.facts();
  if (!own.id || !view || view->shard != own.shard || history.latest() != view->tenure ||
      compared_with() == view->tenure)
    return;
  compared_ = own.id;
  compared_with_ = view->tenure;
  const Offset shared = history.shared(tail.synced_end(), own.history, tail.synced_end());
  if (shared == Offset() || QUORATE_BROKEN("L7_saved")) return;
  const bool lacks_committed = own.history.has_writes(shared, std::min(own.commit, tail.synced_end()));
  if (lacks_committed) context_.expose(own.history.latest());
  // No commit mark covers the last writes, and voters that were rolled back may have forgotten this logger.
  if (lacks_committed || (own.epoch < view->cold_from && own.history.has_writes(shared, tail.synced_end())))
    save(SlotSet::all());
}

bool TailSaver::turn() {
  compare();
  // The log can be read back only once this run has synced it.
  if (!saving_ || context_.copy.loading() || context_.copy.disk().failing()) return false;
  if (!context_.host.set_tail_aside(*saving_)) return false;
  saving_.reset();
  context_.copy.tail().unpin();
  return true;
}

}  // namespace quorate::replication

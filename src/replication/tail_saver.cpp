#include "replication/tail_saver.h"

#include "base/entry.h"
#include "base/testing.h"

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

}  // namespace

void TailSaver::on(const TailRevived& revived) {
  Tail& tail = context_.copy.tail();
  if (!tail.id() || tail.id() == saved_ || tail.facts().shard != revived.shard || QUORATE_BROKEN("L7_saved"))
    return;
  const Position end = tail.facts().history.position(tail.synced_end());
  const std::optional<SlotSet> slots = slots_overruled(revived.revivals, end);
  if (!slots || tail.synced_end() == tail.facts().start) return;
  logger_.stop();
  tail.pin();
  saved_ = tail.id();
  context_.note("a recovery of shard {} gave up writes that this node has logged; setting them aside",
                revived.shard.value);
  saving_ = {revived.shard, end, *slots,
             std::bind_front(entries_of_tail, std::ref(context_), std::ref(reader_),
                             first_entry_of_tail(context_.copy))};
}

bool TailSaver::turn() {
  // The log can be read back only once this run has synced it.
  if (!saving_ || context_.copy.loading() || context_.copy.disk().failing()) return false;
  if (!context_.host.set_tail_aside(*saving_)) return false;
  saving_.reset();
  context_.copy.tail().unpin();
  return true;
}

}  // namespace quorate::replication

#include "replication/splicer.h"

#include "base/testing.h"

namespace quorate::replication {

bool Splicer::is_due(const Context& context) {
  const Copy& copy = context.copy;
  const std::optional<View>& view = context.view;
  return view && view->splice && copy.stream().shard == view->shard && !copy.partial() &&
         std::ranges::count(copy.spliced(), view->splice->logger, &Spliced::logger) == 0;
}

bool Splicer::receive(LinkId link, const wire::Frame& frame, Instant now) {
  if (link != session_.link) return false;
  heard_at_ = now;
  if (const auto* sealed = std::get_if<wire::Sealed>(&frame)) return !changing() && begin(*sealed);
  const auto* batch = std::get_if<wire::Batch>(&frame);
  return batch != nullptr && session_.asked && take(*batch);
}

bool Splicer::begin(const wire::Sealed& sealed) {
  const Stream& own = copy_.stream();
  const Tenure tenure = sealed.history.latest();
  const Offset shared = sealed.history.shared(sealed.end, own.history, own.end());
  const bool same_tenure = own.history.latest() == tenure && shared == std::min(own.end(), sealed.end);
  const Offset kept = same_tenure ? own.end() : shared;
  if (shared < sealed.start || kept < copy_.repair_floor() || own.history.latest() > tenure ||
      sealed.history.position(sealed.end).tenure != tenure) {
    QUORATE_PROBE("tail_out_of_reach");
    context_.note("this copy does not reach the log that {} has kept", source_.address.text());
    copy_.note_spliced(
        {source_.logger, QUORATE_BROKEN("L4_gap") ? std::optional(sealed.proof) : std::nullopt});
    return false;
  }
  if (kept < own.applied) {
    // No primary is left to repair it (N4). Its files are right, and the agent will have it load them again.
    QUORATE_PROBE("splice_needs_reread");
    context_.note("this copy has run writes that its shard dropped, so it goes back to its files");
    context_.discard_copy(false);
    return false;
  }
  // A log that only grows within its tenure still proves what it did of its earlier copies (S14).
  if (!same_tenure) copy_.follow(*own.shard, sealed.history, kept);
  session_.sealed = sealed;
  return true;
}

bool Splicer::take(const wire::Batch& batch) {
  if (copy_.end() + batch.bytes.size() > session_.sealed->end) return false;
  QUORATE_PROBE("tail_spliced");
  copy_.buffer(batch.bytes);
  copy_.commit(std::min(session_.sealed->commit, copy_.end()));
  copy_.flush(batch.sync);
  session_.asked = !batch.sync;
  if (!copy_.apply_committed()) {
    context_.note_bad_data("the stream held a malformed entry; discarding this copy");
    context_.discard_copy(false);
    return false;
  }
  // If this copy takes over, its own logger needs all this again.
  copy_.trim(Offset(copy_.end().value - std::min(copy_.end().value, context_.options.backlog_bytes)));
  return true;
}

void Splicer::link_closed(LinkId link, Instant now) {
  if (link != session_.link) return;
  session_ = {};
  retry_at_ = now + context_.timing().longest_redial;
}

void Splicer::stop() {
  if (!session_.link) return;
  context_.host.close(session_.link);
  link_closed(session_.link, heard_at_);
}

// It asks for one part at a time, so a slow disk piles up nothing in memory.
void Splicer::ask_or_finish() {
  if (session_.asked || copy_.syncing()) return;
  if (copy_.end() < session_.sealed->end) {
    session_.asked = true;
    return wire::send(context_.host, session_.link, wire::Ack{.end = copy_.end()});
  }
  context_.note("this copy has the whole log that {} has kept, up to offset {}", source_.address.text(),
                session_.sealed->end.value);
  copy_.note_spliced({source_.logger, session_.sealed->proof});
  stop();
}

Instant Splicer::turn(Instant now) {
  const Duration patience = context_.timing().patience(changing());
  if (changing()) ask_or_finish();
  if (now >= heard_at_ + patience) stop();
  if (session_.link) return heard_at_ + patience;
  if (!is_due(context_)) return kNever;
  if (now < retry_at_) return retry_at_;
  session_.link = context_.host.connect(source_.address);
  heard_at_ = now;
  wire::send(context_.host, session_.link, wire::Seal{source_.logger, context_.users});
  return now + context_.timing().link_patience;
}

}  // namespace quorate::replication

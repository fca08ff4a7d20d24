#include "replication/outbound_move.h"

#include "base/testing.h"

namespace quorate::replication {
namespace {

constexpr std::uint64_t kFramesInFlight = 64;
constexpr Duration kOfferAgainIfDeclined = 200ms;

}  // namespace

OutboundMove::OutboundMove(Context& context, Rounds& rounds, Transfer transfer,
                           std::shared_ptr<Export> source, Instant now)
    : context_(context),
      rounds_(rounds),
      transfer_(std::move(transfer)),
      source_(std::move(source)),
      progress_at_(now) {}

bool OutboundMove::stops(std::optional<Slot> slot) const {
  const bool stopped = stage_ == Stage::kDraining || stage_ == Stage::kConfirming || stage_ == Stage::kCopied;
  return stopped && (!slot || transfer_.slots.contains(*slot)) && !QUORATE_BROKEN("S15_stop");
}

bool OutboundMove::over() const {
  const View& view = *context_.view;
  return !view.outgoing || view.outgoing->id != transfer_.id;
}

bool OutboundMove::offer(LinkId link, MoveId id) {
  if (stage_ != Stage::kOffering || id != transfer_.id || link == link_) return false;
  close_link();
  wire::Offer offer{transfer_.id, context_.users,
                    context_.copy.stream().dataset.libraries_of(transfer_.slots)};
  if (encoded(offer).size() > wire::kMaxFrameBytes / 2) offer.libraries.reset();
  wire::send(context_.host, link_ = link, offer);
  return true;
}

bool OutboundMove::receive(const wire::Receipt& receipt, Instant now) {
  if (receipt.frames < frames_confirmed_ || receipt.frames > frames_sent_) return false;
  if (receipt.declines && stage_ == Stage::kOffering) {
    declined_ = true;
    close_link();
    retry_at_ = now + kOfferAgainIfDeclined;
    return true;
  }
  if (stage_ == Stage::kCopying) longest_wait_ = std::max(longest_wait_, now - progress_at_);
  if (stage_ == Stage::kOffering) {
    stage_ = Stage::kCopying;
    source_->start_over(now + Brake::kFirstProgressWithin);
  }
  for (; frames_confirmed_ < receipt.frames; ++frames_confirmed_, unconfirmed_.pop_front())
    bytes_confirmed_ += unconfirmed_.front();
  progress_at_ = now;
  return true;
}

void OutboundMove::link_closed(Instant now) {
  link_ = {};
  retry_at_ = now + context_.timing().offer_again;
  if (stage_ != Stage::kOffering) end(Stage::kFailed, "the link to the target broke");
}

void OutboundMove::close_link() {
  if (link_) context_.host.close(std::exchange(link_, {}));
}

void OutboundMove::end(Stage stage, std::string_view why) {
  const bool unreached = std::exchange(stage_, stage) == Stage::kOffering && !declined_;
  close_link();
  source_->lose();
  if (stage == Stage::kFailed) QUORATE_PROBE("move_failed");
  context_.note("moving slots {}: {}, after {} bytes", transfer_.slots.text(), why, bytes_sent_);
  context_.host.report(
      TransferEnded{context_.view->tenure, transfer_.id, stage == Stage::kCopied, unreached});
}

// Clients wait while the slots are stopped, so the target gets less time then. If its disks have been slow,
// it may have to finish one sync before it begins the next.
Duration OutboundMove::patience() const {
  const Timing& timing = context_.timing();
  if (stage_ == Stage::kCopying) return timing.bulk_patience;
  return timing.link_patience + 2 * std::min(longest_wait_, timing.link_patience);
}

Instant OutboundMove::turn(Instant now) {
  if (stage_ == Stage::kCopied || stage_ == Stage::kFailed) return kNever;
  // Only this shard's own rounds are left to wait for.
  if (std::exchange(committed_, rounds_.committed()) != rounds_.committed() && stage_ == Stage::kConfirming &&
      frames_confirmed_ == frames_sent_)
    progress_at_ = now;
  const Instant give_up = progress_at_ + patience();
  if (now >= give_up) {
    end(Stage::kFailed, declined_ && stage_ == Stage::kOffering ? "the target has other functions"
                                                                : "the target is not confirming");
    return now;
  }
  if (stage_ == Stage::kOffering) {
    const Offset latest = context_.copy.end();
    if (latest - source_->needs().value_or(latest) > context_.options.frame_bytes) source_->start_over();
    if (link_) return give_up;
    if (now < retry_at_) return retry_at_;
    offer(context_.host.connect(*transfer_.peer), transfer_.id);
    return give_up;
  }
  if (stage_ != Stage::kConfirming) return std::min(give_up, send_chunks(now));
  const bool target_has_all = frames_confirmed_ == frames_sent_ || QUORATE_BROKEN("S15_committed");
  if (target_has_all && rounds_.committed() >= last_round_) end(Stage::kCopied, "the target has them all");
  return give_up;
}

// The path that sets the pace ends at the target's disks, since its clients wait for those too. Clients of
// the stopped slots wait for the last chunks, which are therefore not paced.
Instant OutboundMove::send_chunks(Instant now) {
  if (stage_ == Stage::kDraining) return send_chunk(now) || stage_ == Stage::kFailed ? now : kNever;
  const auto look = [this] {
    return Delivery{context_.host.delivery(link_).at, bytes_sent_, bytes_confirmed_};
  };
  const auto step = [&](std::size_t) { return stage_ == Stage::kCopying ? send_chunk(now) : std::nullopt; };
  const Instant next = pace_.turn(source_->urgency(), look, step);
  return stage_ == Stage::kCopying ? next : now;
}

std::optional<std::size_t> OutboundMove::send_chunk(Instant now) {
  // A small range stops at the first receipt, so its changes must not fill the window meanwhile.
  if (unconfirmed_.size() >= (frames_confirmed_ > 0 ? kFramesInFlight : 2)) return std::nullopt;
  bool last = false;
  if (chunks_sent_ == chunk_.size()) {
    chunk_.clear();
    chunks_sent_ = 0;
    const Export::Step step = source_->next(chunk_);
    if (step == Export::Step::kLost) {
      end(Stage::kFailed, "the copy fell too far behind");
      return std::nullopt;
    }
    if (step == Export::Step::kDone && chunk_.size() <= context_.options.frame_bytes) {
      last = stage_ == Stage::kDraining;
      // Whatever is in flight at the stop lengthens it, so a large backlog goes first. So does the first
      // frame, which shows how slow the target is, and makes it drop a copy that holds it up.
      if (bytes_sent_ - bytes_confirmed_ <= 2 * context_.options.frame_bytes && frames_confirmed_ > 0 &&
          unconfirmed_.size() <= kFramesInFlight / 2)
        stage_ = Stage::kDraining;
      if (chunk_.empty() && !last && frames_sent_ > 0) return std::nullopt;
    }
    if (chunk_.empty() && !last && (frames_sent_ > 0 || step != Export::Step::kDone)) {
      progress_at_ = unconfirmed_.empty() ? now : progress_at_;
      return 0;
    }
  }
  const std::string_view part = std::string_view(chunk_).substr(chunks_sent_, context_.options.frame_bytes);
  chunks_sent_ += part.size();
  bytes_sent_ += part.size();
  ++frames_sent_;
  unconfirmed_.push_back(part.size());
  wire::MoveChunk chunk{.last = last, .followed = rounds_.followed()};
  if (last) chunk.source = {context_.view->shard, source_->position()};
  wire::send(context_.host, link_, chunk, part);
  if (last) {
    stage_ = Stage::kConfirming;
    last_round_ = rounds_.executed({}, {}).round;
  }
  return part.size();
}

}  // namespace quorate::replication

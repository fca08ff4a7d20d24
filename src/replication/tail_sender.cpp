#include "replication/tail_sender.h"

#include "base/testing.h"

namespace quorate::replication {
namespace {

constexpr std::size_t kMaxTailReaders = 16;  // A further one replaces the oldest.

}  // namespace

bool TailSender::receive(LinkId link, const wire::Frame& frame) {
  if (!serves(link)) return seal(link, std::get<wire::Seal>(frame));
  Reader& reader = readers_.at(link);
  const auto* ack = std::get_if<wire::Ack>(&frame);
  if (ack == nullptr || reader.wanted || ack->end >= (reader.tail ? reader.tail->end() : reader.held.offset))
    return false;
  reader.wanted = ack->end;
  return true;
}

void TailSender::add_reader(LinkId link, Reader reader) {
  if (readers_.size() == kMaxTailReaders) context_.host.close(readers_.extract(readers_.begin()).key());
  readers_.emplace(link, std::move(reader));
}

// An in-sync copy that is intact lacks only what this one has not applied, and the backlog has that.
bool TailSender::offer_copy(LinkId link) {
  const Stream& stream = context_.copy.stream();
  if (context_.copy.log_proofs().empty()) return false;  // It has begun to follow or lead.
  add_reader(link, {.held = stream.position()});
  wire::send(
      context_.host, link,
      wire::Sealed{stream.history, stream.backlog.start(), stream.end(), stream.commit, TailProof::kNone});
  return true;
}

TailReader::Step TailSender::read(Reader& reader, std::string& bytes) const {
  if (reader.tail) return reader.tail->read(*reader.wanted, bytes);
  const Stream& stream = context_.copy.stream();
  if (stream.position() != reader.held || *reader.wanted < stream.backlog.start())
    return TailReader::Step::kFailed;
  bytes = stream.backlog.read(*reader.wanted, stream.end());
  return TailReader::Step::kRead;
}

// The copy may have been out of sync through a change of users, which the logger is known to have.
bool TailSender::seal(LinkId link, const wire::Seal& request) {
  const Tail& tail = context_.copy.tail();
  if (request.users != context_.users) return false;
  if (request.logger == context_.copy.id()) return offer_copy(link);
  if (!tail.id() || request.logger != tail.id() || context_.copy.loading()) return false;
  if (logger_.logging() && !QUORATE_BROKEN("L4_seal")) {
    QUORATE_PROBE("logger_sealed");
    logger_.stop();
  }
  add_reader(link, {.tail = TailReader(context_.copy)});
  const log::TailMarked& facts = tail.facts();
  wire::send(context_.host, link,
             wire::Sealed{facts.history, facts.start, tail.synced_end(), facts.commit,
                          facts.proof.value_or(TailProof::kComplete), facts.images_from});
  return true;
}

bool TailSender::answer(LinkId link, Reader& reader) {
  if (reader.tail && !reader.tail->current()) return false;
  if (!reader.wanted) return true;
  std::string bytes;
  if (const auto step = read(reader, bytes); step != TailReader::Step::kRead)
    return step == TailReader::Step::kWaiting;
  reader.wanted.reset();
  std::string_view rest = bytes;
  while (!rest.empty()) {
    const std::string_view part = rest.substr(0, context_.options.frame_bytes);
    rest.remove_prefix(part.size());
    wire::send(context_.host, link, wire::Batch{.sync = rest.empty()}, part);
  }
  return true;
}

void TailSender::turn() {
  for (auto each = readers_.begin(); each != readers_.end();) {
    const bool keep = answer(each->first, each->second);
    if (!keep) context_.host.close(each->first);
    each = keep ? std::next(each) : readers_.erase(each);
  }
}

}  // namespace quorate::replication

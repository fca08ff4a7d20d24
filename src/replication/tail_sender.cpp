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
  if (ack == nullptr || reader.wanted || ack->end >= reader.end) return false;
  reader.wanted = ack->end;
  return true;
}

// The copy may have been out of sync through a change of users, which the logger is known to have.
bool TailSender::seal(LinkId link, const wire::Seal& request) {
  const Tail& tail = context_.copy.tail();
  if (!tail.id() || request.logger != tail.id() || request.users != context_.users) return false;
  if (logger_.logging() && !QUORATE_BROKEN("L4_seal")) {
    QUORATE_PROBE("logger_sealed");
    logger_.stop();
  }
  if (readers_.size() == kMaxTailReaders) context_.host.close(readers_.extract(readers_.begin()).key());
  readers_.emplace(link, Reader{tail.id(), tail.synced_end(), context_.copy.disk().open_cursor()});
  const log::TailMarked& facts = tail.facts();
  wire::send(context_.host, link,
             wire::Sealed{facts.history, facts.start, tail.synced_end(), facts.commit,
                          facts.proof.value_or(TailProof::kComplete)});
  return true;
}

bool TailSender::answer(LinkId link, Reader& reader) {
  const Tail& tail = context_.copy.tail();
  if (reader.tail != tail.id()) return false;
  if (!reader.wanted) return true;
  if (!reader.fetching) {
    const std::optional<LogIndex::Span> span = tail.find(*reader.wanted);
    if (!span) return false;
    reader.cursor->fetch(span->log_from, std::min(span->log_to, context_.copy.disk().synced()));
    reader.fetching = span;
  }
  if (!reader.cursor->ready()) return true;

  const LogIndex::Span span = *std::exchange(reader.fetching, std::nullopt);
  std::string bytes;
  while (const std::optional<std::string_view> next = reader.cursor->next_record()) {
    const std::optional<log::Record> record = from_stored<log::Record>(*next);
    if (!record) break;
    if (const auto* grew = std::get_if<log::TailGrew>(&*record)) bytes += grew->bytes;
  }
  const std::size_t size = std::min(span.to, reader.end) - span.from;
  if (bytes.size() < size) return false;
  std::string_view rest(bytes.data(), size);
  rest.remove_prefix(*std::exchange(reader.wanted, std::nullopt) - span.from);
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

#include "node/standby/follower.h"

#include <ranges>

#include "base/check.h"
#include "keyspace/foreign_entries.h"
#include "os/log.h"

namespace quorate::standby {
namespace {

// The source sends one batch for all the rounds of this span, and gets one receipt.
constexpr Duration kGather = 5ms;
constexpr Duration kCopyAgainAfter = 20ms;
constexpr Duration kReceiptPatience = 2s;
// A staged copy is sized by what its slots hold now, and may be as large as one request's effects.
constexpr std::size_t kUsualStagedBytes = 16 << 20;
constexpr std::size_t kMostStagedSlots = 1024;
constexpr std::size_t kMostStagedBytes = 1 << 30;

bool is_partial(const Pairing& slot) { return slot.data == Pairing::Data::kPartial; }

}  // namespace

Follower::Follower(Dialling& dialling, keyspace::Keyspace& data, replication::ShardCopy& replica, Side own,
                   SlotSet slots)
    : dialling_(dialling),
      data_(data),
      replica_(replica),
      own_(own),
      slots_(std::move(slots)),
      reader_({.seeds = dialling.contact.nodes, .gather = kGather}, *this) {
  cursors_.take(keyspace::cursors_in(data.store()), slots_);
  for (const auto& [some, cursor] : cursors_.of(slots_)) {
    cursor ? reader_.resume(some, *cursor) : void(unasked_ = some);
  }
}

Instant Follower::tick(bool may_write, Instant now) {
  now_ = now;
  const std::size_t owed_before = owed_.size();
  group_ = kGroupOpening;
  for (auto link = links_.begin(); link != links_.end();) {
    const feed::LinkId id = link->first;
    read(id, may_write);
    link = links_.upper_bound(id);
  }
  write_group();
  for (Owed& owed : owed_ | std::views::drop(owed_before)) owed.after = replica_.end().offset;
  const Instant copies_due = ask_for_copies();
  return std::min(copies_due, reader_.tick(now));
}

void Follower::read(feed::LinkId id, bool may_write) {
  PeerLink& link = links_.at(id);
  link.tick(now_);
  const bool is_held = !may_write && !link.replies.empty();
  if (link.is_open()) link.pause_reading(is_held);
  if (is_held) return reader_.heard(id, now_);
  if (link.backlog() > 0) reader_.heard(id, link.heard_at);
  bool ended = link.is_broken();
  if (!link.replies.empty()) {
    sender_ = link.node();
    for (const resp::Reply& reply : std::exchange(link.replies, {})) {
      if (reply.is_error()) dialling_.trouble = fmt::format("{}: {:.200}", sender_.text(), reply.text);
      reply.is_error() ? void(ended = true) : reader_.received(id, reply.text, now_);
    }
  }
  if (ended && links_.erase(id) != 0) reader_.link_closed(id, now_);
}

void Follower::open(feed::LinkId link, const Address& node, const std::string& request) {
  const Side peer = data_.pairings().at(slots_.ranges().front().first).peer;
  links_.try_emplace(link, dialling_, node, now_)
      .first->second.ask({"QUORATE", "PEER", "FEED", request, std::to_string(peer.value)});
}

void Follower::take(const feed::Batch& batch) {
  if (failed_) return;
  const bool is_staged = !(batch.slots & staged_.slots).empty();
  std::string fresh;
  std::string& entries = is_staged ? staged_.entries : fresh;
  for (const feed::Run& run : batch.runs) entries += run.entries;
  if (is_staged && entries.size() > kMostStagedBytes)
    return fail(fmt::format("slots {:.100} are too large to be replaced in one step", batch.slots.text()));
  if (is_staged && !batch.cursor) return;

  const bool replaces = is_staged || !(batch.slots & unemptied_).empty();
  if (!keyspace::apply_foreign(data_, batch.slots, entries, replaces, group_))
    return fail("the source sends changes that this release cannot read");
  unemptied_ = unemptied_ - batch.slots;
  if (is_staged) staged_ = {};
  if (!batch.cursor) return;
  for (const auto& [some, before] : cursors_.of(batch.slots))
    advanced_ |= !before || before->place != batch.cursor->place;
  cursors_.set(batch.slots, batch.cursor);
  owed_.push_back({{}, sender_, {own_, batch.slots, *batch.cursor}});
}

void Follower::lost(const feed::Loss& loss) {
  if (!(loss.slots - unemptied_ - staged_.slots).empty())
    os::log_info("Slots {:.100} will be copied from the source again, since {}", loss.slots.text(), loss.why);
  unasked_ = unasked_ | loss.slots;
  unemptied_ = unemptied_ - loss.slots;
  ask_at_ = now_ + kCopyAgainAfter;
  if ((staged_.slots & loss.slots).empty()) return;
  Staged rest{staged_.slots - loss.slots};
  for (std::string_view all = staged_.entries; const std::optional<Entry> entry = take_entry(all);) {
    if (!rest.slots.empty() && !loss.slots.contains(entry->slot)) rest.entries += entry->whole;
  }
  staged_ = std::move(rest);
}

Instant Follower::ask_for_copies() {
  if (unasked_.empty()) return kNever;
  if (now_ < ask_at_) return ask_at_;
  if (const SlotSet first = data_.pairings().where(is_partial, unasked_); !first.empty()) {
    reader_.copy(first);
    unemptied_ = unemptied_ | first;
    unasked_ = unasked_ - first;
  }
  if (staged_.slots.empty() && !unasked_.empty()) {
    reader_.copy(staged_.slots = next_to_stage());
    unasked_ = unasked_ - staged_.slots;
  }
  return kNever;
}

SlotSet Follower::next_to_stage() const {
  const std::size_t key_bytes = keyspace::Keyspace::used_bytes() / (data_.counts().keys + 1);
  const auto [first, limit] = unasked_.ranges().front();
  Slot last = first;
  for (std::size_t keys = data_.count(first); last < limit && last + 1U < first + kMostStagedSlots; ++last) {
    if ((keys += data_.count(last + 1)) * key_bytes > kUsualStagedBytes) break;
  }
  return {first, last};
}

// B2: the changes and their cursors are one group. The stored table may have rows of a move that is arriving.
void Follower::write_group() {
  if (std::exchange(advanced_, false)) {
    const std::size_t applied = group_.size();
    Cursors stored = cursors_;
    if (const auto& incoming = replica_.view()->incoming)
      stored.take(keyspace::cursors_in(data_.store()), incoming->slots - slots_);
    keyspace::describe(stored, group_);
    Pairings pairings = data_.pairings();
    const SlotSet placed = cursors_.where([](const auto& cursor) { return cursor.has_value(); });
    for (auto [some, pairing] : pairings.of(placed)) {
      pairing.data = Pairing::Data::kPlaced;
      pairings.set(some, pairing);
    }
    if (pairings != data_.pairings()) keyspace::describe(pairings, group_);
    QUORATE_CHECK(data_.apply(std::string_view(group_).substr(applied)));
  }
  if (group_.size() == kGroupOpening.size()) return;
  replica_.executed(group_.append(kGroupClosing));
  if (group_.capacity() > kUsualStagedBytes) std::string().swap(group_);
}

// A receipt that is lost needs no repeat, since the source's next batch earns another.
void Follower::send_receipts(Instant now) {
  std::erase_if(receipt_links_, [&](const auto& each) {
    return each.second.is_broken() || now > each.second.heard_at + kReceiptPatience;
  });
  for (; !owed_.empty() && owed_.front().after <= replica_.committed(); owed_.pop_front()) {
    const Owed& owed = owed_.front();
    receipt_links_.try_emplace(owed.node, dialling_, owed.node, now)
        .first->second.ask({"QUORATE", "PEER", "RECEIPT", encoded(owed.receipt)});
  }
  for (auto& [node, link] : receipt_links_) {
    link.tick(now);
    link.replies.clear();
  }
}

void Follower::fail(std::string why) {
  failed_ = true;
  dialling_.trouble = std::move(why);
}

}  // namespace quorate::standby

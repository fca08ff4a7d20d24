#include "commands/scan.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "base/numbers.h"
#include "commands/executor.h"
#include "commands/expectation.h"
#include "commands/session.h"
#include "resp/refusals.h"

namespace quorate::commands {
namespace {

// Each reply waits for a round of confirmation, which costs as much as finding hundreds of keys. So COUNT,
// which is a hint, is followed closely only for a scan's first page: a client that asks for more is likely to
// want them all.
constexpr std::size_t kKeysByDefault = 100;
constexpr std::size_t kFewestKeysLater = 256;

std::optional<keyspace::Type> type_named(std::string_view name) {
  using keyspace::Type;
  for (const Type type :
       {Type::kString, Type::kHash, Type::kSortedSet, Type::kList, Type::kSet, Type::kStream}) {
    if (is_word(name, type_name(type))) return type;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Slot> slot_of_pattern(std::string_view pattern) {
  const std::string_view literal = pattern.substr(0, pattern.find_first_of("*?[\\"));
  const std::size_t open = literal.find('{');
  const std::size_t close = literal.find('}', open);
  const bool tagged = close != std::string_view::npos && close != open + 1;
  return tagged || literal == pattern ? std::optional(key_slot(literal)) : std::nullopt;
}

std::optional<Slot> only_slot_of_scan(Args args) {
  std::optional<Slot> only;
  for (std::size_t i = 2; i + 1 < args.size(); i += 2) {
    if (is_word(args[i], "match")) only = slot_of_pattern(args[i + 1]);
  }
  return only;
}

Slot slot_to_scan(Args args) {
  return only_slot_of_scan(args).value_or(parse_decimal<std::uint64_t>(args[1]).value_or(0) % kSlotCount);
}

std::optional<Scan> Scan::start(const Call& call, std::size_t index) {
  if (const auto cursor = parse_decimal<std::uint64_t>(call[index])) return Scan(call, index, *cursor);
  call.fail("ERR invalid cursor");
  return std::nullopt;
}

bool Scan::read_options() {
  const auto refuse = [&](std::string_view error) {
    call_.fail(error);
    return false;
  };
  const Group group = call_.command.group;
  for (std::size_t i = index_ + 1; i < call_.size(); ++i) {
    const bool has_value = i + 1 < call_.size();
    if (has_value && call_.is(i, "count")) {
      const auto count = call_.integer(++i);
      if (!count) return false;
      if (*count < 1) return refuse(kSyntaxError);
      count_ = *count;
    } else if (has_value && call_.is(i, "match")) {
      pattern_ = call_[++i];
      if (is_costly_glob(pattern_)) return refuse(kCostlyGlob);
    } else if (has_value && group == Group::kGeneric && call_.is(i, "type")) {
      type_ = type_named(call_[++i]);
      if (!type_) return refuse("ERR unknown type name '" + std::string(call_[i].substr(0, 128)) + "'");
    } else if (call_.is(i, "novalues")) {
      if (group != Group::kHash) return refuse("ERR NOVALUES option can only be used in HSCAN");
      values_ = false;
    } else if (call_.is(i, "noscores")) {
      if (group != Group::kSortedSet) return refuse("ERR NOSCORES option can only be used in ZSCAN");
      values_ = false;
    } else {
      return refuse(kSyntaxError);
    }
  }
  return true;
}

bool Scan::accept(std::string_view name) {
  ++seen_;
  if (pattern_ != "*" && !glob_match(pattern_, name)) return false;
  call_.reply.bulk(name);
  ++written_;
  return true;
}

void Scan::add(std::string_view name, std::string_view value) {
  if (!accept(name) || !values_) return;
  call_.reply.bulk(value);
  ++written_;
}

std::optional<ScanCursor> Scan::read_cursor(const SlotSet& slots) const {
  const auto cursor = ScanCursor::decode(cursor_, slots, checks_);
  if (!cursor)
    call_.fail("ERR invalid cursor: slots have moved, or it is not this scan's. Start again from 0");
  return cursor;
}

void Scan::run_on_keys(const Listing* listing) {
  count_ = kKeysByDefault;
  if (!read_options()) return;
  if (cursor_ != 0) count_ = std::max(count_, kFewestKeysLater);
  if (call_.session.gateway && call_.may_block) return run_for_gateway();
  if (listing != nullptr) checks_ = ScanCursor::Checks::kAllSlots;
  const std::optional<SlotSet> slots =
      listing != nullptr ? listing->slots : slots_to_cover(call_, slot_of_pattern(pattern_));
  if (slots) run_on_slots(*slots);
}

// The page ends before the first of the slots that another shard serves.
void Scan::run_on_slots(const SlotSet& slots) {
  std::optional<ScanCursor> cursor = read_cursor(slots);
  if (!cursor) return;
  const SlotSet elsewhere = slots - call_.db.served();
  const std::optional<Slot> end = elsewhere.first_from(cursor->slot);
  if (end && end == slots.first_from(cursor->slot)) return call_.fail(text_of(resp::Reason::kScanElsewhere));
  const std::size_t mark = call_.reply.mark();
  for (const SlotSet own = slots - elsewhere; const SlotRange range : own.ranges()) {
    if (range.last < cursor->slot) continue;
    if (end && range.first > *end) break;
    if (range.first > cursor->slot) cursor = {range.first};
    if (!add_keys_of(*cursor, range.last)) return finish(mark, cursor->encode(slots, checks_));
  }
  finish(mark, end ? ScanCursor{*end}.encode(slots, checks_) : 0);
}

// The cursor covers the whole cluster. The gate has passed only the slot where it goes on, so the page ends
// before any that is stopped for a move or withheld for a restore.
void Scan::run_for_gateway() {
  const std::optional<Slot> only = slot_of_pattern(pattern_);
  const SlotSet slots = only ? SlotSet(*only, *only) : SlotSet::all();
  std::optional<ScanCursor> cursor = read_cursor(slots);
  if (!cursor) return;
  cursor->slot = only.value_or(cursor->slot);
  const std::size_t mark = call_.reply.mark();
  for (const SlotSet own = slots & call_.db.served(); const SlotRange range : own.ranges()) {
    if (range.first > cursor->slot || cursor->slot > range.last) continue;
    Host& host = call_.executor.host();
    Slot last = host.is_open(std::nullopt, false) ? range.last : cursor->slot;
    while (last < range.last && host.is_open(last + 1, false)) ++last;
    add_keys_of(*cursor, last);
    break;
  }
  finish(mark, slots.contains(cursor->slot) ? cursor->encode(slots) : 0);
}

// Returns whether it got past slot `last`. Items are found in batches before they are read, so that their
// cache misses overlap.
bool Scan::add_keys_of(ScanCursor& cursor, Slot last) {
  constexpr std::size_t kBatch = 64;
  const keyspace::Store& store = call_.db.store();
  absl::InlinedVector<const keyspace::Item*, 2 * kBatch> found;
  const auto wants_more = [&] {
    return cursor.slot <= last && (seen_ + found.size() < count_ || !cursor.can_pause());
  };
  while (wants_more() && !call_.reply.overflowed()) {
    while (wants_more() && found.size() < kBatch) {
      if (cursor.position == 0) store.slot(cursor.slot + 1).table.prefetch_first_buckets();
      cursor.position = store.slot(cursor.slot).table.scan(cursor.position, [&](const keyspace::Item* item) {
        found.push_back(item);
      });
      if (cursor.position == 0) ++cursor.slot;
    }
    for (const keyspace::Item* item : found) {
      const bool expired = call_.db.is_due(*item);
      expired || (type_ && item->type() != type_) ? void(++seen_) : add(item->key());
      if (expired) call_.db.expire(*item);
    }
    found.clear();
  }
  return cursor.slot > last;
}

void Scan::finish(std::size_t mark, std::uint64_t cursor) const {
  resp::Writer& reply = call_.reply;
  const fmt::format_int text(cursor);
  fmt::basic_memory_buffer<char, 64> head;
  fmt::format_to(std::back_inserter(head), "*2\r\n${}\r\n{}\r\n*{}\r\n", text.size(), text.c_str(), written_);
  reply.raw_at(mark, {head.data(), head.size()});
}

void Scan::reply_empty() const { finish(call_.reply.mark(), 0); }

}  // namespace quorate::commands

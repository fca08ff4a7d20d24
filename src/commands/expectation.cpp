#include "commands/expectation.h"

#include "base/bytes.h"
#include "commands/parts.h"
#include "commands/scripts/library_slot.h"

namespace quorate::commands {

void expect(Call& call) {
  if (!call.session.gateway) return call.fail(kNotGateway);
  Expectation expectation{std::string(call[2])};
  std::size_t at = 3;
  for (; at + 1 < call.size() && call.is(at, "fence") && call[at + 1].size() == sessions::Tag::kSize; at += 2)
    expectation.fences.emplace_back(call[at + 1]);
  const auto take = [&](std::string_view word) { return at < call.size() && call.is(at, word) && ++at != 0; };
  expectation.watched = take("watched");
  expectation.tells_of_messages = take("messages");
  expectation.large = take("large");
  expectation.only_repeat = take("repeat");
  expectation.tracks = take("track");
  const bool wants_stamp = take("stamp");
  if (at + 1 < call.size() && call[at + 1].size() == sizeof expectation.writer && take("writer"))
    expectation.writer = load<std::uint64_t>(call[at++].data());
  if (at + 1 < call.size() && call[at + 1].size() == sizeof(Turn) && take("turn"))
    expectation.turn = load<Turn>(call[at++].data());
  if (at + 1 < call.size() && take("trail") && !(expectation.trail = decoded<messaging::Trail>(call[at++])))
    return call.fail(kSyntaxError);
  for (; at + 3 < call.size() && take("script"); at += 3) {
    expectation.offered[lower(call[at])] = {decoded<keyspace::FlushMark>(call[at + 1]),
                                            std::string(call[at + 2])};
  }
  if (at + 1 < call.size() && take("counts")) {
    auto counts = decoded<std::vector<ChannelCount>>(call[at++]);
    if (!counts) return call.fail(kSyntaxError);
    expectation.counts = std::move(*counts);
    std::ranges::sort(expectation.counts, {}, &ChannelCount::channel);
  }
  if (at + 1 < call.size() && take("flush")) {
    const auto number = call.non_negative(at++);
    if (!number) return;
    // So that no flush leaves the next without a number.
    expectation.flush_number = std::min<std::uint64_t>(*number, INT64_MAX / 2);
  }
  const std::size_t left = call.size() - at;
  if (left >= 2 && call.is(at, "scripts")) {
    for (const std::string_view sha : call.args.subspan(at + 1)) expectation.scripts.push_back(lower(sha));
  } else if (left >= 2 && left <= 4 && call.is(at, "slots")) {
    const auto recovery = left >= 3 ? call.non_negative(at + 2) : 0;
    if (!recovery) return;
    if (left >= 3) expectation.recovery = Tenure(*recovery);
    if (left == 4 && !(expectation.replaced = call.non_negative(at + 3))) return;
    try {
      expectation.slots = parse_slots(call[at + 1]);
    } catch (const std::invalid_argument&) {
      return call.fail("ERR Invalid slots");
    }
  } else if (left != 0) {
    return call.fail(kSyntaxError);
  }
  call.session.expectation = std::make_unique<Expectation>(std::move(expectation));
  wants_stamp ? call.reply.bulk(encoded(stamp_for_scripts(call))) : call.reply.ok();
}

bool is_too_large(const Session& session, std::size_t reply_bytes) {
  if (reply_bytes <= session.largest_reply) return false;
  const Expectation* const expected = session.expectation.get();
  return expected == nullptr || !expected->in_force || !expected->large;
}

bool may_be_too_large(const Call& call) {
  if (call.session.largest_reply == SIZE_MAX || !call.command.has(kReturnsValue)) return false;
  bool large = false;
  call.executor.parts().table.for_each_key(call.command, call.args, [&](std::string_view key) {
    const keyspace::Item* const item = call.db.peek(call.slot, key);
    large |= item != nullptr &&
             is_too_large(call.session, item->boxed() ? item->object().bytes() : item->payload().size());
  });
  return large;
}

void put_off_if_large(const Call& call, std::size_t reply_bytes) {
  Executor::Parts& parts = call.executor.parts();
  if (!is_too_large(call.session, reply_bytes) || parts.current.stopped || call.reply.overflowed()) return;
  const bool only_read = call.command.has(kRead) ||
                         (call.command.has(kRunsOthers) && !(parts.current.wrote && call.db.recorded()));
  if (!only_read && !call.db.undoable()) return;
  parts.stop({resp::Reason::kLarge, {std::to_string(reply_bytes)}});
  parts.current.put_off = true;
}

bool require_own_shard(const Call& call) {
  Host& host = call.executor.host();
  std::string_view error = host.stand_in_error(call.session);
  // The server cannot foresee a script's commands, and a shard may be added while a transaction is open.
  if (error.empty() && call.command.has(kForEveryShard) && call.command.has(kWrite) &&
      host.may_miss_a_shard(call.session))
    error = text_of(resp::Reason::kOldMap);
  if (!error.empty()) call.fail(error);
  return error.empty();
}

bool require_source(const Call& call, std::optional<Slot> only) {
  if (call.session.stale_reads || !call.db.is_passive(only)) return true;
  call.fail(text_of(resp::Reason::kStandbyRead));
  return false;
}

std::optional<SlotSet> slots_to_cover(const Call& call, std::optional<Slot> only) {
  if (only && !call.executor.host().stand_in_error(call.session).empty() &&
      !call.executor.host().has_stood_in_for(*only))
    return SlotSet();
  if (!require_own_shard(call)) return std::nullopt;
  if (!require_source(call, only)) return std::nullopt;
  // One whose request was refused stays until the next tagged request, and must not bear on any other.
  const Expectation* const expected = call.session.expectation.get();
  const bool narrowed = expected != nullptr && expected->in_force && !expected->slots.empty();
  const SlotSet wanted = only ? SlotSet(*only, *only) : narrowed ? expected->slots : SlotSet::all();
  SlotSet own = wanted & call.db.served();
  const bool inside_another = !call.may_block;
  if (!call.session.gateway || !inside_another || own == wanted) return own;
  call.fail("ERR Through a gateway, this command would cover only one shard here. Send it by itself");
  return std::nullopt;
}

}  // namespace quorate::commands

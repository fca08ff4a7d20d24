#include "commands/expectation.h"

#include "commands/session.h"

namespace quorate::commands {

void expect(Call& call) {
  if (!call.session.gateway) return call.fail("ERR This connection is not a gateway's link");
  Expectation expectation{std::string(call[2])};
  if (call.is(3, "scripts")) {
    for (const std::string_view sha : call.args.subspan(4)) expectation.scripts.push_back(lower(sha));
  } else if (call.is(3, "slots") && call.size() <= 6) {
    const auto recovery = call.size() == 6 ? call.non_negative(5) : 0;
    if (!recovery) return;
    if (call.size() == 6) expectation.recovery = Tenure(*recovery);
    try {
      expectation.slots = parse_slots(call[4]);
    } catch (const std::invalid_argument&) {
      return call.fail("ERR Invalid slots");
    }
  } else {
    return call.fail(kSyntaxError);
  }
  call.session.expectation = std::make_unique<Expectation>(std::move(expectation));
  call.reply.ok();
}

std::optional<SlotSet> slots_to_cover(const Call& call, std::optional<Slot> only) {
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

#include "keyspace/session_effects.h"

#include <set>

namespace quorate::keyspace {
namespace {

using namespace sessions;  // NOLINT(google-build-using-namespace)

void record_reply(EntryWriter& out, SessionId id, Sequence floor, Stamp stamp, const StoredReply& reply) {
  ByteWriter operands = out.add_keyless(reply.slot, kStoreReply);
  operands.fixed(id);
  operands.varint(floor);
  operands.fixed(stamp);
  operands.varint(reply.sequence);
  operands.varint(reply.stray);
  operands.string(reply.bytes);
}

// Release 0.2.0 takes this for a stray reply, and so keeps it and passes it on.
void record_owner(EntryWriter& out, SessionId id, Sequence floor, Stamp stamp, Slot slot,
                  std::string_view user) {
  record_reply(out, id, floor, stamp,
               {user.empty() ? 0 : kOwnerSequence, slot, !user.empty(), std::string(user)});
}

void record_forgetting(EntryWriter& out, Slot slot, SessionId id, Stamp stamp) {
  ByteWriter operands = out.add_keyless(slot, kForgetSession);
  operands.fixed(id);
  operands.fixed(stamp);
}

struct SessionEffect {
  SessionEffect(EffectCode code, ByteReader& in) {
    if (code == kDropReplies) return;
    id = in.fixed<SessionId>();
    if (code == kStoreReply) floor = in.varint();
    stamp = in.fixed<Stamp>();
    if (code == kForgetSession) return;
    sequence = in.varint();
    stray = in.varint() != 0;
    bytes = in.string();
  }

  SessionId id{};
  Sequence floor = 0;
  Stamp stamp = 0;
  Sequence sequence = 0;
  bool stray = false;
  std::string_view bytes;
};

}  // namespace

bool apply_session_effect(SessionTable& table, Slot slot, EffectCode code, ByteReader& in) {
  const auto [id, floor, stamp, sequence, stray, bytes] = SessionEffect(code, in);
  if (!in.ok()) return false;
  if (code == kDropReplies) {
    table.drop_slot(slot);
  } else if (code == kForgetSession) {
    table.forget(id, stamp);
  } else if (sequence == kOwnerSequence) {
    table.store(id, floor, stamp, {}, bytes);
  } else {
    table.store(id, floor, stamp, {sequence, slot, stray, std::string(bytes)});
  }
  return true;
}

void skip_session_effect(EffectCode code, ByteReader& in) { SessionEffect(code, in); }

void store_reply(SessionTable& table, EntryWriter& out, const Tag& tag, Slot slot, std::string_view reply,
                 std::string_view user) {
  StoredReply stored{tag.sequence, slot, slot != tag.slot, std::string(reply)};
  if (!table.has_owner(tag.session)) record_owner(out, tag.session, tag.floor, tag.stamp, slot, user);
  record_reply(out, tag.session, tag.floor, tag.stamp, stored);
  table.store(tag.session, tag.floor, tag.stamp, std::move(stored), user);
}

void forget_session(SessionTable& table, EntryWriter& out, Slot slot, SessionId id) {
  const Stamp stamp = table.sessions().at(id).stamp;
  record_forgetting(out, slot, id, stamp);
  table.forget(id, stamp);
}

void describe_sessions(const SessionTable& table, const SlotSet& slots, EntryWriter& out) {
  if (slots.empty()) return;
  const Slot first = slots.ranges().front().first;
  if (table.horizon() != 0) record_forgetting(out, first, 0, table.horizon());
  for (const auto& [id, session] : table.sessions()) {
    out.close();
    record_owner(out, id, session.floor, session.stamp, first, session.user->first);
    for (const StoredReply& reply : session.replies) {
      if (slots.contains(reply.slot)) {
        record_reply(out, id, session.floor, session.stamp, reply);
      } else if (reply.stray) {
        record_reply(out, id, session.floor, session.stamp, {reply.sequence, first, true, reply.bytes});
      }
    }
  }
}

void describe_dropped_replies(const SessionTable& table, const SlotSet& slots, EntryWriter& out) {
  std::set<Slot> dropped;
  for (const auto& [id, session] : table.sessions()) {
    for (const StoredReply& reply : session.replies) {
      if (slots.contains(reply.slot) && !reply.stray) dropped.insert(reply.slot);
    }
  }
  for (const Slot slot : dropped) out.add_keyless(slot, kDropReplies);
}

}  // namespace quorate::keyspace

// The effects that change a shard's table of gateway sessions. Their keys are empty.
#pragma once

#include "keyspace/effects.h"
#include "sessions/session_table.h"

namespace quorate::keyspace {

inline constexpr EffectCode kStoreReply = 0x70;     // session, floor, stamp, sequence, stray, reply
inline constexpr EffectCode kForgetSession = 0x71;  // session, stamp
inline constexpr EffectCode kDropReplies = 0x72;    // Those of the entry's slot.

constexpr bool is_session_effect(EffectCode code) { return code >= kStoreReply && code <= kDropReplies; }
bool apply_session_effect(sessions::SessionTable& table, Slot slot, EffectCode code, ByteReader& in);
void skip_session_effect(EffectCode code, ByteReader& in);

// Each of these changes the table, and records that.
void store_reply(sessions::SessionTable& table, EntryWriter& out, const sessions::Tag& tag, Slot slot,
                 std::string_view reply, std::string_view user);
void forget_session(sessions::SessionTable& table, EntryWriter& out, Slot slot, sessions::SessionId id);

// Records the replies of `slots`, with every floor and the horizon.
void describe_sessions(const sessions::SessionTable& table, const SlotSet& slots, EntryWriter& out);
// Records the loss of the replies of `slots`.
void describe_dropped_replies(const sessions::SessionTable& table, const SlotSet& slots, EntryWriter& out);

}  // namespace quorate::keyspace

// The effect that changes a shard's ledger of messages. Its key is empty, and its entries hold no other
// effect, so that whoever wants only the keys can leave them out.
#pragma once

#include "base/entry.h"
#include "keyspace/session_effects.h"
#include "messaging/ledger.h"

namespace quorate::keyspace {

// Its operand is a string, which is an encoded messaging::Change.
inline constexpr EffectCode kChangeMessages = kMessagesEffect;

constexpr bool concerns_a_key(EffectCode code) { return !is_session_effect(code) && code != kChangeMessages; }

bool apply_message_effect(messaging::Ledger& ledger, Slot slot, ByteReader& in);
// Appends an entry. Applies nothing.
void describe_change(Slot slot, const messaging::Change& change, std::string& entries);
// The same for the messages of these slots, and for their loss.
void describe_messages(const messaging::Ledger& ledger, const SlotSet& slots, std::string& entries);
void describe_dropped_messages(const messaging::Ledger& ledger, const SlotSet& slots, std::string& entries);

// Messages and marks belong to the running cluster, so no backup holds them and no restore brings them back.
std::string without_messages(std::string entries);
// For a migration, which counts the stream's bytes: entries that change nothing take the messages' places.
std::string with_blanks_for_messages(std::string entries);

}  // namespace quorate::keyspace

#include "cluster/voting/voter.h"

#include "base/testing.h"

namespace quorate::cluster {

using Voice = Tally::Voice;

Voice Voter::voice() const {
  const Roll& roll = context_.map.roll();
  const auto seat = roll.seat_of(context_.id);
  if (!seat) return Voice::kNone;
  if (roll.seats[*seat].run == context_.run || QUORATE_BROKEN("S12_restart")) return Voice::kSeated;
  return ledger_.used_by(roll.seats[*seat].run) || QUORATE_BROKEN("S13_margin") ? Voice::kRestarted
                                                                                : Voice::kDoubtful;
}

bool Voter::same_roll(const Sender& from) {
  // Any message's header tells a sender that is behind of the later roll.
  if (from.roll < context_.map.roll().number) context_.reply(from, make_probe(context_, true, true));
  return from.roll == context_.map.roll().number;
}

bool Voter::answers_ballots(const Sender& from) {
  return (same_roll(from) || QUORATE_BROKEN("S12_one_roll")) && voice() == Voice::kSeated &&
         (!ledger_.table().sealed() || QUORATE_BROKEN("S11_seal"));
}

const Table::Row* Voter::row(ShardId shard) {
  const auto& rows = ledger_.table().rows;
  const auto found =
      std::ranges::find(rows, shard, [](const Table::Row& row) { return shard_of(row.voted); });
  return found == rows.end() ? nullptr : &*found;
}

Table::Row& Voter::edit_row(Epoch epoch) {
  auto& rows = ledger_.edit().rows;
  const Table::Row* known = row(shard_of(epoch));
  Table::Row& edited = known ? rows[known - rows.data()] : rows.emplace_back();
  edited.voted = epoch;
  return edited;
}

Epoch Voter::voted(ShardId shard) {
  const Table::Row* known = row(shard);
  return std::max({known ? known->voted : Epoch(), context_.map.epoch(shard),
                   make_epoch(context_.map.roll().round, shard)});
}

// The newest record that this seat has accepted, if that is above the chosen one that the map holds.
const Record* Voter::accepted(ShardId shard) {
  const Table::Row* known = row(shard);
  const Record* record = known && known->accepted ? &*known->accepted : nullptr;
  if (!record && !QUORATE_BROKEN("S12_empty_table")) record = context_.map.roll().pending_for(shard);
  return record && record->epoch > context_.map.epoch(shard) ? record : nullptr;
}

// The last proposer gets time to finish, which depends on how long this disk takes.
bool Voter::favoured(Instant granted) const { return context_.now - granted < 120ms + 3 * ledger_.latency(); }

News Voter::missing_facts(const Sender& from, const VoteRequest& request) const {
  const Map& map = context_.map;
  News facts;
  const ShardId shard = shard_of(request.epoch);
  if (map.epoch(shard) > request.known) facts.records.push_back(*map.record(shard));
  const NodeEntry* proposer = map.node(from.node);
  if (proposer && !proposer->alive() && life_of(proposer->version) >= life_of(from.version))
    facts.nodes.push_back(*proposer);
  if (request.evidence && !map.gone(request.evidence->primary)) {
    const NodeEntry* primary = map.node(request.evidence->primary.node);
    if (primary && !primary->abdicated) facts.nodes.push_back(*primary);
  }
  return facts;
}

void Voter::on(const Sender& from, const VoteRequest& request) {
  if (request.evidence) context_.learn(request.evidence->entry);
  if (!answers_ballots(from)) return;
  const ShardId shard = shard_of(request.epoch);
  const Table::Row* known = row(shard);
  const bool repeat = known && known->voted == request.epoch && known->proposer == from.run;
  const bool higher = QUORATE_BROKEN("S7_higher") || request.epoch > voted(shard);
  News facts = missing_facts(from, request);
  if (!(repeat || higher) || !facts.nodes.empty() || !facts.records.empty()) {
    QUORATE_PROBE("vote_refused");
    return context_.reply(from, Refusal{request.epoch, voted(shard), std::move(facts)});
  }
  if (!repeat) {
    const auto granted = granted_.find(shard);
    if (known && known->proposer != from.run && granted != granted_.end() && favoured(granted->second) &&
        !QUORATE_BROKEN("S7_higher")) {
      QUORATE_PROBE("vote_deferred");
      return;
    }
    edit_row(request.epoch).proposer = from.run;
    granted_[shard] = context_.now;
  }
  const Record* record = accepted(shard);
  ledger_.answer_once_saved(from,
                            Vote{request.epoch, record ? std::optional(*record) : std::nullopt, from.run});
}

void Voter::on(const Sender& from, const Claim& claim) {
  if (!answers_ballots(from)) return;
  const Epoch epoch = claim.record.epoch;
  const ShardId shard = shard_of(epoch);
  if (epoch < voted(shard) && !QUORATE_BROKEN("S8_refuse")) {
    QUORATE_PROBE("claim_refused");
    return context_.reply(from, Refusal{epoch, voted(shard)});
  }
  const Table::Row* known = row(shard);
  if (!known || !known->accepted || known->accepted->epoch != epoch) {
    Table::Row& edited = edit_row(epoch);  // To accept is to vote (S8).
    edited.proposer = from.run;
    edited.accepted = claim.record;
  }
  granted_.erase(shard);
  ledger_.answer_once_saved(from, Accepted{epoch});
}

void Voter::on(const Sender& from, const PreVote& request) {
  if (!same_roll(from)) return;
  Present present{request.nonce, ledger_.failing() ? Voice::kNone : voice(), ledger_.table().seal};
  if (request.with_table) {
    for (const Table::Row& known : ledger_.table().rows) {
      if (known.accepted) present.accepted.push_back(*known.accepted);
    }
  }
  context_.reply(from, present);
}

void Voter::on(const Sender& from, const SealRequest& request) {
  if (!same_roll(from) || voice() == Voice::kNone || request.ballot.round == 0) return;
  const Table& table = ledger_.table();
  if (request.ballot < table.seal) return context_.reply(from, Outbid{table.seal});
  if (request.ballot > table.seal) {
    if (table.sealed() && table.seal.driver != request.ballot.driver && sealed_at_ != kNever &&
        favoured(sealed_at_))
      return;
    ledger_.edit().seal = request.ballot;
    sealed_at_ = context_.now;
  }

  const Map& map = context_.map;
  std::map<ShardId, Epoch> driver_knows;
  for (const Epoch epoch : request.known) driver_knows[shard_of(epoch)] = epoch;
  const auto is_news = [&](const Record& record) {
    const auto found = driver_knows.find(record.shard());
    return record.epoch > (found == driver_knows.end() ? map.roll().floor(record.shard()) : found->second);
  };
  Sealed sealed{.ballot = request.ballot, .voice = voice(), .claim = table.renewal};
  std::ranges::copy_if(map.records(), std::back_inserter(sealed.chosen), is_news);
  for (const Table::Row& known : table.rows) {
    sealed.round = std::max(sealed.round, round_of(known.voted));
    const Record* record = accepted(shard_of(known.voted));
    if (record && is_news(*record)) sealed.accepted.push_back(*record);
  }
  ledger_.answer_once_saved(from, std::move(sealed));
}

void Voter::on(const Sender& from, const RenewalClaim& claim) {
  if (!same_roll(from) || voice() == Voice::kNone || claim.renewal.number != from.roll + 1 ||
      claim.ballot.round == 0)
    return;
  const Table& table = ledger_.table();
  if (claim.ballot < table.seal) return context_.reply(from, Outbid{table.seal});
  // The value names records by their epochs alone, so whoever accepts it keeps their bodies.
  if (!context_.map.holds(context_.map.roll().after(claim.renewal))) {
    QUORATE_PROBE("renewal_ahead_of_records");
    return gossip_.pull_records(from);
  }
  if (!table.renewal || table.renewal->ballot != claim.ballot) {
    ledger_.edit().seal = claim.ballot;
    ledger_.edit().renewal = claim;
    if (context_.map_unsaved) ledger_.save_map();
    sealed_at_ = context_.now;
  }
  ledger_.answer_once_saved(from, RenewalAccepted{claim.ballot, voice()});
}

void Voter::on(const Sender& from, const RenewalChosen& chosen) {
  const std::optional<RenewalClaim>& accepted = ledger_.table().renewal;
  if (accepted && accepted->ballot == chosen.ballot && accepted->renewal.number == from.roll)
    gossip_.on(from, accepted->renewal);
}

}  // namespace quorate::cluster

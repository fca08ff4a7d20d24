#include "cluster/state/tails.h"

namespace quorate::cluster {
namespace {

// Whether the node's copy is to go on with a tail of that tenure, which the record does not name. A copy that
// goes on into another tenure no longer speaks for its earlier copies.
bool may_continue(const Map& map, const Record& record, const NodeEntry& entry, Tenure tenure) {
  const Tenure own = entry.idle_data->position.tenure;
  if (tenure == record.tenure) return tenure == own || !record.find(entry.id);
  if (tenure > record.tenure && tenure == own) return true;
  if (tenure < own) return false;
  // Either a primary has taken over and was lost before it had a logger, or the record was lost with the
  // voters.
  return tenure < record.tenure ? !record.names(entry.id) : map.roll().recovered;
}

}  // namespace

bool has_logged(const NodeEntry& entry, const Record& record) {
  return entry.tail && entry.tail->shard == record.shard();
}

const replication::TailSummary* tail_of(const NodeEntry& entry, const Record& record) {
  const std::optional<replication::TailSummary>& tail = entry.tail;
  return has_logged(entry, record) && tail->tenure >= record.tenure ? &*tail : nullptr;
}

const replication::Spliced* splice_of(const IdleData& data, CopyId logger) {
  const auto found = std::ranges::find(data.spliced, logger, &replication::Spliced::logger);
  return found == data.spliced.end() ? nullptr : &*found;
}

replication::TailProof proof_by_logger(const Record& record, const IdleData& data) {
  const replication::Spliced* spliced = record.logger ? splice_of(data, record.logger->copy) : nullptr;
  return spliced && spliced->proof ? *spliced->proof : replication::TailProof::kNone;
}

const NodeEntry* tail_to_splice(const Map& map, const Record& record, const NodeEntry& entry) {
  const bool able = entry.shard == record.shard() && entry.alive() && !entry.leaving && !entry.disk_failing;
  return able ? unspliced_tail(map, record, entry) : nullptr;
}

const NodeEntry* unspliced_tail(const Map& map, const Record& record, const NodeEntry& entry) {
  if (!entry.holds_data_of(record.shard()) || record.find(entry.copy) || map.live_copies(record) > 0)
    return nullptr;
  const IdleData& data = *entry.idle_data;
  const NodeEntry* source = nullptr;
  for (const NodeEntry& other : map.nodes()) {
    const std::optional<replication::TailSummary>& tail = other.tail;
    if (!other.alive() || !has_logged(other, record) || splice_of(data, tail->id)) continue;
    if (record.logged_by(tail->id)) return &other;
    if (may_continue(map, record, entry, tail->tenure) && (!tail->end || *tail->end > data.position))
      source = &other;
  }
  return source;
}

bool has_live_logger(const Map& map, const Record& record) {
  if (!record.logger) return false;
  const NodeEntry* entry = map.node(record.logger->node);
  if (!entry || (entry->alive() && entry->version < record.logger->since)) return true;
  return entry->alive() && entry->logs_as(record.logger->copy);
}

}  // namespace quorate::cluster

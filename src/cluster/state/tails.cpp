#include "cluster/state/tails.h"

namespace quorate::cluster {

const replication::TailSummary* tail_of(const NodeEntry& entry, const Record& record) {
  const std::optional<replication::TailSummary>& tail = entry.tail;
  return tail && tail->shard == record.shard() && tail->tenure >= record.tenure ? &*tail : nullptr;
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
    const replication::TailSummary* tail = other.alive() ? tail_of(other, record) : nullptr;
    if (!tail || splice_of(data, tail->id)) continue;
    if (record.logged_by(tail->id)) return &other;
    // A copy that goes on into another tenure no longer speaks for its earlier copies.
    const bool continues =
        tail->tenure == data.position.tenure || (tail->tenure == record.tenure && !record.find(entry.id));
    if (continues && (!tail->end || *tail->end > data.position)) source = &other;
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

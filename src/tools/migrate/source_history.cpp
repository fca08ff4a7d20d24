#include "tools/migrate/source_history.h"

#include "tools/admin/session.h"

namespace quorate::migrate {

std::string lineage_of(const Side& side, const Address& node) {
  if (!side.is_quorate()) return "";
  const tools::Json status = tools::Session(node, side.access()).status();
  return status.at("cluster").dump() + status.value("recoveries", tools::Json::array()).dump();
}

SourceHistory::SourceHistory(const Side& side, client::Client& primary)
    : run_(info(primary, "server")["run_id"]), lineage_(lineage_of(side, primary.address())) {
  if (side.is_quorate()) return;
  auto replication = info(primary, "replication");
  reached(replication["master_replid"], number_in(replication["master_repl_offset"]));
  parent_stream_ = replication["master_replid2"];
  parent_end_ = number_in(replication["second_repl_offset"]);
  // Neither a snapshot nor an unfinished copy leaves any of the parent's stream in the backlog.
  followed_parent_ = replication["repl_backlog_active"] == "1" &&
                     number_in(replication["repl_backlog_first_byte_offset"]) != parent_end_ &&
                     number_in(info(primary, "stats")["total_net_repl_input_bytes"]) != 0;
  started_after_ =
      seen_at_ - std::chrono::seconds(number_in(info(primary, "server")["uptime_in_seconds"]) + 1);
}

bool SourceHistory::continues(const SourceHistory& earlier) const {
  if (!lineage_.empty()) return lineage_ == earlier.lineage_;
  if (stream_ == earlier.stream_) return true;
  // A server that restarts from a snapshot goes on from there, however old that is.
  const bool failed_over = followed_parent_ && started_after_ < earlier.seen_at_;
  return parent_stream_ == earlier.stream_ && (failed_over || parent_end_ > earlier.offset_);
}

void SourceHistory::reached(const std::string& stream, std::uint64_t offset) {
  stream_ = stream;
  offset_ = offset;
}

}  // namespace quorate::migrate

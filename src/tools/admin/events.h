// The election steps of a whole cluster, gathered from its nodes into one timeline.
#pragma once

#include <map>
#include <set>

#include "tools/admin/session.h"

namespace quorate::tools {

class EventReader {
 public:
  // Without `all` it leaves out each node's note that it heard of something another did. If the node that
  // decided a FAIL or a take-over has since lost its events, the first such note stands in.
  EventReader(Session& session, std::int64_t since_us, bool all);

  // The events since the last call, oldest first by their nodes' clocks. Each gains `from`, its node's
  // address.
  Json read();
  std::size_t silent() const { return silent_; }  // The nodes that did not answer the last call.

 private:
  bool note_decision(const Json& event);  // Returns whether it tells of one that was not known.

  Session& session_;
  std::int64_t since_us_;
  bool all_;
  std::map<Address, std::int64_t> read_to_;
  std::size_t silent_ = 0;
  std::set<std::uint64_t> take_overs_;                   // Their epochs.
  std::map<std::string, std::set<std::int64_t>> fails_;  // The times of each node's.
};

std::string event_line(const Json& event);

}  // namespace quorate::tools

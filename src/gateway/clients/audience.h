// A node counts only its own subscribers. So beside each request that holds a PUBLISH, the gateway asks the
// channel's hub for the subscribers at the other primaries, and adds the two counts.
#pragma once

#include "gateway/clients/call.h"

namespace quorate::gateway {

// The question to go beside the call. It is null if no hub can add to the count of the call's shard.
Command* ask_for_audience(const Call& call, std::string_view channel);
// Writes a node's reply to PUBLISH, with the hub's answer added.
void write_audience(std::string_view of_node, std::string_view of_hub, resp::Writer& reply);

// Does the same for the PUBLISH commands of one transaction.
class TransactionAudience {
 public:
  // `commands` are encoded, from MULTI on, and must last until ask() has run.
  explicit TransactionAudience(std::string_view commands);

  std::size_t channels() const { return channels_.size(); }
  // Appends a question for each channel to `requests`, whose first is the EXEC.
  void ask(const Call& call, std::vector<Command*>& requests);
  // Writes the reply to EXEC, from the answers to those requests.
  void write(std::span<const std::string> parts, Joiner& reply) const;

 private:
  std::map<std::string_view, std::vector<std::size_t>> channels_;  // With their elements of EXEC's reply.
  std::map<std::size_t, std::size_t> part_of_element_;
};

}  // namespace quorate::gateway

// What PUBLISH answers when it runs at another shard than the hub's, in a transaction or under ONCE. The
// gateway reads the count from the hub's roster (P9), and follows the hub through a failover. A write must
// not fail for another shard's sake, so the count is -1 while the hub stays out of reach.
#pragma once

#include "gateway/clients/call.h"

namespace quorate::gateway {

class PublishCounts {
 public:
  // For a call that is a PUBLISH or a ONCE.
  explicit PublishCounts(Args call);
  // `commands` are encoded, from MULTI on, and must last until ask() has run.
  explicit PublishCounts(std::string_view commands);

  std::size_t channels() const { return channels_.size(); }

  // ONCE stores its reply, so the node must be given the counts. Returns false if the call is put off for
  // them.
  bool await_for_once(Call& call);
  // After that, it puts them before the rest of the request's expectation.
  static void give(const Call& call, Command& request);

  // Any other request goes beside the questions. This appends them to `requests`, whose first is that one.
  void ask(const Call& call, std::vector<Command*>& requests);
  bool changes_reply() const { return !part_of_element_.empty(); }
  // Writes its reply, from the answers to those requests.
  void write(std::span<const std::string> parts, Joiner& reply) const;

 private:
  std::map<std::string_view, std::vector<std::size_t>> channels_;  // With their elements of EXEC's reply.
  std::map<std::size_t, std::size_t> part_of_element_;             // The request's own part stands for none.
  Listening* listening_ = nullptr;                                 // Null at protocol level 4.
};

}  // namespace quorate::gateway

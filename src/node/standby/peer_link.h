// Connections to the client ports of the other cluster of a pair.
#pragma once

#include <deque>

#include "keyspace/pairing_steps.h"
#include "net/resolver.h"
#include "net/stream.h"
#include "node/trust.h"
#include "resp/reply.h"

namespace quorate::standby {

// What a node's links share. It must outlive them.
struct Dialling {
  net::Loop& loop;
  net::Resolver& resolver;
  const node::Trust& trust;
  Contact contact;
  std::string trouble;  // The latest.
};

// It logs in by itself, and keeps its replies until its owner takes them.
class PeerLink final : public net::Stream {
 public:
  PeerLink(Dialling& dialling, Address node, Instant now);

  void ask(std::initializer_list<std::string_view> request);
  void tick(Instant now);  // Connects, once the node's name is resolved.
  const Address& node() const { return node_; }
  bool is_broken() const { return broken_; }

  std::deque<resp::Reply> replies;
  Instant heard_at;

 private:
  std::size_t on_input(std::string_view bytes) override;
  void on_broken() override;
  void on_tls_failure(std::string_view reason) override { give_up(reason); }
  void give_up(std::string_view why);

  Dialling& dialling_;
  const Address node_;
  bool logged_in_ = false;
  bool broken_ = false;
};

}  // namespace quorate::standby

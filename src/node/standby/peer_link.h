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
  PeerLink(Dialling& dialling, Address node, Instant now, std::string_view user = kPeerUser);

  void ask(std::initializer_list<std::string_view> request);
  void tick(Instant now);  // Connects, once the node's name is resolved.
  const Address& node() const { return node_; }
  std::string_view user() const { return user_; }
  bool is_connected() const;
  bool is_broken() const { return broken_; }
  bool is_denied() const { return denied_; }  // Its login was refused.
  void give_up(std::string_view why);

  std::deque<resp::Reply> replies;
  Instant heard_at;

 private:
  std::size_t on_input(std::string_view bytes) override;
  void on_broken() override;
  void on_tls_failure(std::string_view reason) override;

  Dialling& dialling_;
  const Address node_;
  const std::string_view user_;
  bool logged_in_ = false;
  bool denied_ = false;
  bool broken_ = false;
};

}  // namespace quorate::standby

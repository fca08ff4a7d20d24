// TCP links between nodes, on the bus port. Before a link carries anything, each end proves that it is in the
// same cluster and knows its secret.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "base/protocol.h"
#include "cluster/routing.h"
#include "net/listener.h"
#include "net/resolver.h"
#include "net/signer.h"
#include "net/tls.h"
#include "node/stats.h"
#include "replication/host.h"

namespace quorate::node {

using replication::LinkId;

// These numbers are on the wire.
enum class Purpose : std::uint8_t { kReplication, kEvents = 2, kReads, kShared, kVouch, kMessages };
inline constexpr std::array kPurposeNames = {"replication", "",      "events", "reads",
                                             "shared",      "vouch", "pubsub"};

// Hears from the links of one purpose, whichever end opened them. Never called from inside connect, send or
// close.
class LinkUser {
 public:
  // Returns how many bytes it has consumed.
  virtual std::size_t on_link_input(LinkId link, std::string_view bytes) = 0;
  virtual void on_link_closed(LinkId link) = 0;

 protected:
  ~LinkUser() = default;
};

class Links {
 public:
  // `tls` is null for plain TCP.
  Links(net::Loop& loop, os::Fd listener, std::string_view secret, const net::TlsContext* tls,
        net::Resolver& resolver, Stats& stats);
  ~Links();

  void set_user(Purpose purpose, LinkUser& user) { users_[static_cast<std::size_t>(purpose)] = &user; }
  void set_cluster(ClusterId cluster, ProtocolLevel level, const NodeId& self);
  // Returns whether that drops a secret.
  bool use_secrets(std::span<const std::string> secrets);
  // Keeps an idle replication link to each of these nodes, so that connect() need not wait for a handshake.
  void stand_by(const std::vector<Address>& nodes);

  // These follow replication::Host, and ignore a link that has closed.
  LinkId connect(const Address& node, Purpose purpose);
  void send(LinkId id, std::string_view head, std::string_view body);
  std::size_t unsent(LinkId id) const;
  std::size_t buffer_bytes() const;  // Of all links.
  replication::Delivery delivery(LinkId id) const;
  void close(LinkId id);
  int fd(LinkId id) const;  // -1 if it has no socket.
  // Closes it as a failure would, so its user hears of that.
  void drop(LinkId id);
  std::optional<NodeId> peer_of(LinkId id) const;  // None unless it is open and proven.

  using Name = std::uint64_t;  // A digest of its handshake, so the same at both ends.
  struct Description {
    LinkId id;
    Name name;
    NodeId peer;
    bool dialled;  // By this node.
    Purpose purpose;
    std::int64_t created_unix_ms;
    std::size_t buffer_bytes;
    std::size_t unsent;
  };
  std::vector<Description> describe() const;  // Those that are proven, oldest first.

  // Call it every turn. It dials, times out handshakes and frees closed links, and returns when it is next
  // due.
  Instant tick(Instant now);

 private:
  class Link;
  struct Standby {
    Address node;
    LinkId link;
    Instant dial_at{};

    LinkId give_up();  // Another is dialled a little later.
  };

  LinkId open(const Address& node, Purpose purpose);
  Instant dial_standbys(Instant now);
  Link& add();
  Link* find(LinkId id) const;
  void accept(os::Fd socket);
  void dial(Link& link, Instant now);
  void lose(Link& link);
  void note_rejection(const Link& link, std::string_view why);
  void reject(Link& link, std::string_view why);

  net::Loop& loop_;
  net::Listener listener_;
  net::Signer signer_;
  const net::TlsContext* tls_;
  net::Resolver& resolver_;
  Stats& stats_;
  ClusterId cluster_;
  NodeId self_;
  ProtocolLevel level_ = kLowestProtocolLevel;  // In force.
  std::array<LinkUser*, kPurposeNames.size()> users_{};
  std::size_t secrets_accepted_ = 1;
  LinkId last_id_;
  absl::flat_hash_map<LinkId, std::unique_ptr<Link>> links_;
  std::vector<LinkId> unproven_;
  std::vector<Standby> standbys_;
  std::vector<std::unique_ptr<Link>> closed_;
  Instant quiet_until_{};  // Limits the log of rejections.
};

}  // namespace quorate::node

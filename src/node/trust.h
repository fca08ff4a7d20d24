// Whether this node and its peers can trust each other. It holds the node's certificate, loads it again when
// its files change, and reports whatever keeps nodes apart: a certificate or a cluster secret.
#pragma once

#include <optional>
#include <string>

#include "net/errands.h"
#include "net/tls.h"
#include "node/health.h"
#include "node/settings/settings.h"
#include "node/stats.h"

namespace quorate::node {

class Trust {
 public:
  // Throws std::runtime_error if a file cannot be used.
  Trust(const Settings& settings, Instant now);

  // Each is null where TLS is off.
  const net::TlsContext* for_clients() const { return for_clients_ ? &*tls_ : nullptr; }
  const net::TlsContext* for_links() const { return for_links_ ? &*tls_ : nullptr; }
  // In Unix seconds.
  std::optional<std::int64_t> expires_at() const;

  // Call both about once a second.
  void reload(net::Errands& errands, Health& health);
  void check(Health& health, const Stats& stats, bool in_cluster, Instant now);

 private:
  // Keeps the first description of a run of rejections, until they have stopped for a while.
  class Episode {
   public:
    const std::string& follow(std::uint64_t count, std::string description, Instant now);

   private:
    std::uint64_t seen_ = 0;
    Instant until_{};
    std::string description_;
  };

  std::string certificate_trouble() const;

  const bool for_clients_;
  const bool for_links_;
  Instant joined_by_;
  std::optional<net::TlsContext> tls_;
  bool reloading_ = false;
  std::string reload_failure_;
  Episode links_;
  Episode datagrams_;
};

}  // namespace quorate::node

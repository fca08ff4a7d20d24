#include "node/trust.h"

#include <fmt/chrono.h>

#include "os/clock.h"
#include "os/log.h"

namespace quorate::node {
namespace {

constexpr Duration kTrustRemembered = 10s;
constexpr Duration kTimeToJoin = 10s;
constexpr std::int64_t kLongestNotice = 14 * 24 * 3600;

std::string date_of(std::int64_t unix_seconds) {
  return fmt::format("{:%F %R} UTC", fmt::gmtime(unix_seconds));
}

}  // namespace

const std::string& Trust::Episode::follow(std::uint64_t count, std::string description, Instant now) {
  if (now >= until_) description_.clear();
  if (count <= std::exchange(seen_, count)) return description_;
  until_ = now + kTrustRemembered;
  if (description_.empty()) description_ = std::move(description);
  return description_;
}

Trust::Trust(const Settings& settings, Instant now)
    : for_clients_(settings.tls_for_clients()),
      for_links_(settings.tls_for_links()),
      joined_by_(settings.join.empty() ? kNever : now + kTimeToJoin) {
  if (for_clients_ || for_links_)
    tls_.emplace(net::TlsFiles{settings.tls_cert_file, settings.tls_key_file, settings.tls_ca_file});
}

std::optional<std::int64_t> Trust::expires_at() const {
  return tls_ ? std::optional(tls_->expires_at()) : std::nullopt;
}

void Trust::check(Health& health, const Stats& stats, bool in_cluster, Instant now) {
  health.set("certificate", tls_ ? certificate_trouble() : "");
  health.set("links", links_.follow(stats.links_rejected,
                                    "cannot open a link with " + stats.last_link_rejection, now));
  const std::string stranger = stats.bus.last_unsigned_from.get();
  health.set("secret", datagrams_.follow(
                           stats.bus.datagrams_unsigned,
                           fmt::format("ignores {}, which does not have its cluster secret", stranger), now));
  // A node with the wrong secret gets no answer at all, so it cannot tell that from a cluster yet to be
  // created.
  if (!in_cluster && now >= joined_by_) {
    joined_by_ = kNever;
    os::log_warning(
        "This node is in no cluster yet. If the cluster exists, check that the nodes named by join have "
        "the same cluster secret, and that their bus ports can be reached");
  }
}

void Trust::reload(net::Errands& errands, Health& health) {
  if (!tls_ || std::exchange(reloading_, true)) return;
  errands.run([tls = *tls_, among_peers = for_links_] { return tls.reloaded(among_peers); },
              [this, &health](std::future<std::optional<net::TlsContext>> result) {
                reloading_ = false;
                reload_failure_.clear();
                try {
                  if (std::optional<net::TlsContext> changed = result.get()) {
                    *tls_ = std::move(*changed);
                    os::log_info("Loaded the changed TLS files. The certificate expires on {}",
                                 date_of(tls_->expires_at()));
                  }
                } catch (const std::runtime_error& error) {
                  reload_failure_ = error.what();
                }
                health.set("certificate", certificate_trouble());
              });
}

std::string Trust::certificate_trouble() const {
  const std::int64_t left = tls_->expires_at() - os::unix_micros() / 1'000'000;
  if (left < 0) {
    return "has a certificate that expired on " + date_of(tls_->expires_at()) +
           (reload_failure_.empty() ? "" : ", and cannot use its changed TLS files: " + reload_failure_);
  }
  if (!reload_failure_.empty())
    return "cannot use its changed TLS files, and keeps the old ones: " + reload_failure_;
  if (const std::string flaw = for_links_ ? tls_->flaw_among_peers() : ""; !flaw.empty())
    return "has a certificate that nodes with its tls-ca-file refuse: " + flaw;
  // A short-lived certificate is usually renewed with a third of its life left.
  const std::int64_t notice = std::min(kLongestNotice, (tls_->expires_at() - tls_->valid_from()) / 4);
  return left < notice ? "has a certificate that expires on " + date_of(tls_->expires_at()) : "";
}

}  // namespace quorate::node

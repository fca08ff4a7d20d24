// Protects the bus's datagrams from forgery and replay, with no shared clock and no connection.
//
// Each run has a random name, at first its run id, which senders know from their maps. A datagram carries its
// sender's name, its receiver's name, a number that only grows, and a tag over all of it. A receiver takes
// each number once, and only under its own present name. It bounces any other genuine datagram, which tells
// the sender the name and has it send the payload again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <set>
#include <string>
#include <string_view>

#include "base/random.h"
#include "base/time.h"
#include "net/signer.h"

namespace quorate::node {

class DatagramAuth {
 public:
  using Name = std::uint64_t;
  static constexpr std::size_t kOverhead = 24 + net::Signer::kTagBytes;

  struct Opened {
    enum class Verdict {
      kRejected,  // Forged, or replayed.
      kFresh,     // Deliver `payload`, and remember `sender` for its address.
      kMisnamed,  // Send `bounce` back.
      kReturned,  // Remember `sender` for its address, and send `payload` there again.
    };
    Verdict verdict = Verdict::kRejected;
    Name sender = 0;
    std::string_view payload;
    std::string bounce;
    bool other_secret = false;  // Why it was rejected.
  };

  DatagramAuth(std::string_view secret, Name name);

  void use_secrets(std::span<const std::string> secrets) { signer_.use_secrets(secrets); }

  // `receiver` is zero while its name is unknown.
  std::string close(Name receiver, std::string_view payload, Instant now);
  Opened open(std::string_view datagram, Instant now);

 private:
  // The highest numbers taken from one sender. One that is below all of them counts as seen.
  using Window = std::array<std::uint64_t, 32>;

  std::string wrap(Name receiver, std::uint64_t number, std::string_view payload);
  bool take_number(Name sender, std::uint64_t number);
  bool take_bounce(std::uint64_t number, Instant now);

  net::Signer signer_;
  Random random_;
  Name name_;
  std::uint64_t last_number_ = 0;  // Microseconds of this machine's monotonic clock.
  absl::flat_hash_map<Name, std::unique_ptr<Window>> windows_;
  std::set<std::uint64_t> returned_;
};

}  // namespace quorate::node

// Clients that hold fares in two regions at once, and ask WAITSTANDBY about them. A hold is a script on three
// keys of a rider, under ONCE. Its reply is its place among the rider's holds.
#pragma once

#include <array>
#include <mutex>

#include "client/cluster_client.h"
#include "drill/fleet.h"
#include "drill/session.h"
#include "os/clock.h"

namespace quorate::drill {

// Only the thread that made it may use it. Regions are numbered 0 and 1.
class FareHolds {
 public:
  enum Answer { kAcknowledged, kConfirmed, kRefusedByRole };

  FareHolds(std::array<const Fleet*, 2> regions, Timeline& timeline)
      : regions_(regions), timeline_(timeline) {}

  // Half of them go through the region's gateway, if it has one.
  void start_clients(std::size_t region, Random& seeds);

  // A rider of whose holds in that region, begun since `from`, none has had this answer.
  std::optional<std::string> rider_without(Answer answer, std::size_t region, Instant from) const;

  // The region has been the source since `led_from`, and a forced promotion of the other begins now. So it
  // may lose the holds that it does not confirm, until it has stopped.
  void note_forcing(std::size_t region, Instant led_from);
  void note_forced() { losses_.back().forced = os::now(); }
  void note_stopped() { losses_.back().stopped = os::now(); }

  // Compares the source's data with the answers so far, and repeats each new hold there.
  void check(std::size_t source);
  // Stops the clients, checks the epochs that they saw, and writes their requests to the file.
  void finish(const std::filesystem::path& file);

 private:
  struct Hold {
    std::size_t region = 0;
    std::string trip;
    Instant began;
    check::Operation attempt;  // The last that was answered, or else the last that may have run.
    bool confirmed = false;
  };
  struct Loss {
    bool concerns(const Hold& hold) const {
      return hold.region == region && hold.attempt.answered > led_from && hold.attempt.sent < stopped;
    }

    std::size_t region = 0;
    Instant led_from, forcing, forced = kNever, stopped = kNever;
  };
  using Places = std::map<std::string, std::string>;  // By trip, as a hold's reply shows them.

  void run_client(const std::stop_token& stop, std::size_t region, const std::vector<Address>& servers,
                  std::uint64_t seed);
  void record(const std::vector<Hold>& holds);
  Places read_places(client::ClusterClient& source);
  void check_tokens(client::ClusterClient& source, std::span<const Hold> holds, const Places& places);
  void report(const char* promise, const char* what, const check::Operations& wrong);

  const std::array<const Fleet*, 2> regions_;
  Timeline& timeline_;
  std::vector<Loss> losses_;
  std::size_t tokens_checked_ = 0;
  mutable std::mutex mutex_;
  std::vector<Hold> holds_;                                                 // Under mutex_.
  std::map<std::tuple<Answer, std::size_t, std::string>, Instant> latest_;  // Under mutex_.
  std::vector<std::jthread> clients_;
};

}  // namespace quorate::drill

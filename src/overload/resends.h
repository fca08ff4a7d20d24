// Finds the clients that have given up on requests which still wait: they ask for the same again. No pace or
// shape of input tells a flood from a bulk load, but a load does not do that.
//
// It remembers a few of each connection's requests, and looks for their *twins* in all input of the same
// user. It looks only while some client that is behind goes on sending. docs/dev/design-overload.md has the
// rules.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>
#include <memory>
#include <string_view>
#include <vector>

#include "commands/table.h"
#include "overload/pressure.h"
#include "resp/request_parser.h"

namespace quorate::overload {

class InputClaim;

class Resends {
  // The latest twins, all of which came about equally long after their samples.
  struct Run {
    bool add(Duration lag);  // True if they are too many for chance.

    Duration shortest{};
    Duration longest{};
    std::int64_t count = 0;
  };
  using Runs = std::array<Run, 2>;  // By Sample::is_question, since hot reads would hide the writes' run.
  struct Sender {
    InputClaim& claim;
    Runs runs{};
    Instant cycles_until = Instant::min();  // It also repeats requests that have been answered.
    std::int64_t samples = 0;
    std::int64_t questions = 0;  // Among those.
  };
  struct Sample {
    std::weak_ptr<Sender> sender;
    std::uint64_t fingerprint;  // A hash of the user and the request.
    std::uint64_t end;          // In its sender's input.
    Instant came_at;
    bool is_question;  // It is a read or a ONCE, so a load has no reason to send it twice.
    Instant served_at = kNever;
  };

 public:
  // How far one connection's input has been looked at, and how far it has been served.
  class Cursor {
   public:
    void advance(std::size_t consumed, Instant now);

   private:
    friend class Resends;

    std::uint64_t consumed_ = 0;
    std::size_t scanned_ = 0;  // Beyond that.
    resp::RequestParser parser_;
    Instant next_sample_at_ = Instant::min();
    Instant pushed_at_ = Instant::min();
    std::shared_ptr<Sender> sender_;
    std::list<std::weak_ptr<Sample>> unserved_;
  };

  explicit Resends(const commands::Table& table) : table_(table) {}

  // `unread` is all of the client's input that has not been served. Call it after Pressure::note_input.
  void scan(InputClaim& claim, std::string_view user, std::string_view unread, Instant now);

 private:
  struct Sighting {
    std::shared_ptr<Sample> first;
    Instant last_at;
    bool is_common = false;  // It has come again sooner than any client gives up.
  };

  std::size_t size() const { return sightings_.size() + pushed_.size(); }
  void sample(InputClaim& claim, std::uint64_t fingerprint, bool pushed, Instant now);
  void note_twin(Sighting& sighting, std::uint64_t user, Instant now);
  void sweep(Instant now);

  const commands::Table& table_;
  std::vector<std::shared_ptr<Sample>>
      pushed_;  // Those that still wait, and came from clients that were behind.
  absl::flat_hash_map<std::uint64_t, Sighting> sightings_;  // By fingerprint.
  absl::flat_hash_map<std::uint64_t, Runs> runs_;           // By the user's hash.
  Instant next_sweep_ = Instant::min();
  resp::Request request_;
};

}  // namespace quorate::overload

// Finds the clients that have given up on requests which still wait: they ask for the same again. No pace or
// shape of input tells a flood from a bulk load, but a load does not do that.
//
// It remembers a few of each connection's requests, and looks for their *twins* in the input of the same
// user. It looks only while some client that is behind goes on sending. docs/dev/design-overload.md has the
// rules.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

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
    Instant cycles_until = Instant::min();  // Requests that were answered have come again too.
  };
  using Runs = std::array<Run, 2>;  // By Sample::is_read, since hot reads would hide the writes' run.
  struct Sender {
    InputClaim& claim;
    Runs runs{};
    Instant writes_until = Instant::min();
    absl::flat_hash_set<std::uint64_t> shared_reads;  // Those that wait, and that others have asked since.
  };
  struct Sample {
    std::weak_ptr<Sender> sender;
    std::uint64_t fingerprint;  // A hash of the user and the request.
    std::uint64_t end;          // In its sender's input.
    Instant came_at;
    bool is_read;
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
    Instant overflowed_at_ = Instant::min();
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
    const InputClaim* last_from;  // It is only compared.
    bool is_common = false;       // It has come again sooner than any client gives up.
  };

  std::size_t size() const { return sightings_.size() + pushed_.size(); }
  void sample(InputClaim& claim, std::uint64_t fingerprint, bool is_read, bool pushed, Instant now);
  void note_twin(Sighting& sighting, std::uint64_t user, Instant now);
  void judge_read(const Sample& sample, Sender& sender, Instant now) const;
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

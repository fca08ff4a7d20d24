// One thread's traffic: it draws operations, writes their commands and judges their answers. It does no I/O.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <span>

#include "resp/reply.h"
#include "tools/bench/ledger.h"
#include "tools/bench/population.h"
#include "tools/bench/shards.h"

namespace quorate::tools::bench {

enum class Verdict { kRight, kStale, kLost, kImpossible };

// Gives operations one at a time, and then nothing.
using Source = std::function<std::optional<Operation>()>;

class Traffic {
 public:
  Traffic(const Options& options, const Population& population, unsigned thread);

  std::optional<Operation> draw();  // Nothing if the key falls outside the slots in use.
  // A write for each of this thread's shards. Throws std::runtime_error if one has none of its keys.
  std::vector<Operation> probes(const Shards& shards) const;
  Source preload();
  Source read_back();  // Every key that the run wrote.
  Source clean_up();
  double weight() const { return share_.weight(); }

  // Appends what a new connection must send first, and returns how many replies that earns.
  unsigned greet(std::string& out) const;

  // After each send(), exactly one of the other three must follow.
  void send(Operation& operation, Instant now, std::string& out);
  // `reply` is the last command's, flattened.
  Verdict answered(const Operation& operation, std::span<const resp::Token> reply, Instant now);
  void refused(const Operation& operation);
  void in_doubt(const Operation& operation);

  std::string describe(const Operation& operation) const;

 private:
  struct Trip {
    Register state;
    Counter fare;
  };
  using Pick = std::function<std::optional<Operation>(Table, std::uint32_t index)>;

  std::optional<Operation> make(Kind kind, Table table, std::uint32_t index) const;
  Source walk(Pick pick) const;
  Register* register_of(const Operation& operation);
  Counter* counter_of(const Operation& operation);
  std::uint32_t clock(Instant now) const { return to_millis(now - born_); }

  // In requests.cpp.
  unsigned write_commands(const Operation& operation, Instant now, std::string& out);
  void write_load(const Operation& operation, std::string& out);
  std::size_t position_size(const Operation& operation) const;
  std::string_view value(const Operation& operation, std::size_t size);
  std::uint32_t load_end(std::uint32_t first_driver) const;

  // In answers.cpp.
  Verdict judge(const Operation& operation, std::span<const resp::Token> reply, Instant now);
  Verdict judge_version(const Operation& operation, std::uint32_t version);
  Verdict judge_count(const Operation& operation, std::int64_t count);
  Verdict judge_position(const Operation& operation, const resp::Token& reply);
  Verdict judge_trip(const Operation& operation, std::span<const resp::Token> reply);
  Verdict judge_hold(const Operation& operation, const resp::Token& reply, Instant now);
  Verdict judge_search(const Operation& operation, std::span<const resp::Token> reply) const;
  bool well_formed(const Operation& operation, const resp::Token& reply, std::size_t size) const;

  static constexpr std::size_t kHoldSize = 300;
  static constexpr std::size_t kStampSize = 16;  // A value starts with its version and its key's tag.
  static constexpr std::uint32_t kHoldMillis = 30000;
  static constexpr std::uint32_t kLoadBatch = 50;
  static constexpr std::int64_t kNearest = 10;

  const Options& options_;
  const Population& population_;
  unsigned thread_;
  ZipfShare share_;
  Random random_;
  Instant born_;
  std::vector<Kind> deck_;  // Each kind as often as its weight.
  std::string lifetime_;    // In seconds; it outlasts the run.
  std::string script_hash_;
  std::string value_;

  std::vector<Register> positions_;
  std::vector<Trip> trips_;
  std::vector<Counter> limits_;
  std::vector<std::uint32_t> held_until_;  // By clock(); zero if no hold was ever acknowledged.
  absl::flat_hash_set<std::tuple<Table, std::uint32_t, std::uint32_t>> doubtful_;  // Index and version.
};

}  // namespace quorate::tools::bench

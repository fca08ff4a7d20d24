// The load generator's settings.
#pragma once

#include <cstdint>
#include <vector>

#include "base/address.h"
#include "base/slots.h"
#include "base/time.h"
#include "client/access.h"
#include "tools/bench/operation.h"

namespace quorate::tools::bench {

struct Options {
  std::vector<Address> seeds;
  client::Access access;

  Mix mix;
  std::uint64_t seed = 0;        // Decides which slots are hot.
  std::uint64_t keys = 1000000;  // Drivers, and as many trips.
  double skew = 0.8;             // Zipf's exponent; zero is uniform.
  unsigned value_size = 100;
  unsigned largest_value_size = 0;  // If it is larger, positions have sizes from the one to the other.
  unsigned members = 0;             // In every hash, map cell and stream. Zero gives Tollgate's varied sizes.
  bool varied_values = false;       // They compress to half. Otherwise they are alike but for their stamps.
  SlotRange slots{0, kSlotCount - 1};
  bool confine = false;  // All the keys are in those slots. Otherwise the keys of other slots are skipped.

  unsigned threads = 4;
  unsigned connections = 0;  // In all. Zero picks enough for the cluster's size.
  unsigned pipeline = 1;
  double rate = 0;              // Operations a second; zero is flat out.
  unsigned wait = 0;            // The replicas that a WAIT after each write asks for.
  bool wait_for_disks = false;  // That is a WAITAOF, which asks for the primary's disk too.
  bool lazy_map = false;
  Duration probe_every{};  // Unless that is zero, the whole load is one INCR on each shard so often.

  Duration duration = 10s;
  Duration warmup = 0s;
  Duration timeout = 3s;
  double start_at = 0;  // Unix time.
  bool await_input = false;
  bool verify = true;
  bool clean = false;
};

}  // namespace quorate::tools::bench

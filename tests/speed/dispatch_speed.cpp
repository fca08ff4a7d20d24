// CPU time per request through the parser and the executor, with no sockets and no replication.
// An argument picks one workload, for profiling.
#include <fmt/core.h>

#include <ctime>
#include <functional>

#include "base/check.h"
#include "commands/executor.h"
#include "commands/keys/digest.h"
#include "keyspace/keyspace.h"
#include "os/clock.h"
#include "quiet_host.h"
#include "resp/reply.h"

namespace quorate::commands {
namespace {

constexpr std::size_t kPipeline = 32;
constexpr int kKeys = 10'000;
constexpr int kUnits = 100'000;
constexpr std::string_view kRateLimit =
    "local count = redis.call('INCRBY', KEYS[1], 1)\n"
    "if count == 1 then redis.call('PEXPIRE', KEYS[1], ARGV[1]) end\n"
    "return {count, redis.call('PTTL', KEYS[1])}";

class Bench : QuietHost {
 public:
  Bench() {
    executor_.set_served(Tenure(1), SlotSet::all());
    executor_.open(session_);
  }
  ~Bench() override { executor_.close(session_); }

  void run(std::string_view input) {
    while (!input.empty()) {
      executor_.set_time(os::now(), os::unix_micros());
      std::size_t count = 0;
      for (; count < kPipeline && !input.empty(); ++count) {
        QUORATE_CHECK(parser_.parse(input, {}, requests_[count]) == resp::RequestParser::Status::kComplete);
        input.remove_prefix(requests_[count].size);
        prepared_[count] = executor_.prepare(requests_[count].args);
      }
      for (std::size_t i = 0; i < count; ++i) {
        out_.clear();
        executor_.need(session_, prepared_[i]);
        executor_.execute(session_, prepared_[i], out_);
        QUORATE_CHECK(!out_.view().starts_with('-'));
      }
    }
  }

 private:
  Instant clock() override { return os::now(); }

  keyspace::Keyspace db_;
  Executor executor_{db_, *this, {}};
  Session session_;
  resp::RequestParser parser_;
  std::array<resp::Request, kPipeline> requests_;
  std::array<Prepared, kPipeline> prepared_;
  resp::Buffer out_;
};

// Requests in which "@" stands for a random key.
using Unit = std::vector<std::vector<std::string>>;

void time_workload(std::string_view name, const Unit& unit) {
  Bench bench;
  std::string input;
  resp::append_request(input, {"SCRIPT", "LOAD", kRateLimit});
  const auto key = [](std::uint64_t number) { return fmt::format("driver:{:013}", number); };
  for (int number = 0; number < kKeys; ++number) resp::append_request(input, {"SET", key(number), "0"});
  bench.run(input);

  input.clear();
  Random random(1);
  for (int i = 0; i < kUnits; ++i) {
    const std::string chosen = key(random.below(kKeys));
    for (std::vector<std::string> request : unit) {
      std::ranges::replace(request, std::string("@"), chosen);
      resp::append_request(input, request);
    }
  }
  std::clock_t best = std::numeric_limits<std::clock_t>::max();
  for (int round = 0; round < 10; ++round) {
    const std::clock_t start = std::clock();
    bench.run(input);
    best = std::min(best, std::clock() - start);
  }
  fmt::print("{:8} {:6.0f} ns\n", name, 1e9 * static_cast<double>(best) / CLOCKS_PER_SEC / kUnits);
}

}  // namespace
}  // namespace quorate::commands

int main(int argc, char** argv) {
  using namespace quorate::commands;  // NOLINT(google-build-using-namespace)
  const std::pair<std::string_view, Unit> workloads[] = {
      {"ping", {{"PING"}}},
      {"get", {{"GET", "@"}}},
      {"set", {{"SET", "@", std::string(100, 'v')}}},
      {"multi", {{"MULTI"}, {"INCR", "@"}, {"GET", "@"}, {"EXEC"}}},
      {"watch", {{"WATCH", "@"}, {"GET", "@"}, {"MULTI"}, {"INCR", "@"}, {"EXEC"}}},
      {"evalsha", {{"EVALSHA", sha1_hex(kRateLimit), "1", "@", "60000"}}},
      {"eval", {{"EVAL", std::string(kRateLimit), "1", "@", "60000"}}},
  };
  for (const auto& [name, unit] : workloads) {
    if (argc < 2 || name == argv[1]) time_workload(name, unit);
  }
}

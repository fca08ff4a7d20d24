// Times commands on collections, and a replica applying them, with no server around either.
//   collection_speed sorted MEMBERS_A_KEY    a million members in all; keys are drawn with a skew
//   collection_speed huge                    the longest steps of copying and freeing keys of 200 MB
#include <cmath>
#include <functional>

#include "base/check.h"
#include "commands/executor.h"
#include "keyspace/keyspace.h"
#include "measure.h"
#include "quiet_host.h"

namespace quorate::speed {
namespace {

using Request = std::vector<std::string>;
constexpr std::size_t kBatch = 32;

class Benchmark : commands::QuietHost {
 public:
  Benchmark() {
    executor_.set_served(Tenure(1), SlotSet::all());
    executor_.set_time({}, 1'800'000'000'000'000);
    executor_.open(session_);
  }
  ~Benchmark() override { executor_.close(session_); }

  void sorted(std::size_t size) {
    constexpr std::size_t kMembers = 1'000'000;
    std::size_t member = 0;
    const auto key = [&] { return fmt::format("cell:{}", member / size); };
    const auto name = [&] { return fmt::format("d{}", member); };
    const auto degrees = [&](double from) { return fmt::format("{:.6f}", from + 0.08 * random_.fraction()); };
    const auto add = [&] { return Request{"geoadd", key(), degrees(10), degrees(40), name()}; };
    const auto search = [&] {
      return Request{"geosearch", key(), "fromlonlat", degrees(10), degrees(40), "byradius",
                     "1",         "km",  "asc",        "count",     "10"};
    };
    const auto skewed = [&](auto request) {
      return [&, request] {
        member = static_cast<std::size_t>(kMembers * std::pow(random_.fraction(), 5)) * 7919 %
                 kMembers;  // Zipf 0.8.
        return request();
      };
    };
    time("load", kMembers, [&] { return member = (member + 1) % kMembers, add(); });
    time("geoadd", kMembers, skewed(add));
    time("first geosearch", kMembers / size, [&] { return member = (member + size) % kMembers, search(); });
    fmt::print("{:.1f} bytes a member on the primary, {:.1f} on the replica\n",
               1.0 * (db_.used_bytes() - replica_bytes_) / kMembers, 1.0 * replica_bytes_ / kMembers);
    time("geosearch", kMembers / 4, skewed(search));
    time("3 geoadd, 1 geosearch", kMembers, skewed([&] { return random_.chance(0.75) ? add() : search(); }));
    time("zrank", kMembers, skewed([&] { return Request{"zrank", key(), name()}; }));
    time("zrange of 10", kMembers / 4, skewed([&] {
           const std::size_t first = member % size;
           return Request{"zrange", key(), std::to_string(first), std::to_string(first + 9)};
         }));
    QUORATE_CHECK(replica_.digest() == db_.digest());
  }

  void huge() {
    std::size_t count = 0;
    const auto text = [&] { return fmt::format("{:040}", count++); };
    copy_and_free("list", 4'800'000, [&] { return Request{"rpush", "k", text()}; });
    copy_and_free("set", 3'400'000, [&] { return Request{"sadd", "k", text()}; });
    copy_and_free("zset", 2'000'000, [&] { return Request{"zadd", "k", std::to_string(random_()), text()}; });
    copy_and_free("stream", 4'200'000, [&] { return Request{"xadd", "k", "*", "f", text()}; });
  }

 private:
  void time(const std::string& name, std::size_t count, const std::function<Request()>& next) {
    Steps primary;
    Steps replica;
    Request requests[kBatch];
    std::vector<std::string_view> args[kBatch];
    commands::Prepared prepared[kBatch];
    resp::Buffer replies;
    std::string stream;
    bool wrote = false;
    for (std::size_t done = 0; done < count; done += kBatch, replies.clear(), stream.clear()) {
      for (std::size_t i = 0; i < kBatch; ++i) {
        requests[i] = next();
        args[i].assign(requests[i].begin(), requests[i].end());
      }
      primary.time([&] {
        for (std::size_t i = 0; i < kBatch; ++i) prepared[i] = executor_.prepare(args[i]);
        for (const auto& request : prepared) stream += executor_.execute(session_, request, replies).entries;
      });
      QUORATE_CHECK(replies.view().front() != '-');
      replica_bytes_ -= db_.used_bytes();
      QUORATE_CHECK(replica.time([&] { return replica_.apply(stream); }));
      replica_bytes_ += db_.used_bytes();
      wrote |= !stream.empty();
    }
    primary.report(name, count);
    if (wrote) replica.report("  on a replica", count);
  }

  void copy_and_free(const std::string& type, std::size_t count, const std::function<Request()>& next) {
    time(type + ": add", count, next);
    fmt::print("  {} MB\n", (db_.used_bytes() - replica_bytes_) / 1'000'000);
    Steps steps;
    std::string piece;
    for (auto cursor = db_.snapshot(SlotSet::all()); cursor; piece.clear()) {
      const auto step = steps.time([&] { return cursor->next(piece, 256 << 10); });
      if (step == replication::SnapshotCursor::Step::kDone) cursor.reset();
    }
    steps.report("  snapshot", count);
    for (keyspace::Keyspace* copy : {&db_, &replica_}) {
      steps.time([&] { copy->clear(); });
      while (steps.time([&] { return copy->free_step(); })) continue;
    }
    steps.report("  free", 2 * count);
    replica_bytes_ = 0;
  }

  keyspace::Keyspace db_;
  keyspace::Keyspace replica_;
  std::size_t replica_bytes_ = 0;
  commands::Executor executor_{db_, *this, {}};
  commands::Session session_;
  Random random_{static_cast<std::uint64_t>(::getpid())};
};

}  // namespace
}  // namespace quorate::speed

int main(int count, char** args) {
  if (count == 2 && args[1] == std::string_view("huge")) return quorate::speed::Benchmark().huge(), 0;
  if (count == 3) return quorate::speed::Benchmark().sorted(std::stoul(args[2])), 0;
  return fmt::print(stderr, "usage: collection_speed sorted MEMBERS_A_KEY | huge\n"), 2;
}

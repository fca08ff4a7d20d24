// Times the keyspace with no server around it: keyspace_speed KEYS SLOTS
#include "base/check.h"
#include "keyspace/hash/hashes.h"
#include "keyspace/prefetcher.h"
#include "keyspace/strings.h"
#include "measure.h"

namespace quorate::speed {
namespace {

using keyspace::Keyspace;

constexpr keyspace::UnixMillis kNow = 1'800'000'000'000;
constexpr std::size_t kBatch = 32;
constexpr std::size_t kPieceBytes = 256 << 10;

class Benchmark {
 public:
  Benchmark(std::size_t keys, Slot slots) : keys_(keys / kBatch * kBatch), slots_(slots) {}

  void strings() {
    const std::string value(100, 'v');
    const auto set = [&](std::string_view key) { set_string(db_, key, value, kNow + 1000); };
    const auto get = [&](std::string_view key) { QUORATE_CHECK(string_value(*db_.find(key)).back() == 'v'); };
    const double before = resident_bytes();
    std::size_t next = 0;
    batches(
        "insert", true, [&] { return next++; }, set);
    fmt::print("{:.1f} bytes a key, {:.1f} resident\n", 1.0 * Keyspace::used_bytes() / keys_,
               (resident_bytes() - before) / keys_);
    const auto any = [&] { return random_.below(keys_); };
    batches("get", true, any, get);
    batches("get, no prefetch", false, any, get);
    batches("set, no prefetch", false, any, set);

    Keyspace follower;
    copy_to(follower, keys_);
    Steps applying;
    batches("set", true, any, set, [&] { applying.time([&] { QUORATE_CHECK(follower.apply(stream_)); }); });
    applying.report("apply", keys_);
    QUORATE_CHECK(follower.digest() == db_.digest());

    steps_.time([&] { follower.clear(); });
    free_all(follower, "flush", keys_);
    for (Duration wait{}; wait < 100ms;) {
      db_.begin(0, kNow + 2000);
      wait = steps_.time([&] { return db_.expire_step([](Slot) { return true; }); });
    }
    QUORATE_CHECK(db_.counts().keys == 0);
    steps_.report("expire", keys_);
  }

  void small_hashes() {
    const std::string_view pairs[] = {
        "rider",      "1234567890", "driver",      "1234567890",  "state",       "requested",    "fare",
        "1250",       "origin",     "52.52,13.40", "destination", "52.49,13.35", "requested_at", "1800000000",
        "updated_at", "1800000000", "vehicle",     "standard",    "currency",    "EUR"};
    std::size_t next = 0;
    const double before = Keyspace::used_bytes();
    batches(
        "hash: insert", true, [&] { return next++; },
        [&](std::string_view key) { keyspace::Hash(db_, key).set_all(pairs); });
    fmt::print("{:.1f} bytes a hash\n", (Keyspace::used_bytes() - before) / keys_);
    const auto any = [&] { return random_.below(keys_); };
    batches("hash: set a field", true, any, [&](std::string_view key) {
      keyspace::Hash(db_, key).set({"updated_at", "1800000001"});
    });
    batches("hash: read all", true, any, [&](std::string_view key) {
      keyspace::Hash(db_, key).for_each(
          [&](const keyspace::Field& field) { stream_.append(field.name).append(field.value); });
    });
    Keyspace follower;
    copy_to(follower, keys_);
    db_.clear();
    free_all(db_, "hash: flush", keys_);
  }

  void huge_hash() {
    const std::size_t fields = keys_ / 4;
    for (std::size_t i = 0; i < fields;) {
      steps_.time([&] {
        db_.begin(0, kNow);
        keyspace::Hash hash(db_, "hash");
        for (std::size_t n = 0; n < kBatch; ++n) hash.set({Key(i++).text(), "a value of twenty-six bytes"});
      });
    }
    steps_.report("huge hash: insert", fields);
    Keyspace follower;
    copy_to(follower, fields);
    steps_.time([&] { db_.erase("hash"); });
    free_all(db_, "huge hash: delete", fields);
  }

 private:
  // Runs commands in pipelines, as a node does.
  template <typename Next, typename Command>
  void batches(
      std::string_view name, bool prefetch, Next next, Command command,
      const std::function<void()>& after = [] {}) {
    Key keys[kBatch];
    Slot slots[kBatch];
    for (std::size_t done = 0; done < keys_; done += kBatch) {
      for (std::size_t i = 0; i < kBatch; ++i) {
        keys[i] = Key(next());
        slots[i] = key_slot(keys[i].text()) % slots_;
      }
      stream_.clear();
      steps_.time([&] {
        keyspace::Prefetcher prefetcher(db_.store());
        for (std::size_t i = 0; prefetch && i < kBatch; ++i) prefetcher.add(slots[i], keys[i].text());
        prefetcher.run();
        for (std::size_t i = 0; i < kBatch; ++i) {
          db_.begin(slots[i], kNow);
          command(keys[i].text());
          stream_ += db_.end();
        }
      });
      after();
    }
    steps_.report(name, keys_);
  }

  void copy_to(Keyspace& follower, std::size_t count) {
    Steps loading;
    const auto cursor = db_.snapshot(SlotSet::all());
    for (bool done = false; !done;) {
      stream_.clear();
      done = steps_.time([&] { return cursor->next(stream_, kPieceBytes); }) ==
             replication::SnapshotCursor::Step::kDone;
      QUORATE_CHECK(loading.time([&] { return follower.apply(stream_); }));
    }
    steps_.report("snapshot", count);
    loading.report("load", count);
  }

  void free_all(Keyspace& keyspace, std::string_view name, std::size_t count) {
    while (steps_.time([&] { return keyspace.free_step(); })) {
    }
    steps_.report(name, count);
  }

  const std::size_t keys_;
  const Slot slots_;
  Keyspace db_;
  Random random_{static_cast<std::uint64_t>(::getpid())};
  Steps steps_;
  std::string stream_;
};

}  // namespace
}  // namespace quorate::speed

int main(int count, char** args) {
  if (count != 3) return fmt::print(stderr, "usage: keyspace_speed KEYS SLOTS\n"), 2;
  quorate::speed::Benchmark benchmark(std::stoul(args[1]), std::stoi(args[2]));
  benchmark.strings();
  benchmark.small_hashes();
  benchmark.huge_hash();
}

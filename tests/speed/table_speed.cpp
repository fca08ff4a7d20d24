// Compares tables of the same items, one table a slot: table_speed linear|swiss|chained KEYS SLOTS
#include <absl/container/flat_hash_set.h>

#include <unordered_set>

#include "base/check.h"
#include "keyspace/store.h"
#include "measure.h"

namespace quorate::speed {
namespace {

using keyspace::hash_key;
using keyspace::Item;

constexpr std::size_t kBatch = 32;

struct Hashed {
  std::string_view key;
  std::uint64_t hash;
};

struct Linear {
  void insert(Item* item) { table.insert(item, hash_key(item->key())); }
  const Item* find(Hashed key) const { return table.locate(key.key, key.hash).node(); }
  void prefetch_first(Hashed key) const { table.prefetch_bucket(key.hash); }
  void prefetch_second(Hashed key) const { table.prefetch_node(key.hash, 128); }
  void prefetch_third(Hashed key) const { table.prefetch_further(key.hash, 128); }
  keyspace::ItemTable table;
};

struct ByKey {
  using is_transparent = void;
  std::size_t operator()(const Item* item) const noexcept { return hash_key(item->key()); }
  std::size_t operator()(Hashed key) const noexcept { return key.hash; }
  bool operator()(const Item* left, const Item* right) const { return left->key() == right->key(); }
  bool operator()(const Item* left, Hashed right) const { return left->key() == right.key; }
  bool operator()(Hashed left, const Item* right) const { return left.key == right->key(); }
};

template <typename Set>
struct Library {
  void insert(Item* item) { table.insert(item); }
  const Item* find(Hashed key) const { return *table.find(key); }
  void prefetch_first(Hashed key) const {
    if constexpr (requires {
                    table.prefetch(key);
                    prefetch(nullptr);  // Keeps the call from being deleted.
                  })
      table.prefetch(key);
    prefetch(nullptr);  // Keeps the call from being deleted.
  }
  void prefetch_second(Hashed) const {}
  void prefetch_third(Hashed) const {}
  Set table;
};

template <typename Table>
void run(std::size_t keys, Slot slots) {
  std::vector<Table> tables(slots);
  const auto table_of = [&](const Key& key) { return &tables[key_slot(key.text()) % slots]; };
  Steps steps;
  double least = 1e9, most = 0;
  for (std::size_t next = 0; next < keys;) {
    steps.time([&] {
      for (std::size_t i = 0; i < kBatch; ++i) {
        const Key key(next++);
        Item* item = Item::create({keyspace::Type::kString, false, 0, key.text(), 100});
        std::memset(item->payload_data(), 'v', 100);
        table_of(key)->insert(item);
      }
    });
    if (next < keys / 2 || next % 65536 != 0) continue;
    least = std::min(least, resident_bytes() / next);
    most = std::max(most, resident_bytes() / next);
  }
  steps.report("insert", keys);
  fmt::print("{:.1f} to {:.1f} resident bytes a key over the last doubling\n", least, most);

  Random random(::getpid());
  for (const bool prefetch : {false, true}) {
    for (std::size_t done = 0; done < keys; done += kBatch) {
      Key batch[kBatch];
      const Table* homes[kBatch];
      Hashed hashed[kBatch];
      for (std::size_t i = 0; i < kBatch; ++i) homes[i] = table_of(batch[i] = Key(random.below(keys)));
      steps.time([&] {
        for (std::size_t i = 0; i < kBatch; ++i) {
          hashed[i] = {batch[i].text(), hash_key(batch[i].text())};
          if (prefetch) homes[i]->prefetch_first(hashed[i]);
        }
        for (std::size_t i = 0; prefetch && i < kBatch; ++i) homes[i]->prefetch_second(hashed[i]);
        for (std::size_t i = 0; prefetch && i < kBatch; ++i) homes[i]->prefetch_third(hashed[i]);
        for (std::size_t i = 0; i < kBatch; ++i)
          QUORATE_CHECK(homes[i]->find(hashed[i])->payload().back() == 'v');
      });
    }
    steps.report(prefetch ? "find" : "find, no prefetch", keys);
  }
}

}  // namespace
}  // namespace quorate::speed

int main(int count, char** args) {
  using namespace quorate::speed;
  if (count != 4) return fmt::print(stderr, "usage: table_speed linear|swiss|chained KEYS SLOTS\n"), 2;
  const std::string_view kind = args[1];
  const auto benchmark = kind == "linear"  ? run<Linear>
                         : kind == "swiss" ? run<Library<absl::flat_hash_set<Item*, ByKey, ByKey>>>
                                           : run<Library<std::unordered_set<Item*, ByKey, ByKey>>>;
  benchmark(std::stoul(args[2]), std::stoi(args[3]));
}

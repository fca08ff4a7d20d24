// Fetches the slot map on a thread of its own, over and over for as long as one of its users is in trouble.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "client/slot_map.h"

namespace quorate::client {

// Safe from any thread.
class MapWatcher {
 public:
  using Fetch = std::function<SlotMap(Client&)>;

  // Fetches the first map from a seed, or throws std::runtime_error.
  MapWatcher(std::vector<Address> seeds, Access access, Fetch fetch = SlotMap::fetch);

  // Both return at once. A node that is in trouble is not asked for the map while others can be.
  void refresh();
  void in_trouble(const Address& node);
  std::uint64_t fetches() const { return fetches_; }
  std::shared_ptr<const SlotMap> map() const;  // The same pointer while the map is the same.

 private:
  void run(const std::stop_token& stop);
  void fetch();
  bool shunned(const Address& node) const;
  Address choose_source() const;

  const std::vector<Address> seeds_;
  const Access access_;
  const Fetch fetch_;
  mutable std::mutex mutex_;
  std::condition_variable_any wake_;
  std::shared_ptr<const SlotMap> map_;
  bool wanted_ = false;
  std::map<Address, Instant> troubled_at_;
  std::atomic<std::uint64_t> fetches_ = 0;

  // The fetching thread's own.
  std::optional<Client> source_;
  Instant source_since_;
  unsigned failures_ = 0;

  std::jthread thread_;
};

}  // namespace quorate::client

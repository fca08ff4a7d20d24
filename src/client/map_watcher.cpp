#include "client/map_watcher.h"

#include <algorithm>

#include "os/clock.h"
#include "os/entropy.h"

namespace quorate::client {
namespace {

constexpr Duration kPauseBetweenAsks = 10ms;
constexpr Duration kPatience = 200ms;  // For one node. It grows when several in a row are too slow.
constexpr Duration kSameSource = 1s;   // A node that answers may still be cut off, with an old map.
constexpr Duration kShunFor = 250ms;   // Users name a node again at each tick while its trouble lasts.

SlotMap first_map(const std::vector<Address>& seeds, const Access& access, const MapWatcher::Fetch& fetch) {
  for (const Address& seed : seeds) try {
      Client client(seed, access, 10s);
      SlotMap map = fetch(client);
      if (map.complete()) return map;
      throw RefusedError(seed.text() + " does not know who serves every slot. Has the cluster been created?");
    } catch (const std::runtime_error&) {
      if (&seed == &seeds.back()) throw;
    }
  throw std::invalid_argument("no address was given");
}

}  // namespace

MapWatcher::MapWatcher(std::vector<Address> seeds, Access access, Fetch fetch)
    : seeds_(std::move(seeds)),
      access_(std::move(access)),
      fetch_(std::move(fetch)),
      map_(std::make_shared<SlotMap>(first_map(seeds_, access_, fetch_))),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void MapWatcher::refresh() {
  const std::lock_guard lock(mutex_);
  wanted_ = true;
  wake_.notify_one();
}

void MapWatcher::in_trouble(const Address& node) {
  const std::lock_guard lock(mutex_);
  troubled_at_[node] = os::now();
}

bool MapWatcher::shunned(const Address& node) const {
  const std::lock_guard lock(mutex_);
  const auto found = troubled_at_.find(node);
  return found != troubled_at_.end() && os::now() < found->second + kShunFor;
}

std::shared_ptr<const SlotMap> MapWatcher::map() const {
  const std::lock_guard lock(mutex_);
  return map_;
}

void MapWatcher::run(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kPauseBetweenAsks)) {
    {
      std::unique_lock lock(mutex_);
      if (!wake_.wait(lock, stop, [&] { return std::exchange(wanted_, false); })) return;
    }
    fetch();
  }
}

void MapWatcher::fetch() {
  if (source_ && (os::now() > source_since_ + kSameSource || shunned(source_->address()))) source_.reset();
  const Address address = source_ ? source_->address() : choose_source();
  try {
    if (!source_) {
      source_since_ = os::now();
      source_.emplace(address, access_, kPatience * (1 << std::min(failures_ / 4, 5U)));
    }
    auto fetched = std::make_shared<SlotMap>(fetch_(*source_));
    failures_ = 0;
    const std::lock_guard lock(mutex_);
    if (!fetched->ranges.empty() && *fetched != *map_) map_ = std::move(fetched);
    ++fetches_;
  } catch (const std::runtime_error&) {
    source_.reset();
    in_trouble(address);
    ++failures_;
    refresh();
  }
}

// Primaries come first, because the traffic shows which of them are alive. Nothing shows that of a replica.
Address MapWatcher::choose_source() const {
  std::vector<Address> primaries;
  std::vector<Address> known = seeds_;
  const std::shared_ptr<const SlotMap> current = map();
  for (const SlotMap::Range& range : current->ranges) {
    primaries.push_back(range.primary);
    known.push_back(range.primary);
    known.insert(known.end(), range.replicas.begin(), range.replicas.end());
  }
  for (std::vector<Address> choices : {primaries, known}) {
    std::erase_if(choices, [&](const Address& node) { return shunned(node); });
    if (!choices.empty()) return choices[os::entropy() % choices.size()];
  }
  return known[os::entropy() % known.size()];
}

}  // namespace quorate::client

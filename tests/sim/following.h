// A reader of the feed of changes, which follows every slot through a trial and checks what it gets.
#pragma once

#include "replication/feed/reader.h"
#include "sim/world.h"

namespace quorate::sim {

// It reaches every node that runs, whatever the network does. It is often away for a while.
class Following final : feed::Reader::Host {
 public:
  explicit Following(World& world);

  // Once the writes have stopped, it must come to have what the cluster has.
  void demand_agreement(const std::vector<Slot>& slots);

 private:
  struct Link {
    Process* process = nullptr;
    std::weak_ptr<serving::FeedService> service;
  };

  void open(feed::LinkId id, const Address& node, const std::string& request) override;
  void close(feed::LinkId id) override;
  void take(const feed::Batch& batch) override;
  void lost(const feed::Loss& loss) override;

  void turn();
  bool read(feed::LinkId id);

  World& world_;
  Random random_;
  feed::Reader reader_;
  std::map<feed::LinkId, Link> links_;
  SlotSet to_copy_ = SlotSet::all();
  Lists lists_;
  SlotSet whole_;
  std::vector<std::pair<Slot, Value>> given_up_;  // What slots held when they were lost.
};

}  // namespace quorate::sim

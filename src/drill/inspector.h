// Asks nodes what they know, through the administration API, and judges the answers. For one thread.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "drill/nodes.h"
#include "drill/timeline.h"
#include "tools/admin/admin.h"

namespace quorate::drill {

// One node's STATUS, with nodes as indexes.
struct View {
  struct Shard {
    unsigned number = 0;
    SlotSet slots;
    std::vector<std::size_t> in_sync;  // The primary first.
    std::optional<std::size_t> logger;

    std::size_t primary() const { return in_sync.at(0); }
    Nodes members() const { return {in_sync.begin(), in_sync.end()}; }
    Nodes replicas() const { return {in_sync.begin() + 1, in_sync.end()}; }
  };

  // True if losing `nodes` leaves a majority of the seats, and enough copies of every shard to take writes.
  bool survives(const Nodes& nodes) const;

  std::vector<Shard> shards;
  Nodes seats;
  std::size_t majority = 0;
  std::size_t min_copies = 0;
};

class Inspector {
 public:
  Inspector(std::vector<Address> nodes, client::Access access, Timeline& timeline, std::filesystem::path dir);

  // Empty if the node does not answer, or answers with an error.
  std::optional<tools::Json> ask(std::size_t node, const std::string& verb,
                                 const tools::Json& arguments = nullptr);
  tools::Json status(std::size_t node, const std::string& part);  // Null if there is no answer.
  std::optional<View> view(std::size_t node);

  // Why the cluster is not at full strength in the eyes of all of `nodes`, if it is not.
  std::optional<std::string> weakness(const Nodes& nodes);
  // How the copies of a shard differ, if they do.
  std::optional<std::string> difference(const View::Shard& shard);

  // Fetches new events, checks the majority behind each decision, and notes the main ones in the timeline.
  void collect_events(const Nodes& nodes);
  std::size_t count(const std::string& kind) { return counts_[kind]; }
  std::size_t decisions() const { return decisions_; }

  void save_statuses(const Nodes& nodes);

 private:
  void judge(const tools::Json& event, std::size_t witness);

  std::vector<Address> nodes_;
  client::Access access_;
  Timeline& timeline_;
  std::filesystem::path dir_;
  std::map<std::size_t, client::Client> clients_;
  std::ofstream event_log_;
  std::set<std::pair<std::size_t, std::size_t>> seen_;  // A node, and the hash of an event from it.
  std::map<std::string, std::size_t> counts_;
  std::size_t decisions_ = 0;
};

}  // namespace quorate::drill

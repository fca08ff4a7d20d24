#include "sim/stories/story.h"

#include <cstdlib>
#include "cluster/wire/datagram.h"

namespace quorate::sim {
namespace {

Detail wanted_detail() {
  const char* level = std::getenv("STORY_TRACE");
  return level == nullptr ? Detail::kSilent : static_cast<Detail>(std::stoi(level));
}

std::optional<Folders> forced_folders;

Plan as_told(Plan plan) {
  plan.folders = forced_folders.value_or(plan.folders);
  return plan;
}

}  // namespace

WithFolders::WithFolders(Folders folders) { forced_folders = folders; }

WithFolders::~WithFolders() { forced_folders.reset(); }

void tell_with_any_folders(void (*story)()) {
  for (const auto& [folders, name] :
       {std::pair(Folders::kUnsealed, "unsealed folders"), std::pair(Folders::kCopies, "copies of files"),
        std::pair(Folders::kImages, "images of disks")}) {
    SCOPED_TRACE(name);
    const WithFolders with(folders);
    try {
      story();
    } catch (const Violation& violation) {
      ADD_FAILURE() << violation.kind << ": " << violation.detail;
    }
  }
}

Story::Story(const Plan& plan, void (*before_creation)(Story&))
    : World(as_told(plan), wanted_detail()), clients(*this) {
  if (before_creation != nullptr) before_creation(*this);
  create_cluster(*this);
  clients.start();
  run_for(1s);
}

const cluster::Record& Story::record(unsigned shard) const {
  return records.newest().at(ShardId(static_cast<std::uint16_t>(shard)));
}

Nodes Story::copies(unsigned shard) const { return members(record(shard).shard()); }

Slot Story::key_of(unsigned shard) const {
  return *std::ranges::find_if(clients.slots(),
                               [&](Slot slot) { return record(shard).slots.contains(slot); });
}

double Story::outage(const SlotSet& slots) {
  const Instant since = now();
  clients.await_writes(since, 20s, 5ms, slots);
  return seconds(now() - since);
}

NodeNumber Story::await(std::string_view moment, NodeNumber node) {
  NodeNumber found = kNobody;
  on_moment = [&](std::string_view reached, NodeNumber by) {
    if (reached == moment && (node == kNobody || node == by)) found = by;
  };
  const bool came = run_until([&] { return found != kNobody; }, 20s, 10us);
  on_moment = nullptr;
  if (!came) throw Violation{"the moment never came", std::string(moment)};
  return found;
}

void Story::deliver(NodeNumber from, NodeNumber to, const cluster::Message& message) {
  const cluster::Map& map = process(from)->agent().map();
  const cluster::NodeEntry& self = map.self();
  const cluster::Header header{map.cluster,       self.id,          self.run,          self.version,
                               map.roll().number, map.roll().level, self.highest_level};
  const NodeId id = machine(to).folder.id;
  process(to)->receive(self.address,
                       cluster::make_datagram(cluster::key_of(id), encoded(header), encoded(message)));
}

void Story::heal() {
  filter = nullptr;
  network.mend_all();
  for (const NodeNumber node : all()) start(node);
  run_until([&] { return !weakness(*this); }, 60s, 100ms);
  if (outage() >= 20) throw Violation{"a shard stays down", ""};
  clients.stop();
  if (!run_until([&] { return !disagreement(*this); }, 30s, 200ms)) throw disagreement(*this).value();
  clients.start();
}

}  // namespace quorate::sim

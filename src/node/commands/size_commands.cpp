// QUORATE SIZES, from which restore, reshard and migrate work out whether data will fit.
#include <nlohmann/json.hpp>

#include "keyspace/slot_size.h"
#include "net/errands.h"
#include "node/commands/families.h"
#include "node/folder.h"
#include "storage/posix_file_system.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)

const FamilyParts::Size& size_parts(const Call& call) { return families_of(call).size; }

constexpr Duration kStep = 500us;

class Survey {
 public:
  // A plan rests on the answer, so the disk is measured now. Its gauge may not have seen another program's
  // file.
  explicit Survey(const Call& call)
      : data_(call.db),
        settings_(size_parts(call).settings),
        room_besides_free_(families_of(call).backup.replica.stats().disk_room_besides_free) {
    size_parts(call).errands.run(
        [folder = families_of(call).cluster.folder.path()] { return storage::space_of(folder); },
        [disk = disk_](auto measured) {
          *disk = {true, measured.get()};
        });
  }

  std::optional<Instant> operator()(resp::Writer& reply, Instant) {
    for (const Instant pause_at = os::now() + kStep; next_.slot < kSlotCount; measure_some()) {
      if (data_.count(next_.slot) != 0 && os::now() > pause_at) return pause_at;
    }
    if (!disk_->measured) return kNever;
    reply.bulk(answer().dump());
    return std::nullopt;
  }

 private:
  struct Disk {
    bool measured = false;
    std::optional<storage::FileSystem::Space> space;  // None if it has no known size.
  };
  struct Size {
    Slot slot;
    std::uint64_t keys;
    std::uint64_t bytes;
  };

  // Every key counts, since a sample may miss the one that holds most of its slot's data.
  void measure_some() {
    constexpr std::uint64_t kKeysAtOnce = 256;
    const keyspace::Keyspace::Visit add = [this](const keyspace::Item& item) {
      ++next_.keys;
      next_.bytes += keyspace::estimate_bytes(item);
    };
    const std::uint64_t enough = next_.keys + kKeysAtOnce;
    do {
      cursor_ = data_.count(next_.slot) == 0 ? 0 : data_.scan_slot(next_.slot, cursor_, add);
    } while (cursor_ != 0 && next_.keys < enough);
    if (cursor_ != 0) return;
    if (const std::size_t keys = data_.count(next_.slot); keys != 0) {
      slots_.push_back({next_.slot, keys, next_.bytes});
      estimated_ += next_.bytes;
    }
    next_ = {static_cast<Slot>(next_.slot + 1), 0, 0};
  }

  // The estimates are scaled to add up to the memory in use, unless some of that is about to be freed.
  nlohmann::json answer() const {
    const bool scaled = estimated_ != 0 && !data_.store().has_garbage();
    const double scale =
        scaled ? static_cast<double>(keyspace::Keyspace::used_bytes()) / static_cast<double>(estimated_) : 1;
    nlohmann::json slots = nlohmann::json::array();
    for (const auto [slot, keys, bytes] : slots_)
      slots.push_back({slot, keys, static_cast<std::uint64_t>(static_cast<double>(bytes) * scale)});
    nlohmann::json sizes{{"maxmemory", settings_.maxmemory}, {"slots", std::move(slots)}};
    if (disk_->space)
      sizes["disk"] =
          std::max<std::int64_t>(static_cast<std::int64_t>(disk_->space->free) + room_besides_free_, 0);
    return sizes;
  }

  keyspace::Keyspace& data_;
  const Settings& settings_;
  std::int64_t room_besides_free_;
  std::shared_ptr<Disk> disk_ = std::make_shared<Disk>();
  Size next_{};  // As far as it has been measured.
  std::uint64_t cursor_ = 0;
  std::vector<Size> slots_;
  std::uint64_t estimated_ = 0;
};

void sizes(Call& call) {
  if (!call.may_block) return call.fail("ERR This command must be sent by itself");
  answer_when(call, Survey(call));
}

constexpr Command kSizeCommands[] = {
    {"quorate|sizes", 2, kNoMulti | kNoScript | kDangerous | kOperates, Group::kCluster, kNoKeys, sizes, "",
     "Returns maxmemory, and the keys and memory of each slot on this node."},
};

}  // namespace

Family size_commands() { return kSizeCommands; }

}  // namespace quorate::node

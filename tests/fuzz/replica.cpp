// What a copy reads: frames from its links, and its snapshot and log.
#include "replication/shard_copy.h"

#include "base/entry.h"
#include "fuzz/target.h"
#include "keyspace/keyspace.h"
#include "replication/frames.h"
#include "replication/log_records.h"
#include "sim/volume.h"
#include "storage/block.h"
#include "storage/segments.h"
#include "storage/store.h"

namespace quorate::fuzz {
namespace {

using namespace replication;  // NOLINT(google-build-using-namespace)

constexpr Tenure kTenure(20000);
constexpr CopyId kPeer(7);
constexpr LinkId kLink(1);
constexpr MoveId kMove(5);

// A copy on a folder in memory, whose frames go into `sent`.
class Rig final : public Host {
 public:
  Rig() = default;

  void start() {
    store_.emplace(mount, mount.memory(), storage::Options{.ring_bytes = 64 << 10},
                   storage::Signals{[] {}, [] {}, [] {}}, storage::RingId(3));
    replica.emplace(NodeId{{1}}, Options{.frame_bytes = 4096}, data_, store_->disk(), *this, 1);
    for (int turns = 0; turns < 100 && replica->stats().status.phase == Status::Phase::kLoading; ++turns)
      turn();
  }

  void turn() {
    replica->turn(now += 1ms);
    store_->write_log();
    store_->write_snapshot();
  }

  void take_role(bool leads) {
    const CopyId own = replica->stats().status.copy;
    View view{.epoch = Epoch(kTenure.value),
              .tenure = kTenure,
              .primary = leads ? own : kPeer,
              .in_sync = {{own, NodeId{{1}}}, {kPeer, NodeId{{2}}}},
              .slots = SlotSet(0, 9999),
              .incoming = Transfer{kMove, SlotSet(10000, 16383)}};
    if (leads) view.in_sync.pop_back();
    replica->order(view, now);
    for (int turns = 0; turns < 3; ++turns) turn();
  }

  LinkId connect(const Address&) override { return kLink; }
  void send(LinkId, std::string_view head, std::string_view body) override { sent.append(head).append(body); }
  std::size_t unsent(LinkId) const override { return 0; }
  Delivery delivery(LinkId) const override { return {now}; }
  void close(LinkId) override {}
  void report(Report) override {}
  void release(const Progress&) override {}
  void abandon() override {}

 private:
  sim::Volume volume_;
  sim::Rings rings_;
  Random random_{1};
  sim::DiskTrouble trouble_ = sim::DiskTrouble::kNone;
  keyspace::Keyspace data_;

 public:
  sim::Mount mount{volume_, rings_, trouble_, random_};

 private:
  std::optional<storage::Store> store_;

 public:
  std::optional<ShardCopy> replica;
  Instant now;
  std::string sent;
};

History one_tenure() {
  History history;
  history.begin(kTenure, kPeer, {});
  return history;
}

std::string empty_entry() {
  std::string entry;
  end_entry(entry, begin_entry(entry, 12000));
  return entry;
}

// The first part picks the role, and the copy turns after each of the others.
void receive_frames(std::string_view input) {
  const std::vector<std::string_view> parts = parts_of(input);
  Rig rig;
  rig.start();
  rig.take_role(parts.front().size() % 2 == 1);
  for (std::size_t part = 1; part < parts.size(); ++part) {
    rig.replica->received(kLink, parts[part], rig.now);
    rig.turn();
  }
  rig.now += 1min;
  rig.turn();
}

std::vector<std::string> frame_seeds() {
  const auto script = [](std::string role, const std::vector<wire::Frame>& frames) {
    Rig rig;
    rig.sent = std::move(role);
    for (const wire::Frame& frame : frames) {
      rig.sent += kSeparator;
      wire::send(rig, kLink, frame);
    }
    return rig.sent;
  };
  const std::string entry = empty_entry();
  const wire::Batch batch{.round = Round(1), .commit = {entry.size()}, .sync = true, .bytes = entry};
  const wire::Hello hello{{}, kTenure, NodeId{{2}}, kPeer, CopyId(8), one_tenure()};
  wire::Hello diverged = hello;
  diverged.applied = diverged.end = {100};
  return {script("", {wire::Welcome{one_tenure()}, batch, batch}),
          script("", {wire::Welcome{one_tenure(), {}, true}, batch,
                      wire::Piece{wire::Piece::Ends::kSnapshot, entry}}),
          script("", {wire::NeedsRebuild{}}),
          script("1", {hello, wire::Ack{Round(1), {6}, {6}, 0, true}}),
          script("1", {diverged, wire::Ack{Round(1), {6}, {6}, 1, true}}),
          script("1", {wire::Offer{kMove}, wire::MoveChunk{false, entry}, wire::MoveChunk{true, entry},
                       wire::Receipt{1}})};
}

// The parts are raw bytes for the end of the log, its records, and then the snapshot's pieces. Records and
// pieces get sound checksums, so that the parsers behind those are reached.
void load_files(std::string_view input) {
  const std::vector<std::string_view> parts = parts_of(input);
  const storage::Segment segment{1, 0, storage::RingId(2)};
  const auto block = [](std::uint64_t position, std::string_view payload, std::uint64_t salt) {
    return storage::block_header({position, 0, payload}, salt).append(payload);
  };
  Rig rig;
  const std::string records = parts.size() > 1 ? block(0, parts[1], segment.ring.value) : "";
  rig.mount.create(segment.name())->write(0, records + std::string(parts[0]));
  std::string snapshot;
  for (std::size_t part = 2; part < parts.size(); ++part) snapshot += block(part - 2, parts[part], 0);
  if (!snapshot.empty()) rig.mount.create(storage::kSnapshotName)->write(0, snapshot);
  rig.start();
  rig.take_role(true);
}

std::vector<std::string> file_seeds() {
  const std::string entry = empty_entry();
  const log::Identity identity{kPeer, true, {PauseId(4)}, {{CopyId(6), true}}};
  std::string records;
  for (const log::Record& record :
       std::vector<log::Record>{log::Began{identity}, log::Adopted{{}, one_tenure(), {}},
                                log::Appended{{6}, entry}, log::Alone{PauseId(9)}, log::Stopped{}}) {
    const std::string bytes = stored(record);
    ByteWriter(records).fixed(static_cast<std::uint32_t>(bytes.size()));
    records += bytes;
  }
  const std::string gap(kSeparator);
  const std::string log = storage::block_header({records.size(), 0, ""}, 2) + gap + records;
  const std::string start = stored(log::SnapshotStart{identity, ShardId(), one_tenure()});
  return {log, log + gap + start + gap + std::string(8, '\0') + entry + gap};
}

}  // namespace

const Target kFrames{receive_frames, frame_seeds};
const Target kFiles{load_files, file_seeds};

}  // namespace quorate::fuzz

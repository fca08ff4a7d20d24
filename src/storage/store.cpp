#include "storage/store.h"

#include <fmt/core.h>

#include "storage/log_fetcher.h"
#include "storage/snapshot_reader.h"
#include "storage/snapshot_writer.h"

namespace quorate::storage {

using replication::LogMark;

class Store::Parts final : public replication::Disk {
 public:
  Parts(FileSystem& files, SharedMemory& memory, Options options, Signals signals, RingId ring)
      : files_(files),
        memory_(memory),
        gauge_(files),
        options_(std::move(options)),
        spares_(files, options_, ring),
        signals_(std::move(signals)),
        snapshot_reader_(files),
        log_reader_(std::in_place, files, memory, snapshot_reader_->log_start()),
        log(files, memory, spares_, options_, signals_, ring),
        snapshots(files, log, spares_, gauge_, options_, signals_, snapshot_reader_->log_start(),
                  snapshot_reader_->exists() ? snapshot_reader_->size() : 0),
        fetcher(files, signals_) {
    options_.segment_bytes = gauge_.fitting_segment(options_.segment_bytes);
  }

  std::optional<std::string_view> load_piece() override { return snapshot_reader_->next(); }
  std::optional<std::string_view> load_record() override { return log_reader_->next(); }
  void mark_record() override { log_reader_->mark_record(); }
  LogMark loaded_mark() const override { return LogMark(log_reader_->position()); }
  std::uint64_t unloaded_log_bytes() const override { return log_reader_->bytes_left(); }
  bool snapshot_damaged() const override {
    return snapshot_reader_->damaged() || (!snapshot_reader_->exists() && log_reader_->start_is_missing());
  }
  Loaded finish_loading(Ending ending) override {
    Loaded loaded{log_reader_->gapless(), log_reader_->complete()};
    if (!std::exchange(appending_, true)) {
      LogResumption resumption = log_reader_->resumption(ending == Ending::kBeforeMarkedRecord);
      resumption.damage = ending == Ending::kUnusable ? all_files() : log_reader_->damage();
      if (resumption.damage) loaded.damage = resumption.damage->what;
      loaded.torn_block = log_reader_->torn_block();
      loaded.frayed = log_reader_->frayed();
      log.start(resumption);
      if (!resumption.damage) snapshots.found_old_log(log_reader_->old_log());
    }
    snapshot_reader_.reset();
    log_reader_.reset();
    return loaded;
  }
  void rewind() override {
    snapshot_reader_.emplace(files_);
    log_reader_.emplace(files_, memory_, snapshot_reader_->log_start());
  }

  LogMark append(std::string_view head, std::string_view body,
                 const std::shared_ptr<char[]>& owner) override {
    return LogMark(log.append(head, body, owner));
  }
  LogMark keep() override { return LogMark(log.keep()); }
  void encrypt_ring() override { log.encrypt_ring(); }
  void set_ring_dispensable(bool dispensable) override { log.set_ring_dispensable(dispensable); }
  void set_thrift(const Thrift& thrift) override {
    log.set_thrift(thrift);
    if (spares_.set_limit(thrift.blank_end ? 0 : thrift.spare_bytes)) signals_.wake_snapshot();
  }
  void begin_turn() override { log.begin_turn(); }
  Instant end_turn(Instant now) override {
    if (appending_ && gauge_.becomes_due(log.end() + log.overhead(), now)) signals_.wake_snapshot();
    return log.end_turn(now);
  }
  LogMark synced() const override { return LogMark(log.synced()); }
  void request_sync() override { log.request_sync(); }
  std::string failure() const override { return log.failure(); }
  bool failing() const override { return log.failing(); }
  std::uint64_t log_bytes() const override { return log.end() - std::min(log.end(), snapshots.log_start()); }
  std::uint64_t log_space() const override {
    return log_bytes() + log.overhead() - snapshots.overhead_before();
  }
  std::uint64_t snapshot_bytes() const override { return snapshots.published_bytes(); }
  std::optional<Space> space() const override { return gauge_.space(log.end() + log.overhead()); }
  std::unique_ptr<replication::LogCursor> open_cursor() override { return fetcher.open_cursor(); }
  void forget_earlier_rings() override { log.forget_earlier_rings(); }

  void begin_snapshot() override { snapshots.begin(); }
  void add_piece(std::string piece, bool compress) override { snapshots.add({std::move(piece), compress}); }
  bool snapshot_has_room() const override { return snapshots.has_room(); }
  void publish_snapshot() override { snapshots.publish(); }
  void cancel_snapshot() override { snapshots.cancel(); }
  void keep_old_log(bool keep) override { snapshots.keep_old_log(keep); }
  void trim_old_log(LogMark start) override { snapshots.trim_old_log(start.value); }
  OldLog old_log() const override { return snapshots.old_log(); }
  Snapshot snapshot() const override { return snapshots.fate(); }

 private:
  std::string why_unusable() const {
    const std::optional<LogDamage>& damage = log_reader_->damage();
    if (snapshot_reader_->damaged()) {
      return fmt::format("snapshot is damaged or cut short at byte {} of {}", snapshot_reader_->at(),
                         snapshot_reader_->size());
    }
    if (snapshot_damaged()) return "the snapshot is missing";
    if (damage) return damage->what;
    return fmt::format(
        "the entries in {}{} make no sense", log_reader_->place(),
        snapshot_reader_->exists() ? fmt::format(" or in snapshot at byte {}", snapshot_reader_->at()) : "");
  }

  LogDamage all_files() const {
    LogDamage damage{why_unusable() + ". None of the copy's data was loaded"};
    for (const Segment& segment : list_segments(files_)) damage.files.push_back(segment.name());
    if (snapshot_reader_->exists()) damage.files.push_back(kSnapshotName);
    return damage;
  }

  FileSystem& files_;
  SharedMemory& memory_;
  SpaceGauge gauge_;
  Options options_;
  SpareSegments spares_;
  const Signals signals_;
  std::optional<SnapshotReader> snapshot_reader_;
  std::optional<LogReader> log_reader_;
  bool appending_ = false;

 public:
  LogWriter log;
  SnapshotWriter snapshots;
  LogFetcher fetcher;
};

Store::Store(FileSystem& files, SharedMemory& memory, const Options& options, Signals signals, RingId ring)
    : parts_(std::make_unique<Parts>(files, memory, options, std::move(signals), ring)) {}

Store::~Store() = default;

replication::Disk& Store::disk() { return *parts_; }

void Store::write_log() { parts_->log.step(); }

void Store::write_snapshot() {
  parts_->fetcher.step();
  parts_->snapshots.step();
}

void Store::close() { parts_->log.close(); }

}  // namespace quorate::storage

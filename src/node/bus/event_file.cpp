// The file is a run of records: kRecordMark, a u32 size, a u64 checksum, and a stored SavedEvent.
#include "node/bus/event_file.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>
#include <utility>

#include "base/codec.h"
#include "cluster/runtime/event_log.h"

namespace quorate::node {
namespace {

constexpr const char* kEventFile = "events";
constexpr const char* kNextEventFile = "events.new";
constexpr std::string_view kRecordMark = "QEV1";
constexpr std::size_t kSlackBytes = 256 << 10;

struct SavedEvent {
  std::string kind;  // By name, so that a release can skip a later one's kinds.
  std::int64_t time_us = 0;
  std::string text;
  std::optional<ShardId> shard;
  std::optional<NodeId> node;
  Epoch epoch;
  std::vector<NodeId> voters;
  unsigned seats = 0;
  bool planned = false;

  QUORATE_FIELDS(kind, time_us, text, shard, node, epoch, voters, seats, planned)
};

std::string records_of(const std::vector<cluster::Event>& events) {
  std::string records;
  ByteWriter out(records);
  for (const cluster::Event& event : events) {
    const std::string body =
        stored(SavedEvent{std::string(name_of(event.kind)), event.time_us, event.text, event.shard,
                          event.node, event.epoch, event.voters, event.seats, event.planned});
    out.raw(kRecordMark);
    out.fixed(static_cast<std::uint32_t>(body.size()));
    out.fixed(XXH3_64bits(body.data(), body.size()));
    out.raw(body);
  }
  return records;
}

std::vector<cluster::Event> events_in(std::string_view bytes) {
  std::vector<cluster::Event> events;
  for (std::size_t at = 0; (at = bytes.find(kRecordMark, at)) != std::string_view::npos;) {
    at += kRecordMark.size();
    ByteReader in(bytes.substr(at));
    const auto size = in.fixed<std::uint32_t>();
    const auto checksum = in.fixed<std::uint64_t>();
    const std::string_view body = in.raw(size);
    if (!in.ok() || checksum != XXH3_64bits(body.data(), body.size())) continue;
    at = bytes.size() - in.left();
    std::optional<SavedEvent> saved = from_stored<SavedEvent>(body);
    const auto kind = saved ? cluster::event_kind_named(saved->kind) : std::nullopt;
    if (!kind) continue;
    events.push_back({.kind = *kind,
                      .text = std::move(saved->text),
                      .shard = saved->shard,
                      .node = saved->node,
                      .epoch = saved->epoch,
                      .voters = std::move(saved->voters),
                      .seats = saved->seats,
                      .planned = saved->planned,
                      .time_us = saved->time_us});
  }
  return events;
}

bool write_records(const os::Fd& file, std::string_view records) {
  return ::write(file.get(), records.data(), records.size()) == std::ssize(records);
}

}  // namespace

std::vector<cluster::Event> EventFile::load() {
  const std::string bytes =
      (std::ostringstream() << std::ifstream(folder_.path() + '/' + kEventFile, std::ios::binary).rdbuf())
          .str();
  std::vector<cluster::Event> events = events_in(bytes);
  std::map<cluster::EventKind, std::size_t> left;
  for (const cluster::Event& event : events) ++left[event.kind];
  std::erase_if(events, [&](const cluster::Event& event) {
    return left[event.kind]-- > cluster::EventLog::most_kept(event.kind);
  });
  size_ = bytes.size();
  kept_bytes_ = records_of(events).size();
  return events;
}

void EventFile::append(const std::vector<cluster::Event>& events) {
  const os::Fd file(::openat(folder_.fd(), kEventFile, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  const std::string records = records_of(events);
  if (!write_records(file, records)) return;
  size_ += records.size();
  has_unsynced_deed_ |= std::ranges::any_of(events, cluster::is_deed, &cluster::Event::kind);
  if (size_ > 2 * kept_bytes_ + kSlackBytes) compact();
}

void EventFile::sync_deeds() {
  if (!std::exchange(has_unsynced_deed_, false)) return;
  ::fdatasync(os::Fd(::openat(folder_.fd(), kEventFile, O_WRONLY | O_CLOEXEC)).get());
  if (!named_) named_ = ::fsync(folder_.fd()) == 0;
}

void EventFile::compact() {
  const std::string records = records_of(load());
  const os::Fd file(::openat(folder_.fd(), kNextEventFile, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (write_records(file, records) && ::fdatasync(file.get()) == 0 &&
      ::renameat(folder_.fd(), kNextEventFile, folder_.fd(), kEventFile) == 0) {
    size_ = records.size();
    named_ = false;
  } else {
    ::unlinkat(folder_.fd(), kNextEventFile, 0);
  }
}

}  // namespace quorate::node

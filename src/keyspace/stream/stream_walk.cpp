// Describes a stream while it changes. The walk keeps its place by id and by name, and stops where each part
// ended when it got there, since the effects bring whatever came later.
#include <string>
#include <utility>

#include "keyspace/stream/stream.h"
#include "keyspace/work.h"

namespace quorate::keyspace {
namespace {

using namespace stream_effects;  // NOLINT(google-build-using-namespace)

class StreamWalk final : public Walk {
 public:
  explicit StreamWalk(const Stream& stream) : stream_(stream) {}

  bool next(Recorder out, std::size_t budget) override {
    const std::size_t start = out.written();
    const auto has_room = [&] { return out.written() - start < budget; };
    do {
      switch (part_) {
        case Part::kHistory:
          record(out, stream_.history());
          begin_ids(stream_.history().last_id, Part::kEntries);
          break;
        case Part::kEntries:
          next_entries(out, has_room);
          break;
        case Part::kStreamWalkGroup:
          if (!next_group(out)) return true;
          break;
        case Part::kConsumers:
          next_consumer(out);
          break;
        case Part::kPending:
          next_pending(out);
      }
    } while (has_room());
    return false;
  }

 private:
  enum class Part { kHistory, kEntries, kStreamWalkGroup, kConsumers, kPending };

  // Moves `name` to the next one in the map, and returns its value.
  template <typename Value>
  static const Value* advance(const NameMap<Value>& map, std::optional<std::string>& name) {
    const auto found = name ? map.upper_bound(std::string_view(*name)) : map.begin();
    if (found == map.end()) return nullptr;
    name = found->second.name;
    return &found->second;
  }

  void begin_ids(StreamId last, Part part) {
    next_id_ = {};
    last_id_ = last;
    part_ = part;
  }
  // Returns whether any id is left.
  bool pass(StreamId id) {
    if (id >= last_id_) return false;
    next_id_ = *id.next();
    return true;
  }

  void next_entries(Recorder out, auto has_room) {
    bool paused = false;
    const char* names = nullptr;
    stream_.entries().walk(next_id_, last_id_, [&](const StreamEntry& entry) {
      record(out, Restore{entry});
      if (std::exchange(names, entry.names.data()) == entry.names.data())
        repeated_bytes += entry.names.size();
      paused = pass(entry.id) && !has_room();
      return !paused;
    });
    if (!paused) part_ = Part::kStreamWalkGroup;
  }

  bool next_group(Recorder out) {
    const ConsumerGroup* group = advance(stream_.groups(), group_);
    if (group == nullptr) return false;
    record(out, SetGroup{group->name, group->last_delivered, group->entries_read});
    consumer_.reset();
    begin_ids(group->pending.empty() ? StreamId{} : group->pending.rbegin()->first, Part::kConsumers);
    return true;
  }

  void next_consumer(Recorder out) {
    const ConsumerGroup* group = stream_.group(*group_);
    const Consumer* consumer = group == nullptr ? nullptr : advance(group->consumers, consumer_);
    if (consumer != nullptr)
      return record(out, SetConsumer{group->name, consumer->name, consumer->seen, consumer->active});
    part_ = Part::kPending;
  }

  void next_pending(Recorder out) {
    if (const ConsumerGroup* group = stream_.group(*group_)) {
      if (const auto found = group->pending.lower_bound(next_id_); found != group->pending.end()) {
        const auto& [id, pending] = *found;
        record(out, SetPending{group->name, pending.owner->name, id, pending.delivered, pending.deliveries});
        repeated_bytes += group->name.size() + pending.owner->name.size();
        if (pass(id)) return;
      }
    }
    part_ = Part::kStreamWalkGroup;
  }

  const Stream& stream_;
  Part part_ = Part::kHistory;
  std::optional<std::string> group_;
  std::optional<std::string> consumer_;
  StreamId next_id_;
  StreamId last_id_;
};

}  // namespace

std::unique_ptr<Walk> Stream::walk() const { return std::make_unique<StreamWalk>(*this); }

}  // namespace quorate::keyspace

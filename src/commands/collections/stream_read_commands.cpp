// Streams: XREAD and XREADGROUP.
#include <string>

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "commands/collections/streams.h"
#include "commands/families.h"
#include "commands/session.h"

namespace quorate::commands {
namespace {

// Every change to a stream runs its waiting consumers again. If each such run changed the stream in turn, by
// noting the time, they would wake each other without end.
constexpr std::int64_t kWaitingVisitMillis = 1000;

class Read {
 public:
  explicit Read(Call& call) : call_(call), grouped_(call.command.has(kWrite)) {}

  void run() {
    if (!read_options()) return;
    if (call_.session.gateway && !grouped_ && call_.args.back() == "LAST-ID") return tell_last_ids();
    for (std::size_t i = 0; i < keys_.size(); ++i) {
      if (!add_source(keys_[i], call_[ids_at() + i])) return;
    }
    const std::size_t mark = call_.reply.mark();
    const auto served = static_cast<std::size_t>(
        std::ranges::count_if(sources_, [&](auto& source) { return serve(source); }));
    if (served > 0)
      return call_.reply.resp3() ? call_.reply.map_at(mark, served) : call_.reply.array_at(mark, served);
    if (!timeout_ || !call_.block({keys_, Stream::kType, *timeout_, grouped_, group_.value_or("")}))
      return call_.reply.null_array();
    for (std::size_t i = 0; i < keys_.size(); ++i) {
      if (call_[ids_at() + i] != "$") continue;
      call_.rewrite(ids_at() + i, std::string(keyspace::StreamIdText(sources_[i].after).view()));
    }
  }

 private:
  struct Source {
    Collection<Stream> stream;
    const ConsumerGroup* group = nullptr;
    StreamId after;  // For a group, the highest id stands for ">".
  };

  std::size_t ids_at() const { return call_.size() - keys_.size(); }
  bool fail(std::string_view error) const { return call_.fail(error), false; }

  // A gateway asks what "$" stands for under its client's login, which may have no other right than XREAD.
  void tell_last_ids() {
    for (const std::string_view key : keys_) {
      if (!add_source(key, "$")) return;
    }
    call_.reply.array(sources_.size());
    for (const Source& source : sources_) write_id(call_.reply, source.after);
  }

  bool read_options() {
    for (std::size_t i = 1; i < call_.size() && keys_.empty(); ++i) {
      const std::size_t left = call_.size() - i - 1;
      if (left > 0 && call_.is(i, "block")) {
        if (!(timeout_ = call_.timeout_in_millis(++i))) return false;
      } else if (left > 0 && call_.is(i, "count")) {
        const auto count = call_.integer(++i);
        if (!count) return false;
        count_ = limit_or_all(*count);
      } else if (left > 0 && call_.is(i, "streams")) {
        if (left % 2 != 0) {
          return fail(fmt::format(
              "ERR Unbalanced '{}' list of streams: for each stream key an ID or '{}' must be specified.",
              call_.command.name, grouped_ ? '>' : '$'));
        }
        keys_ = call_.args.subspan(i + 1, left / 2);
      } else if (left > 1 && call_.is(i, "group")) {
        if (!grouped_) return fail_needs_group("GROUP");
        group_ = call_[++i];
        consumer_ = call_[++i];
      } else if (call_.is(i, "noack")) {
        if (!grouped_) return fail_needs_group("NOACK");
        acknowledged_ = false;
      } else {
        return fail(kSyntaxError);
      }
    }
    if (keys_.empty()) return fail(kSyntaxError);
    return !grouped_ || group_ || fail("ERR Missing GROUP option for XREADGROUP");
  }

  bool fail_needs_group(std::string_view option) const {
    return fail(
        fmt::format("ERR The {} option is only supported by XREADGROUP. You called XREAD instead.", option));
  }

  bool add_source(std::string_view key, std::string_view id) {
    auto& [stream, group, after] = sources_.emplace_back(Source{{call_, key}});
    if (stream.refused()) return false;
    if (grouped_ && (!stream || (group = stream->group(*group_)) == nullptr)) {
      return fail(fmt::format(
          "NOGROUP No such key '{}' or consumer group '{}' in XREADGROUP with GROUP option", key, *group_));
    }
    if (id == ">") {
      after = StreamId::max();
      return grouped_ || fail(
                             "ERR The > ID can be specified only when calling XREADGROUP using the GROUP "
                             "<group> <consumer> option.");
    }
    if (id != "$" && id != "+") {
      const auto parsed = parse_id(id);
      if (parsed) after = *parsed;
      return parsed || fail(kInvalidStreamId);
    }
    if (grouped_) {
      return fail(fmt::format(
          "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history of this "
          "consumer by specifying a proper ID, or use the > ID to get new messages. The {0} ID would just "
          "return an empty result set.",
          id));
    }
    if (id == "$" && stream) after = stream->history().last_id;
    if (id == "+" && stream.size() > 0) after = stream->history().last_id.previous().value_or(StreamId{});
    return true;
  }

  // Returns whether it wrote anything.
  bool serve(const Source& source) {
    const auto& [stream, group, after] = source;
    const bool history = grouped_ && after != StreamId::max();
    const StreamId seen = grouped_ && !history ? group->last_delivered : after;
    if (!history && (stream.size() == 0 || stream->entries().last_id() <= seen)) {
      if (grouped_) note_empty_visit(source);
      return false;
    }
    if (!call_.reply.resp3()) call_.reply.array(2);
    call_.reply.bulk(stream.key());
    if (!grouped_) return write_range(call_.reply, *stream, *seen.next(), StreamId::max(), count_), true;

    note_visit(call_, stream, *group, consumer_, !history && acknowledged_);
    const std::size_t mark = call_.reply.mark();
    call_.reply.array_at(mark, history ? deliver_again(source) : deliver_new(source));
    return true;
  }

  void note_empty_visit(const Source& source) const {
    const Consumer* known = timeout_ && call_.may_block ? source.group->consumer(consumer_) : nullptr;
    if (known != nullptr && call_.now_ms - known->seen < kWaitingVisitMillis) return;
    note_visit(call_, source.stream, *source.group, consumer_, false);
  }

  std::size_t deliver_new(const Source& source) const {
    const Collection<Stream>& stream = source.stream;
    effects::SetGroup progress = {*group_, source.group->last_delivered, source.group->entries_read};
    std::size_t delivered = 0;
    stream->entries().walk(*progress.last_delivered.next(), StreamId::max(), [&](const StreamEntry& entry) {
      write_entry(call_.reply, entry);
      if (progress.entries_read && progress.last_delivered >= stream->first_id() &&
          stream->countable_from(progress.last_delivered)) {
        ++*progress.entries_read;
      } else {
        progress.entries_read = stream->added_through(entry.id);
      }
      progress.last_delivered = entry.id;
      if (acknowledged_) {
        stream->change(effects::SetPending{*group_, consumer_, entry.id, call_.now_ms, 1}, stream.recorder());
      }
      return ++delivered < count_;
    });
    stream->change(progress, stream.recorder());
    return delivered;
  }

  std::size_t deliver_again(const Source& source) const {
    const auto& [stream, group, after] = source;
    const auto& ids = group->consumer(consumer_)->pending;
    std::size_t delivered = 0;
    for (auto id = ids.upper_bound(after); id != ids.end() && delivered < count_; ++id, ++delivered) {
      if (const auto entry = stream->entries().find(*id)) {
        write_entry(call_.reply, *entry);
        const std::uint64_t deliveries = group->pending.at(*id).deliveries + 1;
        stream->change(effects::SetPending{*group_, consumer_, *id, call_.now_ms, deliveries},
                       stream.recorder());
      } else {
        call_.reply.array(2);
        write_id(call_.reply, *id);
        call_.reply.null_array();
      }
    }
    return delivered;
  }

  Call& call_;
  const bool grouped_;
  Args keys_;
  std::optional<std::string_view> group_;
  std::string_view consumer_;
  std::optional<std::int64_t> timeout_;
  std::size_t count_ = SIZE_MAX;
  bool acknowledged_ = true;
  absl::InlinedVector<Source, 4> sources_;
};

void xread(Call& call) { Read(call).run(); }

// The first half of what follows STREAMS.
void find_streams(Args args, std::vector<int>& indexes) {
  std::size_t i = 1;
  while (i < args.size() && !is_word(args[i], "streams")) {
    i += is_word(args[i], "group") ? 3 : is_word(args[i], "noack") ? 1 : 2;
  }
  if (i >= args.size() || (args.size() - i - 1) % 2 != 0) return;
  for (std::size_t key = 1; key <= (args.size() - i - 1) / 2; ++key)
    indexes.push_back(static_cast<int>(i + key));
}

constexpr Command kStreamReadCommands[] = {
    {"xread",
     -4,
     kRead | kBlocking | kReturnsPairs,
     Group::kStream,
     {.find = find_streams},
     xread,
     "[COUNT count] [BLOCK milliseconds] STREAMS key [key ...] id [id ...]",
     "Returns the entries after given ids, and can wait for some."},
    {"xreadgroup",
     -7,
     kWrite | kMayGrow | kBlocking | kUndoable | kReturnsPairs,
     Group::kStream,
     {.find = find_streams},
     xread,
     "GROUP group consumer [COUNT count] [BLOCK milliseconds] [NOACK] STREAMS key [key ...] id [id ...]",
     "Delivers new or pending entries to a consumer, and can wait for some."},
};

}  // namespace

Family stream_read_commands() { return kStreamReadCommands; }

}  // namespace quorate::commands

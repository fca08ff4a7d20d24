// Streams: XGROUP, which manages groups and consumers, and XINFO, which describes them.
#include "commands/collections/streams.h"
#include "commands/families.h"

namespace quorate::commands {
namespace {

// Replies with an error unless argument 2 names a stream.
bool check_exists(const Call& call, const Collection<Stream>& stream) {
  if (!stream && !stream.refused()) {
    call.fail(
        "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the "
        "MKSTREAM option to create an empty stream automatically.");
  }
  return static_cast<bool>(stream);
}

template <bool kCreate>
void set_group(Call& call) {
  effects::SetGroup group = {call[3]};
  bool make_stream = false;
  for (std::size_t i = 5; i < call.size(); ++i) {
    if (kCreate && call.is(i, "mkstream")) {
      make_stream = true;
    } else if (call.is(i, "entriesread") && i + 1 < call.size()) {
      const auto read = call.integer(++i);
      if (!read) return;
      if (*read < -1) return call.fail("ERR value for ENTRIESREAD must be positive or -1");
      group.entries_read = *read < 0 ? std::nullopt : std::optional<std::uint64_t>(*read);
    } else {
      return fail_subcommand_syntax(call);
    }
  }
  Collection<Stream> stream(call, call[2]);
  if (make_stream ? stream.refused() : !check_exists(call, stream)) return;
  if (!kCreate && read_subcommand_group(call, stream) == nullptr) return;
  if (call.size() > 8) return fail_subcommand_syntax(call);

  if (call[4] == "$") {
    if (stream) group.last_delivered = stream->history().last_id;
  } else {
    const auto id = kCreate || call[4].starts_with('(') ? read_id(call, 4) : read_bound(call, 4, false);
    if (!id) return;
    group.last_delivered = *id;
  }
  if (kCreate && stream.or_create().group(call[3]) != nullptr) {
    return call.fail("BUSYGROUP Consumer Group name already exists");
  }
  if (group.entries_read) group.entries_read = std::min(*group.entries_read, stream->history().entries_added);
  stream->change(group, stream.recorder());
  call.reply.ok();
}

void destroy_group(Call& call) {
  const Collection<Stream> stream(call, call[2]);
  if (!check_exists(call, stream)) return;
  const bool found = stream->group(call[3]) != nullptr;
  if (found) stream->change(effects::EraseGroup{call[3]}, stream.recorder());
  call.reply.integer(found);
}

template <bool kCreate>
void change_consumer(Call& call) {
  const Collection<Stream> stream(call, call[2]);
  const ConsumerGroup* group = check_exists(call, stream) ? read_subcommand_group(call, stream) : nullptr;
  if (group == nullptr) return;
  const Consumer* consumer = group->consumer(call[4]);
  if (consumer == nullptr) {
    if (kCreate) note_visit(call, stream, *group, call[4], false);
    return call.reply.integer(kCreate);
  }
  call.reply.integer(kCreate ? 0 : consumer->pending.size());
  if (!kCreate) stream->change(effects::EraseConsumer{call[3], call[4]}, stream.recorder());
}

// Writes the fields of a map.
class Fields {
 public:
  Fields(resp::Writer& reply, std::size_t count) : reply_(reply) { reply.map(count); }

  // The caller writes the value.
  resp::Writer& named(std::string_view name) const { return reply_.bulk(name), reply_; }
  void id(std::string_view name, StreamId id) const { write_id(named(name), id); }
  void number(std::string_view name, std::optional<std::int64_t> number) const {
    number ? named(name).integer(*number) : named(name).null();
  }
  void entry(std::string_view name, const std::optional<StreamEntry>& entry) const {
    entry ? write_entry(named(name), *entry) : named(name).null();
  }
  void progress(const Stream& stream, const ConsumerGroup& group) const {
    id("last-delivered-id", group.last_delivered);
    number("entries-read", group.entries_read);
    number("lag", stream.lag(group));
  }

 private:
  resp::Writer& reply_;
};

// The first `count` pending entries of the group, or of one of its consumers.
void write_pending(const Fields& fields, const ConsumerGroup& group, const Consumer* consumer,
                   std::size_t count) {
  const std::size_t size = consumer ? consumer->pending.size() : group.pending.size();
  fields.number("pel-count", size);
  resp::Writer& reply = fields.named("pending");
  reply.array(count = std::min(count, size));
  auto of_group = group.pending.begin();
  auto of_consumer = consumer ? std::optional(consumer->pending.begin()) : std::nullopt;
  for (; count > 0; --count) {
    const auto& [id, pending] = of_consumer ? *group.pending.find(*(*of_consumer)++) : *of_group++;
    reply.array(consumer ? 3 : 4);
    write_id(reply, id);
    if (!consumer) reply.bulk(pending.owner->name);
    reply.integer(pending.delivered);
    reply.integer(pending.deliveries);
  }
}

void write_whole_group(resp::Writer& reply, const Stream& stream, const ConsumerGroup& group,
                       std::size_t count) {
  const Fields fields(reply, 7);
  fields.named("name").bulk(group.name);
  fields.progress(stream, group);
  write_pending(fields, group, nullptr, count);
  fields.named("consumers").array(group.consumers.size());
  for (const auto& [name, consumer] : group.consumers) {
    const Fields about(reply, 5);
    about.named("name").bulk(name);
    about.number("seen-time", consumer.seen);
    about.number("active-time", consumer.active.value_or(-1));
    write_pending(about, group, &consumer, count);
  }
}

void describe_stream(Call& call, const Collection<Stream>& stream) {
  const bool full = call.size() > 3;
  const bool counted = call.size() == 6 && call.is(4, "count");
  if (full && (!call.is(3, "full") || (call.size() > 4 && !counted))) return fail_subcommand_syntax(call);
  const auto given = counted ? call.integer(5) : -1;
  if (!given) return;
  const std::size_t count = *given < 0 ? 10 : limit_or_all(*given);

  const Fields fields(call.reply, full ? 9 : 10);
  fields.number("length", stream.size());
  fields.number("radix-tree-keys", stream->entries().block_count());
  fields.number("radix-tree-nodes", stream->entries().block_count() + 1);
  fields.id("last-generated-id", stream->history().last_id);
  fields.id("max-deleted-entry-id", stream->history().max_deleted_id);
  fields.number("entries-added", stream->history().entries_added);
  fields.id("recorded-first-entry-id", stream->first_id());
  if (full) {
    write_range(fields.named("entries"), *stream, {}, StreamId::max(), count);
    fields.named("groups").array(stream->groups().size());
    for (const auto& [name, group] : stream->groups()) write_whole_group(call.reply, *stream, group, count);
  } else {
    fields.number("groups", stream->groups().size());
    fields.entry("first-entry", stream->entries().first());
    fields.entry("last-entry", stream->entries().find(stream->entries().last_id()));
  }
}

void describe_groups(Call& call, const Collection<Stream>& stream) {
  call.reply.array(stream->groups().size());
  for (const auto& [name, group] : stream->groups()) {
    const Fields fields(call.reply, 6);
    fields.named("name").bulk(name);
    fields.number("consumers", group.consumers.size());
    fields.number("pending", group.pending.size());
    fields.progress(*stream, group);
  }
}

void describe_consumers(Call& call, const Collection<Stream>& stream) {
  const ConsumerGroup* group = read_subcommand_group(call, stream);
  if (group == nullptr) return;
  call.reply.array(group->consumers.size());
  for (const auto& [name, consumer] : group->consumers) {
    const Fields fields(call.reply, 4);
    fields.named("name").bulk(name);
    fields.number("pending", consumer.pending.size());
    fields.number("idle", time_since(call, consumer.seen));
    fields.number("inactive", consumer.active ? time_since(call, *consumer.active) : -1);
  }
}

template <auto kDescribe>
void xinfo(Call& call) {
  const Collection<Stream> stream(call, call[2]);
  if (!stream.refused()) stream ? kDescribe(call, stream) : call.fail(kNoSuchKey);
}

constexpr Group kStreamGroupGroup = Group::kStream;
constexpr Keys kKey = {2, 2};
constexpr Command kStreamGroupCommands[] = {
    {"xgroup|create", -5, kWrite | kGrows, kStreamGroupGroup, kKey, set_group<true>,
     "key group id | $ [MKSTREAM] [ENTRIESREAD count]", "Creates a consumer group."},
    {"xgroup|setid", -5, kWrite, kStreamGroupGroup, kKey, set_group<false>,
     "key group id | $ [ENTRIESREAD count]", "Sets the last id delivered to a group."},
    {"xgroup|destroy", 4, kWrite, kStreamGroupGroup, kKey, destroy_group, "key group", "Removes a group."},
    {"xgroup|createconsumer", 5, kWrite | kGrows, kStreamGroupGroup, kKey, change_consumer<true>,
     "key group consumer", "Adds a consumer to a group."},
    {"xgroup|delconsumer", 5, kWrite, kStreamGroupGroup, kKey, change_consumer<false>, "key group consumer",
     "Removes a consumer and its pending entries."},
    {"xinfo|stream", -3, kRead, kStreamGroupGroup, kKey, xinfo<describe_stream>, "key [FULL [COUNT count]]",
     "Describes a stream."},
    {"xinfo|groups", 3, kRead, kStreamGroupGroup, kKey, xinfo<describe_groups>, "key",
     "Describes a stream's groups."},
    {"xinfo|consumers", 4, kRead, kStreamGroupGroup, kKey, xinfo<describe_consumers>, "key group",
     "Describes a group's consumers."},
};

}  // namespace

Family stream_group_commands() { return kStreamGroupCommands; }

}  // namespace quorate::commands

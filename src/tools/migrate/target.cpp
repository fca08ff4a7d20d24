#include "tools/migrate/target.h"

#include <ranges>

namespace quorate::migrate {
namespace {

Slot first_slot(const Shard& shard) { return shard.slots.ranges().front().first; }

// Of the commands that a migration sends for keys.
bool is_write(const Command& command) {
  const std::string& name = command[0];
  return name != "DUMP" && name != "PEXPIRETIME" && name != "STRLEN";
}

}  // namespace

Target::Target(const Side& side, SlotSet slots, OwnWrites& own_writes)
    : side_(side), slots_(std::move(slots)), own_writes_(own_writes) {}

std::vector<Shard> Target::shards() const {
  std::vector<Shard> shards = side_.shards();
  for (Shard& shard : shards) shard.slots = shard.slots & slots_;
  std::erase_if(shards, [](const Shard& shard) { return shard.slots.empty(); });
  return shards;
}

template <typename Work>
auto Target::guarded(Work work) {
  try {
    if (!client_) client_.emplace(side_.watcher(), side_.access(), kRequestTimeout);
    return work();
  } catch (const client::Error&) {
    client_.reset();  // Some connections may have replies unread.
    failed_ = true;
    throw;
  }
}

std::vector<resp::Reply> Target::counted(const std::vector<client::Routed>& commands,
                                         absl::FunctionRef<std::vector<resp::Reply>()> send) {
  if (side_.is_quorate()) return send();
  std::vector<resp::Reply> replies;
  own_writes_.send(slots_, [&] {
    replies = send();
    for (std::size_t i = 0; i < commands.size(); ++i) {
      if (!replies[i].is_error() && is_write(commands[i].command)) own_writes_.note(commands[i].slot);
    }
  });
  return replies;
}

std::vector<resp::Reply> Target::run(const std::vector<client::Routed>& commands) {
  return guarded([&] {
    std::vector<resp::Reply> replies = counted(commands, [&] { return client_->pipeline(commands); });
    for (std::size_t i = 0; i < replies.size(); ++i)
      check_server(replies[i], kTarget, commands[i].command[1]);
    return replies;
  });
}

std::vector<resp::Reply> Target::run_once(const std::vector<client::Routed>& commands) {
  const auto send = [&] {
    std::map<Slot, client::Client*> owners;  // One for each slot, though the map may change meanwhile.
    for (const auto& [slot, command] : commands) {
      client::Client*& owner = owners[slot];
      if (owner == nullptr) owner = &client_->client_for(slot);
      owner->queue(command);
    }
    for (const auto& [slot, owner] : owners) owner->flush();
    std::vector<resp::Reply> replies;
    for (const client::Routed& command : commands) replies.push_back(owners[command.slot]->receive());
    return replies;
  };
  return guarded([&] { return counted(commands, send); });
}

std::vector<Dump> Target::read(const std::vector<Dump>& wanted) {
  std::vector<client::Routed> commands;
  for (const std::string& key : wanted | std::views::transform(&Dump::key)) {
    const Slot slot = key_slot(key);
    commands.push_back({slot, side_.dump(key, {})});
    commands.push_back({slot, {"PEXPIRETIME", key}});
  }
  std::vector<resp::Reply> replies = run(commands);
  std::vector<Dump> dumps;
  for (std::size_t i = 0; i < wanted.size(); ++i)
    dumps.emplace_back(wanted[i].key, std::move(replies[2 * i]), replies[2 * i + 1], kTarget);
  return dumps;
}

void Target::on_each_shard(absl::FunctionRef<void(Slot, client::Client&)> work) {
  guarded([&] {
    for (const Shard& shard : shards()) work(first_slot(shard), client_->client_for(first_slot(shard)));
  });
}

void Target::begin_scan() {
  unscanned_ = shards();
  scan_ = {};
}

// A cursor may mean nothing to another node, so a change of primary is an error here.
Keys Target::scan(std::size_t count) {
  Keys keys = guarded([&] {
    client::Client& primary = client_->client_for(first_slot(unscanned_.back()));
    if (primary.address() != unscanned_.back().primary)
      throw client::RefusedError(unscanned_.back().primary.text() + " is no longer a primary");
    return scan_.next(primary, count);
  });
  std::erase_if(keys, [&](const std::string& key) { return !slots_.contains(key_slot(key)); });
  if (scan_.done()) {
    unscanned_.pop_back();
    scan_ = {};
  }
  return keys;
}

bool Target::may_have_lost_writes() {
  if (side_.is_quorate()) return false;
  if (const auto before = std::exchange(map_, side_.watcher()->map()); before != map_) {
    const std::vector<Shard> earlier = std::exchange(written_, shards());
    failed_ |= earlier != written_;
  }
  // A restart breaks the connection, and a failover changes the role.
  guarded([&] {
    for (const Shard& shard : written_) {
      client::Client& primary = client_->client_for(first_slot(shard));
      if (primary.address() != shard.primary || primary.demand({"ROLE"}).elements.at(0).text != "master")
        throw client::RefusedError(shard.primary.text() + " is no longer a primary");
    }
  });
  return std::exchange(failed_, false);
}

}  // namespace quorate::migrate

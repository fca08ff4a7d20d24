#include "tools/migrate/target.h"

#include <ranges>

namespace quorate::migrate {
namespace {

Slot first_slot(const Shard& shard) { return shard.slots.ranges().front().first; }

}  // namespace

Target::Target(const Side& side, SlotSet slots, WriteAudit& audit)
    : side_(side), slots_(std::move(slots)), audit_(audit) {}

std::vector<Shard> Target::shards() const {
  std::vector<Shard> shards = side_.shards();
  for (Shard& shard : shards) shard.slots = shard.slots & slots_;
  std::erase_if(shards, [](const Shard& shard) { return shard.slots.empty(); });
  return shards;
}

template <typename Work>
auto Target::guarded(Work work) {
  try {
    if (!client_) {
      // A server that has restarted gets the migration's user from an audit.
      if (audit_.has_lock() && audit_due_) audit_.require_no_strays();
      client_.emplace(side_.watcher(), audit_.writers_access(), kRequestTimeout);
    }
    return work();
  } catch (const client::Error&) {
    client_.reset();  // Some connections may have replies unread.
    failed_ = audit_due_ = true;
    throw;
  }
}

// M4: every write passes through here. The connections are opened before the audit, so that a migration which
// begins after the audit finds them, and closes them.
std::vector<resp::Reply> Target::audited(const std::vector<client::Routed>& commands, OwnWrites::Send send) {
  const bool writes = std::ranges::any_of(commands, is_write, &client::Routed::command);
  was_written_ |= writes;
  if (!writes || side_.is_quorate()) return send();
  look_at_map();
  if (audit_due_) {
    for (const Shard& shard : written_) client_->client_for(first_slot(shard));
    audit_.require_no_strays();
    audit_due_ = false;
  }
  return audit_.own_writes().counting(commands, send);
}

void Target::look_at_map() {
  if (const auto before = std::exchange(map_, side_.watcher()->map()); before == map_) return;
  if (const std::vector<Shard> earlier = std::exchange(written_, shards()); earlier != written_)
    failed_ = audit_due_ = true;
}

std::vector<resp::Reply> Target::run(const std::vector<client::Routed>& commands) {
  return guarded([&] {
    std::vector<resp::Reply> replies = audited(commands, [&] { return client_->pipeline(commands); });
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
  return guarded([&] { return audited(commands, send); });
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
  look_at_map();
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

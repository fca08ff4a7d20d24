// What the executor needs of a node.
#pragma once

#include "node/commands/families.h"
#include "node/messages/messenger.h"
#include "node/messages/slot_history.h"
#include "node/stand_in.h"

namespace quorate::node {

class CommandHost final : public FamilyHost {
 public:
  struct Parts {
    const Settings& settings;
    const commands::Executor& executor;
    replication::ShardCopy& replica;
    const serving::Service& service;
    const Imports& imports;
    Dispatcher& dispatcher;
    Messenger& messenger;
    const SlotHistory& slot_history;
    const StandIn& stand_in;
  };

  // The parts need not exist until the first command.
  CommandHost(Parts parts, FamilyParts families) : FamilyHost(std::move(families)), parts_(parts) {}

  bool out_of_memory() override;
  bool is_far_past_memory_limit() override;
  std::optional<resp::Reason> shortage() override;

 private:
  Instant clock() override;
  Duration processor_time() override;
  bool is_open(std::optional<Slot> slot, bool write) override;
  bool is_source_of(Slot slot) override;
  ProtocolLevel protocol_level() override;
  ShardId shard() override;
  std::optional<Tenure> latest_recovery() override;
  bool forwards_writes() override;
  bool is_listed_as_primary() override;
  std::string_view stand_in_error(const commands::Session& session) override;
  bool has_stood_in_for(Slot slot) override { return parts_.stand_in.covers(slot); }
  bool may_miss_a_shard(const commands::Session& session) override;
  bool may_start_over(const commands::Session& session) override;
  bool may_evict(Slot slot) override;
  void push(commands::Session& session, std::string_view message) override;
  commands::Session* find_session(std::uint64_t id) override;
  void guard_message(commands::Session& subscriber) override;
  bool is_backed_up(std::string_view channel, commands::Publishing publishing) override {
    return parts_.messenger.is_backed_up(channel, publishing);
  }
  std::string_view route(std::span<commands::Message> messages, std::string_view entries) override {
    return parts_.messenger.route(messages, entries);
  }
  bool pass_to_hub(const commands::Message& message, bool may_leave) override {
    return parts_.messenger.pass_to_hub(message, may_leave);
  }
  bool hears(std::string_view name, bool pattern, std::string_view channel) override {
    return parts_.messenger.hears(name, pattern, channel);
  }
  commands::Places covered(std::string_view name, bool pattern) override {
    return parts_.messenger.covered(name, pattern);
  }
  void interest(std::string_view name, bool pattern, std::size_t subscribers) override {
    parts_.messenger.interest(name, pattern, subscribers);
  }
  void pass_to_own_hub(const commands::Session& link, std::string_view frame) override {
    parts_.messenger.pass_to_own_hub(link, frame);
  }
  std::uint64_t undelivered(std::uint64_t through) override { return parts_.messenger.undelivered(through); }
  std::uint64_t unheard(commands::Lanes lanes, std::uint64_t mark) override {
    return parts_.messenger.unheard(lanes, mark);
  }
  bool was_handed_over(Slot slot) override { return parts_.slot_history.was_handed_over(slot); }
  bool follows(Slot slot, Epoch epoch) override { return parts_.slot_history.follows(slot, epoch); }
  std::size_t audience_beyond(ShardId shard, std::string_view channel) override {
    return parts_.messenger.audience_beyond(shard, channel);
  }
  std::string describe(const commands::Session& session) override;
  std::string sender_address(const commands::Session& session) override;
  void record(const commands::Session& session, Deed deed, std::string_view what) override;
  void disconnect(commands::Session& session) override;
  void log(std::string_view line) override;

  const Parts parts_;
};

}  // namespace quorate::node

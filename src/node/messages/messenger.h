// Carries classic PUBLISH between this node's clients and the other nodes. It drives the node's Exchange with
// the links, the shard and the clock.
#pragma once

#include "keyspace/keyspace.h"
#include "messaging/exchange.h"
#include "node/clients/dispatcher.h"
#include "node/links/links.h"
#include "node/messages/shard_losses.h"

namespace quorate::node {

class Messenger final : messaging::Host, LinkUser {
 public:
  struct Parts {
    const Settings& settings;
    Links& links;
    keyspace::Keyspace& data;
    replication::ShardCopy& replica;
    serving::Service& service;
    commands::Executor& executor;
    Dispatcher& dispatcher;
    const Clients& clients;
    Stats& stats;
  };

  explicit Messenger(Parts parts);

  void update(const cluster::Routing& routing);
  // Call it before and after each of the ShardCopy's turns, and after clients have run or gone. Returns when
  // the next turn is due for its sake.
  Instant tick(Instant now);
  // Whether the hubs have all that would end with this process.
  bool flushed() const { return !exchange_.has_own_messages(); }
  void close_subscribers(Instant now);  // The cluster has stopped being the source.

  // These follow commands::Host.
  bool is_backed_up(std::string_view channel, commands::Publishing publishing) const;
  std::string_view route(std::span<commands::Message> messages, std::string_view entries);
  bool pass_to_hub(const commands::Message& message, bool may_leave);
  void interest(std::string_view name, bool pattern, std::size_t subscribers);
  bool hears(std::string_view name, bool pattern, std::string_view channel) const;
  std::uint64_t undelivered(std::uint64_t through);
  std::uint64_t unheard(commands::Lanes lanes, std::uint64_t mark);
  commands::Places covered(std::string_view name, bool pattern);
  void pass_to_own_hub(const commands::Session& link, std::string_view frame);
  std::size_t audience_beyond(ShardId shard, std::string_view channel) const;

 private:
  messaging::LinkId connect(const Address& node) override;
  void send(messaging::LinkId link, std::string_view frame) override;
  std::size_t unsent(messaging::LinkId link) const override;
  void close(messaging::LinkId link) override { parts_.links.close(LinkId(link.value)); }
  bool is_open(Slot slot, bool write) override;
  bool has_lone_writes() const override { return parts_.replica.has_lone_writes(); }
  void write(Slot slot, const messaging::Change& change) override;
  void begin_round(messaging::Round round) override;
  bool matches(std::string_view pattern, std::string_view channel) const override;
  void deliver(const messaging::Post& post, messaging::Place place, Instant made_at) override;
  void miss(std::string_view name, bool pattern) override { parts_.executor.miss(name, pattern); }
  void settle(messaging::Ticket ticket, bool succeeded) override;
  void count_overflow() override { ++parts_.stats.broadcasts_dropped; }

  std::size_t on_link_input(LinkId link, std::string_view bytes) override;
  void on_link_closed(LinkId link) override;

  bool uses_exchange() const;
  void close_for_losses(Instant now);
  Connection* gateway_of(messaging::LinkId link) const;
  void follow_map(Instant now);
  void follow_shard(Instant now);
  std::optional<Slot> slot_for_messages(std::string_view entries) const;

  const Parts parts_;
  messaging::Exchange exchange_;
  bool in_cluster_ = false;
  Epoch led_;            // In which this node leads its shard, as the Exchange has been told.
  std::string entries_;  // What the Exchange has written, and the stream has yet to get.
  std::string routed_;
  std::vector<std::pair<messaging::LinkId, std::string>> from_gateways_;  // Their frames.
  ShardLosses shard_losses_;
  bool wants_turn_ = false;  // For a round that it has begun, or a client that has waited for it.
};

}  // namespace quorate::node

// What an Exchange needs from whoever drives it. No call here may call back into the Exchange, but for
// begin_round(), which may end its round at once.
#pragma once

#include "base/address.h"
#include "base/time.h"
#include "messaging/ledger.h"

namespace quorate::messaging {

// An ordered, reliable stream of frames to another node. Ids are never reused.
using LinkId = Strong<struct MessageLinkTag>;
// Numbers the rounds that an Exchange has asked its shard for.
using Round = Strong<struct MessageRoundTag>;

// Names a reply that waits for a hub. Only the host knows what its numbers mean.
struct Ticket {
  std::uint64_t client = 0;
  std::uint64_t reply = 0;  // 0 if none waits.
};

// All that a Listener needs. A gateway is no more than this.
class ListenerHost {
 public:
  virtual ~ListenerHost() = default;

  // ---- Links ----

  // Sends may follow at once. Failure arrives later, as Exchange::link_closed.
  virtual LinkId connect(const Address& node) = 0;
  virtual void send(LinkId link, std::string_view frame) = 0;  // It ignores a link that has closed.
  virtual std::size_t unsent(LinkId link) const = 0;
  virtual void close(LinkId link) = 0;  // No event follows for it.

  // ---- Clients ----

  // It was published at `made_at` or earlier, and is not for those who have subscribed since, nor for a name
  // that fails Listener::is_noted.
  virtual void deliver(const Post& post, Place place, Instant made_at) = 0;
  // Closes the subscribers of a channel or pattern, who may have missed a message.
  virtual void miss(std::string_view name, bool pattern) = 0;
  // One of the things that the reply waits for has ended. If it has failed, the reply must be in doubt.
  virtual void settle(Ticket ticket, bool succeeded) = 0;
};

class Host : public ListenerHost {
 public:
  // ---- The shard that this node leads ----

  virtual bool is_open(Slot slot, bool write) = 0;
  // Whether the shard has writes that nothing may show yet (N10).
  virtual bool has_lone_writes() const = 0;
  // Applies it to the ledger, and adds it to the shard's stream. The slot is open for writes.
  virtual void write(Slot slot, const Change& change) = 0;
  // Exchange::end_round follows once all that has been written is durable on every copy, or that is given up.
  virtual void begin_round(Round round) = 0;

  // ---- Its hubs ----

  virtual bool matches(std::string_view pattern, std::string_view channel) const = 0;
  // A hub has stopped sending on a link that is full.
  virtual void count_overflow() {}
};

}  // namespace quorate::messaging

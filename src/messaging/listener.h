// Brings one lane's messages to the subscribers of a node or gateway. It keeps its place in the lane's log,
// which messages and heartbeats advance. After any change of hub or link it resumes from that place, or
// closes its subscribers (P2).
#pragma once

#include <deque>
#include <map>

#include "messaging/audience.h"
#include "messaging/gap_detector.h"
#include "messaging/wires.h"

namespace quorate::messaging {

class Listener {
 public:
  // A subscription is confirmed without the hub once that has been silent for this long.
  static constexpr Duration kPatience = 1s;
  // Then its subscribers are closed, since this node may be cut off. A stalled link is replaced sooner.
  static constexpr Duration kLongestSilence = 6s;

  // All listeners draw on `serials`, which is the last one used.
  Listener(ListenerHost& host, Wires& wires, Lane lane, Serial& serials)
      : host_(host), wires_(wires), lane_(lane), serials_(serials) {}

  // With an id, its subscribers are on the roster (P9). It has no names at present.
  void set_id(ListenerId id) { id_ = id; }
  // Returns whether the change waits for the hub. If so, the ticket is settled later.
  bool want(std::string_view name, bool pattern, std::size_t subscribers, Ticket ticket);
  // For a change of spread. It confirms those who wait, and returns all names with their subscribers.
  std::map<Name, std::size_t> give_up_names();
  void set_role(std::optional<ShardId> leads);
  // While the hub's shard is known to be down, its silence hides nothing, and nobody waits for it.
  void set_hub_down(bool down) { hub_down_ = down; }

  // For a frame from the link that leads to the hub. Returns the hint of one that dismisses it.
  std::optional<HubAddress> take(const Frame::Body& body, Instant now);
  // The lane has another hub, or its link or hub has failed.
  void restart(bool failed, Instant now);
  void close_subscribers();
  // Returns when it is next due.
  Instant tick(Instant now);

  // It has no subscriber, and the hub knows that.
  bool is_idle() const { return wanted_.empty() && counted_ >= changed_; }
  // Whether it has all that the hub had confirmed when that serial was drawn. If not, it asks for that.
  bool catch_up(Serial since);
  // Until then, what comes for this name may have gaps, and must not reach its subscribers.
  bool is_noted(std::string_view name, bool pattern) const {
    return unnoted_.empty() || !unnoted_.contains(Name{pattern, std::string(name)});
  }
  // The subscribers of this name have had all of its messages up to here, and will have all later ones.
  Place covered(std::string_view name, bool pattern) const;

 private:
  enum class State : std::uint8_t { kApart, kStarting, kListening };
  struct Unnoted {
    Serial serial;
    std::optional<Place> owed_after;  // Where the listener was when it stopped waiting for the hub.
  };

  struct Waiting {
    Serial serial;
    Ticket ticket;
    Instant since = kNever;  // Once the hub has been seen to owe the answer.
  };

  void take(const frame::Started& started, Instant now);
  void take(const frame::Noted& noted, Instant now);
  void take(const frame::Counted& counted);
  void take(const frame::Delivery& delivery, Instant now);
  void take(const frame::Heartbeat& heartbeat, Instant now);
  void settle_through(Serial serial);
  Instant patient_until(Instant now);
  Place place() const { return detector_ ? detector_->place() : Place(); }
  void listen(Instant now);
  frame::Ask ask(Instant now);
  bool hear(Instant now);
  Instant deaf_at() const;
  void note(const frame::Noted& noted);
  void stop_waiting();

  ListenerHost& host_;
  Wires& wires_;
  const Lane lane_;
  Serial& serials_;
  ListenerId id_;
  std::optional<ShardId> leads_;
  bool hub_down_ = false;

  std::map<Name, std::size_t> wanted_;  // With their numbers of subscribers.
  std::map<Name, Unnoted> unnoted_;
  std::deque<Waiting> waiting_;
  Serial noted_ = 0;
  Serial changed_ = 0;  // Of the last change to a number of subscribers,
  Serial counted_ = 0;  // and of the last that the roster has.
  bool on_roster_ = false;
  std::optional<GapDetector> detector_;  // None until a hub has started.
  Instant last_made_at_ = Instant::min();

  State state_ = State::kApart;
  Backoff backoff_;
  Serial listen_ = 0;
  Serial asked_ = 0;
  Serial answered_ = 0;
  Instant ask_at_ = kNever;
  Instant silent_since_ = kNever;  // The hub owes an answer, and has sent nothing.
  // The same, but only what follows a round counts, since a hub that has been deposed still notes wants.
  Instant stale_since_ = kNever;
  // When its unanswered questions were put, oldest first. Some later ones may be left out.
  std::deque<std::pair<Serial, Instant>> unanswered_;
};

}  // namespace quorate::messaging

// Follows some slots of a cluster through failovers, restarts and moves. It is a plain state machine, with no
// socket, clock or thread. Each slot's changes come once and in order, until the slot is lost.
#pragma once

#include <map>

#include "replication/feed/messages.h"

namespace quorate::feed {

using LinkId = Strong<struct FeedLinkTag>;

class Reader {
 public:
  // No call here may call back into the Reader.
  class Host {
   public:
    virtual ~Host() = default;

    // Connects to the node's client port, logs in, and sends QUORATE EXPORT FEED with this argument. Each
    // bulk string that comes back is for received(). An error, or any failure, is for link_closed().
    virtual void open(LinkId link, const Address& node, const std::string& request) = 0;
    virtual void close(LinkId link) = 0;  // Later events of the link are ignored.

    virtual void take(const Batch& batch) = 0;
    // The reader has given these slots up. What came of them with a cursor still holds.
    virtual void lost(const Loss& loss) = 0;
  };

  struct Options {
    std::vector<Address> seeds;  // Nodes of the cluster, at least one.
    ClusterId cluster;           // Zero takes the first that answers.
    Duration gather{};           // As in the Request.
    Duration patience = 700ms;   // With a link that has fallen silent. A new link gets three times that.
  };

  Reader(Options options, Host& host);

  // Each adds slots that it does not have. A copy's entries are for empty slots and an empty library. A copy
  // comes from one shard, so the slots that others have are lost before its first batch.
  void copy(const SlotSet& slots) { waiting_.push_back({{slots}}); }
  void resume(const SlotSet& slots, const Cursor& cursor) { waiting_.push_back({{slots, cursor}}); }
  // Drops the copies among these slots that no node has begun in several tries, and returns their slots.
  SlotSet drop_unanswered_copies(const SlotSet& among);

  void received(LinkId link, std::string_view frame, Instant now);
  void heard(LinkId link, Instant now);  // Part of a large frame has come.
  void link_closed(LinkId link, Instant now);
  // Call it after each of the calls above. Returns when to call it again at the latest.
  Instant tick(Instant now);

  // Its slots, with cursors that go with the batches so far.
  std::vector<Part> parts() const;

 private:
  struct Waiting {
    Part part;
    std::optional<Address> node;
    Instant until{};
    unsigned tries = 0;   // Since it last had a batch.
    unsigned stalls = 0;  // How often a node has fallen silent on it since it was last current.
  };
  struct Link {
    Address node;
    std::vector<Part> parts;
    unsigned tries = 0;
    Instant give_up_at;
    bool copying = false;  // Part of a copy has come.
    bool current = false;  // A batch for all of its slots has raised their `through`.
    bool has_spoken = false;
    unsigned stalls = 0;
  };

  void take(Link& link, const Batch& batch);
  void merge_with_twin(LinkId id);
  void wait(Part part, std::optional<Address> node, const Link& last, Instant now);
  Duration patience_with(const Link& link) const;
  void learn(const Address& node);

  Options options_;
  Host& host_;
  std::deque<Address> contacts_;  // The next to ask comes first.
  std::vector<Waiting> waiting_;
  std::map<LinkId, Link> links_;
  LinkId last_link_;
};

}  // namespace quorate::feed

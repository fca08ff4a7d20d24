// Keeps this node's SharedValues in its folder, and compares them with other nodes' so that one which was
// away catches up. They hold passwords' hashes, so they go by links, which TLS can cover, and never by the
// bus.
#pragma once

#include <functional>

#include "base/random.h"
#include "cluster/routing.h"
#include "net/mailbox.h"
#include "node/folder.h"
#include "node/links/links.h"
#include "node/live/shared_values.h"
#include "os/worker.h"

namespace quorate::node {

// For the data thread.
class SharedStore final : LinkUser {
 public:
  // `doubtful`: this node may have let in logins that the cluster had revoked by then.
  using OnNews = std::function<void(const SharedValue&, bool doubtful)>;

  // Throws std::system_error if its files cannot be read. What they hold is not news.
  SharedStore(const net::Loop& loop, const Folder& folder, Links& links, OnNews on_news);

  const SharedValues& values() const { return values_; }
  void merge(const SharedValue& value);
  bool saved() const { return saved_digest_ == values_.digest(); }
  std::uint64_t saved_users() const { return saved_users_; }         // A digest of those alone.
  const std::string& save_failure() const { return save_failure_; }  // Of the last try. It keeps trying.

  // Whether it may have missed a change: from a start, a stall or a partition until it has compared again.
  bool behind(Instant now) const { return behind_ || isolated_ || now > ticked_at_ + kLongestTickGap; }

  // Whether it has every change that was complete at `since`. If not, or if it is asked for long enough, it
  // sets out to make sure, by comparing with several nodes.
  bool confirm(Instant since, Instant now);
  Instant confirmed_at() const { return confirmed_at_; }
  // For how long it has been asked that in vain.
  Duration unconfirmed_for(Instant now) const { return now - std::min(now, unconfirmed_since_); }
  bool isolated() const { return isolated_; }
  void note_unconfirmed_login(Instant now) { unconfirmed_login_at_ = now; }

  // Compares with these too, and drops any comparisons that the last call left unfinished.
  void compare_with(std::span<const Address> nodes);
  Instant tick(const cluster::Routing& routing, Instant now);  // Returns when it is next due.

 private:
  struct Outcome {
    std::uint64_t digest;
    std::uint64_t users;
    std::string failure;
  };

  static constexpr Duration kLongestTickGap = 1500ms;  // A node's turns are a second apart at most.

  Instant save(Instant now);
  void note_absence(const cluster::Routing& routing, Instant now);
  bool doubts_logins() const { return unconfirmed_login_at_ > confirmed_at_; }
  bool wants_confirmation(Instant now) const;
  void note_confirmation(const cluster::Routing& routing, Instant now);
  void compare(const cluster::Routing& routing, Instant now);
  void end_comparison(LinkId link, bool agreed);
  void send(LinkId link, unsigned step, bool with_values);
  std::size_t on_link_input(LinkId link, std::string_view bytes) override;
  void on_link_closed(LinkId link) override { end_comparison(link, false); }

  Links& links_;
  OnNews on_news_;
  SharedValues values_;
  TwinFile file_;
  std::uint64_t saved_digest_ = 0;
  std::uint64_t saved_users_ = 0;
  bool saving_ = false;
  std::string save_failure_;
  Instant save_again_at_{};
  Random random_;
  absl::flat_hash_map<LinkId, NodeId> dialled_;  // The comparisons that are under way.
  std::vector<LinkId> extra_;                    // Those of compare_with.
  std::size_t asked_ = 0;                        // Of the latest round of them.
  std::size_t agreed_ = 0;
  std::vector<NodeId> witnesses_;  // This node, and those that have answered in that round.
  std::size_t witnesses_judged_ = 0;
  Instant judge_again_at_{};
  std::optional<Instant> wide_round_;      // When it began, if it asked several and may yet confirm.
  Instant confirmed_at_ = Instant::min();  // When the last round that confirmed began.
  Instant wanted_since_ = Instant::min();
  Instant wanted_until_ = Instant::min();
  Instant unconfirmed_since_ = kNever;
  Instant unconfirmed_login_at_ = Instant::min();
  bool isolated_ = false;
  bool indispensable_ = false;  // It is in no cluster, or no majority can leave it out.
  bool behind_ = true;
  bool in_sync_ = false;
  Instant ticked_at_{};
  Instant compare_at_{};
  Duration compare_gap_;
  net::Mailbox<Outcome> outcomes_;
  os::TaskQueue saver_{"shared"};
};

}  // namespace quorate::node

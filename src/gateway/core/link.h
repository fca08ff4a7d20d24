// A connection to a node. It logs in, checks the node's cluster, and then cuts its input into whole replies.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/protocol.h"
#include "base/random.h"
#include "gateway/core/host.h"
#include "gateway/core/options.h"
#include "gateway/core/reply_room.h"
#include "gateway/core/rights.h"
#include "gateway/core/script_cache.h"
#include "gateway/core/shard_map.h"
#include "gateway/core/stats.h"
#include "resp/errors.h"
#include "resp/reply.h"
#include "resp/writer.h"

namespace quorate::gateway {

// A user's name and password, both empty for a client that has not logged in, and what the nodes made of
// them.
struct Login {
  std::string user;
  std::string password;

  Instant judged_at = Instant::min();
  std::string refusal;  // The error to give, if the last judgement was not an acceptance.
  resp::Reason reason = resp::Reason::kOther;  // Of that error.
  bool being_checked = false;
  bool needs_no_password = false;  // It is the default user's, and any other password would do as well.
  Rights rights;

  // Once its user is seen to have several passwords at one time, they are all here, its own first. Links try
  // them in turn, so clients stay logged in when theirs is removed, as they would at a node. One that is
  // refused is dropped for good.
  std::vector<std::string> passwords;
  std::size_t links =
      0;  // That are logged in. With none, it could miss being thrown out, and so loses `passwords`.

  std::string_view name() const { return user.empty() ? "default" : std::string_view(user); }
  const std::string& password_for_links() const { return passwords.empty() ? password : passwords.front(); }
  bool accepted() const { return judged_at != Instant::min() && refusal.empty(); }
};

class Link;

// What all links share.
struct Dialler {
  Dialler(Host& host, const Options& options, Stats& stats, std::string gateway_id);
  ~Dialler();

  // Closes a link, and keeps its object until the next turn, since it may be in the middle of a callback.
  void retire(std::unique_ptr<Link> link);
  // Takes a node's word for its cluster's id, and returns why the node must not be used, or nothing.
  // There is no way back from a recovery, so it follows only one that `serves` a slot, as the nodes do.
  std::string_view check_cluster(const FetchedMap& map);
  // Whether the node has lately said that its clients queue, so that it may be long in getting to any one
  // link.
  bool is_busy(const Address& node) const;
  Instant said_busy_at(const Address& node) const;
  static constexpr Duration kBusyFor = 3s;
  // A connection straight to the node has not got through. Any input on another one takes that back.
  void note_unreached(const Address& node) { unreached_since.try_emplace(node, host.now()); }
  // The same for a new connection, which a firewall may stop alone. Only input on another new one takes it
  // back.
  void note_failed_dial(const Address& node) {
    note_unreached(node);
    undialled.insert(node);
  }
  const Address& first_hop_to(const Address& node) const {
    const auto detour = detours.find(node);
    return detour != detours.end() ? detour->second : node;
  }
  // So many links are being opened to the node that a further private one must wait. Handshakes cost both
  // sides.
  bool is_crowded(const Address& node) const;
  // A link to a run that ended with its machine's power is thereby reset.
  void feel_links_to(const Address& node);
  // Whether a node must be asked for them.
  bool lacks_rights_of(const Login& login) const { return login.rights.edition() != users_edition; }
  // Each logs a line, but only so often.
  void warn_seldom(std::string_view line);
  void complain(const Address& node, std::string_view fault);

  Host& host;
  // Unlike the host's clock, it counts the gateway's own stalls, as the age of a message does.
  std::function<Instant()> real_time = [this] { return host.now(); };
  const Options& options;
  Stats& stats;
  const std::string gateway_id;
  std::string own_password = options.password;  // The latest in its file.
  // Of the first node that answered, or its successor. Nodes of any other cluster are turned down.
  ClusterSide cluster;
  // The highest that is in force there, and that this gateway knows. It is 0 until the first map.
  ProtocolLevel level = 0;
  bool recovered = false;           // The cluster has a new id, so what its old nodes said is void.
  std::uint64_t users_edition = 1;  // It rises whenever a node's users may have changed.
  std::map<std::uint64_t, Link*> open_links;
  std::map<Address, Instant> busy_until;
  std::map<Address, Instant> unreached_since;
  std::set<Address> undialled;                  // Some of those.
  std::map<Address, Address> detours;           // The node that relays new links to each of these.
  std::map<Address, std::size_t> greeting;      // Links that are not ready yet.
  std::map<Address, std::size_t> moving_feeds;  // Shard channels whose subscriptions are on their way to it.
  std::uint64_t last_link = 0;
  std::set<std::uint64_t> subscriber_links;  // Their numbers.
  // Nodes that have ended a link of a login with several passwords, since the last turn.
  std::vector<std::pair<std::shared_ptr<Login>, Address>> hang_ups;
  std::function<void(const Login& login, std::string_view push)> invalidate;
  ReplyRoom reply_room;
  ScriptCache scripts;
  std::function<void(std::uint64_t client)> close_for_memory = [](std::uint64_t) {};
  bool missed_invalidations = false;  // Since the last turn, so clients must drop all that they cache.
  std::vector<std::unique_ptr<Link>> retired;
  Instant quiet_until = Instant::min();
};

class Link : SocketUser {
 public:
  // With `watches`, the node pushes changes of its shard.
  Link(Dialler& dialler, Address node, std::shared_ptr<Login> login, resp::Protocol protocol,
       bool watches = false, const Address* first_hop = nullptr, bool stale_reads = false);
  Link(const Link&) = delete;
  virtual ~Link() { close(); }

  std::uint64_t number() const { return number_; }  // Rises with each link.
  const Address& node() const { return node_; }
  const Address& first_hop() const { return first_hop_; }  // The node, or another that relays the link.
  // Nothing may be sent before this: if the login failed, it would run as the default user.
  bool ready() const { return socket_ != nullptr && greetings_left_ == 0; }
  bool borrows_for(const Login& login) const { return login_.get() == &login && password_ != login.password; }
  bool slow_to_greet(Instant now) const;
  bool garbled() const { return garbled_; }
  // What the node was told that this link speaks.
  ProtocolLevel level() const { return level_; }
  // Tells the node of the level that is now in force. That brings one reply.
  void raise_level();
  // For the error reply that on_reply() has been given: the node's code for it, or else what its words say.
  resp::Reason reason_of(std::string_view reply) const { return code_ ? *code_ : resp::reason_of(reply); }
  bool has_code() const { return code_.has_value(); }  // No script can have made the error up.
  // When the node last sent anything, or else when the link was dialled.
  Instant heard_at() const { return heard_at_; }

  resp::Buffer& output() { return socket_->output(); }
  std::size_t unsent_bytes() const { return socket_->unsent_bytes(); }
  void flush() { socket_->flush(); }
  bool is_unacknowledged() const { return socket_->is_unacknowledged(); }
  // Sends a blank line, which a node ignores.
  void feel();
  // A link that is cut looks the same as one whose node has nothing to push. These two are for a link
  // that is owed no reply, and return false if it must be given up.
  // This asks the node now and then. Only its own answer counts, since a relay or a frozen node's kernel
  // acknowledges packets too. No callback gets that answer.
  bool question_while_idle(Instant now);
  // This also feels it after each idle second, and gives up if the last try is still unacknowledged.
  bool feel_while_idle(Instant now);
  static constexpr Duration kLongestSilence = 6s;
  void send(std::initializer_list<std::string_view> command);
  // No callback follows.
  void close();
  // Closes it as if it had broken.
  void fail(std::string_view why, bool denied = false);
  // The same, because what the node sent cannot be the reply that is due.
  void fail_garbled();
  // Returns whether the gateway has the memory for a reply of this size. If not, it closes that client.
  bool admit_reply(std::uint64_t client, std::size_t bytes) const;

 protected:
  virtual void on_ready() = 0;
  virtual void on_reply(std::string_view reply) = 0;  // Or a push.
  // It is closed. `denied` says that `why` is the node's error for the login.
  virtual void on_lost(std::string_view why, bool denied) = 0;
  // The id of the client for whom the reply or push that begins so is meant, or zero.
  virtual std::uint64_t recipient(std::string_view /*beginning*/) const { return 0; }

 private:
  std::size_t on_input(std::string_view bytes) override;
  void on_end_of_input() override;
  void on_broken(std::string_view why) override;
  void note_hang_up();
  void forget_socket();
  void end_greeting();
  void log_in();
  void greet();
  void say_hello();
  void take_greeting(std::string_view reply);

  Dialler& dialler_;
  const std::uint64_t number_;
  const Address node_;
  const Address first_hop_;
  const std::shared_ptr<Login> login_;
  const std::string password_;
  const resp::Protocol protocol_;
  const bool stale_reads_;
  const bool watches_;
  ProtocolLevel level_;
  Socket* socket_;
  int greetings_left_;
  int relay_replies_left_ = 0;  // They come before the greetings.
  bool garbled_ = false;
  std::optional<resp::Reason> code_;
  Instant heard_at_;
  Instant felt_at_{};
  std::optional<Instant> questioned_at_;  // Until the answer.
  resp::ReplyScanner scanner_;
  std::size_t unfinished_bytes_ = 0;  // As the ReplyRoom has counted them.
};

// How long to wait before dialling a node again: briefly at first, and then for longer.
class Backoff {
 public:
  bool allows(Instant now) const { return now >= until_; }
  bool failing() const { return pause_ > Duration::zero(); }
  void fail(Instant now, Duration longest) {
    if (!allows(now)) return;
    pause_ = std::min(std::max<Duration>(2 * pause_, 5ms), longest);
    until_ = now + pause_;
  }

 private:
  Duration pause_{};
  Instant until_ = Instant::min();
};

// The text of an error reply, without its '-' and line end.
inline std::string_view error_text(std::string_view reply) { return reply.substr(1, reply.size() - 3); }

}  // namespace quorate::gateway

// Keeps the map up to date. It holds a link to every node, over which the node pushes changes of its own
// shard, and now and then it fetches the whole map from one of them.
#pragma once

#include <map>
#include <memory>

#include "gateway/core/link.h"
#include "gateway/core/shard_map.h"

namespace quorate::gateway {

class Directory {
 public:
  Directory(Dialler& dialler, ShardMap& map, std::uint64_t seed);
  ~Directory();

  // Something suggests that the map is old.
  void refresh() { suspicious_ = true; }
  // A login that a node has accepted, which serves if the present one does not.
  void offer(std::shared_ptr<Login> login);
  // A node has refused its login on another link. Its own links stay logged in, and so would not show that.
  void note_denial() { denied_ = true; }
  // It tries this one for its own user, once the login in use is refused.
  void use_password(std::string password);
  // A node drawn at random, from those that have answered if there are any.
  Address some_node();
  bool lists(const Address& node) const { return nodes_.contains(node); }
  bool is_in_touch_with(const Address& node) const;
  const std::shared_ptr<Login>& login() const { return login_; }
  bool in_touch() const;
  // Makes it the map's home, if it serves and its primary can be reached.
  bool move_home(ShardIndex shard);
  // No node accepts its login, so it must wait for a client's.
  bool locked_out() const { return denied_ && !in_touch(); }

  // Returns when it is next due.
  Instant turn(Instant now);

 private:
  class Watch;
  struct Node {
    std::unique_ptr<Watch> link;
    Backoff backoff;
  };

  void change_login();
  void tend_links(Instant now);
  void fetch(Instant now);
  std::vector<Watch*> answering() const;
  void take(Watch& link, std::string_view bytes);
  void lose(Watch& link, std::string_view why, bool denied);

  Dialler& dialler_;
  ShardMap& map_;
  Random random_;
  std::shared_ptr<Login> login_;
  std::shared_ptr<Login> spare_login_;
  std::shared_ptr<Login> untried_own_login_;
  bool denied_ = false;
  std::map<Address, Node> nodes_;
  std::uint64_t followed_version_ = 0;
  bool had_map_ = false;
  bool was_adrift_ = true;  // It has had no link on which to hear that users changed.
  bool suspicious_ = false;
  Instant fetched_at_ = Instant::min();
  Instant home_failing_since_ = kNever;
  Instant next_tending_ = Instant::min();
};

}  // namespace quorate::gateway

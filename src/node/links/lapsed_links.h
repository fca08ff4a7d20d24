// Ends the links that a thief of a cluster secret may have opened, once that secret is dropped.
//
// Closing every link of that time would disturb a healthy cluster. So the node in whose name each was opened
// is asked, over a link that proves the new secret, whether it holds the other end.
#pragma once

#include <map>
#include <vector>

#include "node/links/links.h"

namespace quorate::node {

class LapsedLinks final : LinkUser {
 public:
  explicit LapsedLinks(Links& links) : links_(links) { links.set_user(Purpose::kVouch, *this); }

  void doubt_all();  // Call it when a secret has been dropped.
  // Returns when it is next due.
  Instant tick(const cluster::Routing& routing, Instant now);

 private:
  struct Question {
    NodeId peer;
    std::vector<LinkId> links;
  };

  void ask(const cluster::Routing::Node& peer, std::vector<LinkId> links);
  std::size_t answer(LinkId link, std::string_view bytes);
  std::size_t on_link_input(LinkId link, std::string_view bytes) override;
  void on_link_closed(LinkId link) override { questions_.erase(link); }

  Links& links_;
  std::map<LinkId, Links::Description> doubted_;
  std::map<LinkId, Question> questions_;  // By the link that carries each.
  Instant ask_at_{};
};

}  // namespace quorate::node

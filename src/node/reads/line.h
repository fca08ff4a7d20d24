// A link to one primary, and the requests on it that await their answers.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "node/clients/connection.h"
#include "node/reads/frames.h"

namespace quorate::node::reads {

// A request that a primary has put off, or that could not be sent, is offered again after this long.
inline constexpr Duration kRetryAfter = 5ms;
// Answers nothing, so that the client's request is offered again then.
LateAnswer retry_soon(Instant now);

struct Exchange {
  std::optional<Answer> answer;
  std::string replies;
  bool lost = false;  // With its link. It then has an empty answer.
};

class Line {
 public:
  explicit Line(Links& links) : links_(links) {}

  // It dials the node if it has no link.
  std::shared_ptr<const Exchange> send(const Address& node, const Request& head, std::string_view body);
  bool is_open() const { return static_cast<bool>(link_); }
  bool has_answered() const { return answered_; }  // On the present link.
  bool owns(LinkId link) const { return link == link_; }
  std::size_t receive(std::string_view bytes);
  void close();

 private:
  Links& links_;
  LinkId link_;
  bool answered_ = false;
  std::deque<std::shared_ptr<Exchange>> exchanges_;
};

// One line to each node that has been asked. None is ever removed, since questions point to them.
class Lines {
 public:
  explicit Lines(Links& links) : links_(links) {}

  Line& to(const Address& node) { return lines_.try_emplace(node, links_).first->second; }
  Line* find(LinkId link);  // Null unless the link is one of these.

 private:
  Links& links_;
  std::map<Address, Line> lines_;
};

}  // namespace quorate::node::reads

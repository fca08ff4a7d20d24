// What is wrong at this node: whatever refuses its clients or endangers a promise. Each problem goes to the
// log, the metrics and the cluster's status from here. It belongs to the data thread.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>

namespace quorate::node {

class Health {
 public:
  enum class Reach {
    kCluster,  // Gossip carries it to every node's status.
    kNode,     // Each node's status works it out from the map.
  };
  struct Problem {
    std::string text;
    Reach reach;
  };

  // `text` goes on from "This node", as in "is out of memory". An empty one ends the problem. Every change is
  // logged and gossiped, so the text must hold no running count.
  void set(std::string_view kind, std::string text, Reach reach = Reach::kCluster);

  const std::map<std::string, Problem, std::less<>>& problems() const { return problems_; }

 private:
  std::map<std::string, Problem, std::less<>> problems_;
};

}  // namespace quorate::node

// The model's commands.
#pragma once

#include "check/model.h"

namespace quorate::check {

// Walks through every combination of the choices that a server is free to make during one operation.
class Choices {
 public:
  std::size_t pick(std::size_t options) {
    if (used_ == made_.size()) made_.push_back({0, options});
    return made_[used_++].taken;
  }
  // Prepares the next combination. False when there is none.
  bool advance() {
    while (!made_.empty() && ++made_.back().taken == made_.back().options) made_.pop_back();
    used_ = 0;
    return !made_.empty();
  }

 private:
  struct Choice {
    std::size_t taken;
    std::size_t options;
  };
  std::vector<Choice> made_;
  std::size_t used_ = 0;
};

struct Execution {
  State& state;
  Choices& choices;
  Instant earliest;  // The bounds on what the server's clock shows.
  Instant latest;
};

// Changes the state and returns the reply.
std::string execute(Execution& execution, const Command& command);

}  // namespace quorate::check

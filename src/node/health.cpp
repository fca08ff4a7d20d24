#include "node/health.h"

#include "os/log.h"

namespace quorate::node {

void Health::set(std::string_view kind, std::string text, Reach reach) {
  const auto found = problems_.find(kind);
  if (text == (found == problems_.end() ? std::string_view() : found->second.text)) return;
  if (text.empty()) {
    os::log_info("This is no longer so: this node {}", found->second.text);
    problems_.erase(found);
  } else {
    os::log_warning("This node {}", text);
    problems_.insert_or_assign(std::string(kind), Problem{std::move(text), reach});
  }
}

}  // namespace quorate::node

#include "node/reads/line.h"

namespace quorate::node::reads {

LateAnswer retry_soon(Instant now) {
  return [retry_at = now + kRetryAfter](resp::Writer&, Instant later) {
    return later < retry_at ? std::optional(retry_at) : std::nullopt;
  };
}

std::shared_ptr<const Exchange> Line::send(const Address& node, const Request& head, std::string_view body) {
  if (!link_) link_ = links_.connect(node, Purpose::kReads);
  reads::send(links_, link_, head, body);
  return exchanges_.emplace_back(std::make_shared<Exchange>());
}

std::size_t Line::receive(std::string_view bytes) {
  std::string_view rest = bytes;
  while (const auto frame = take_frame<Answer>(rest)) {
    if (!frame->head || exchanges_.empty()) {
      close();
      return bytes.size();
    }
    *exchanges_.front() = {frame->head, std::string(frame->body)};
    exchanges_.pop_front();
    answered_ = true;
  }
  return bytes.size() - rest.size();
}

void Line::close() {
  links_.close(std::exchange(link_, {}));
  for (const auto& exchange : std::exchange(exchanges_, {})) *exchange = {.answer = Answer(), .lost = true};
  answered_ = false;
}

Line* Lines::find(LinkId link) {
  const auto found = std::ranges::find_if(lines_, [&](const auto& entry) { return entry.second.owns(link); });
  return found == lines_.end() ? nullptr : &found->second;
}

}  // namespace quorate::node::reads

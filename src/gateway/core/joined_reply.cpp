#include "gateway/core/joined_reply.h"

#include <algorithm>

namespace quorate::gateway {

JoinedReply::JoinedReply(std::vector<std::string> parts) : parts_(std::move(parts)) {
  for (const std::string& part : parts_) parts_bytes_ += part.size();
}

void JoinedReply::take(resp::Buffer& out, std::size_t most) {
  for (most = std::min(most, size()); most > 0;) {
    const std::size_t own_until = next_quote_ < quotes_.size() ? quotes_[next_quote_].at : own_.size();
    std::string_view bytes = own_.view().substr(own_taken_, std::min(most, own_until - own_taken_));
    own_taken_ += bytes.size();
    if (bytes.empty()) {
      std::string_view& quoted = quotes_[next_quote_].bytes;
      bytes = quoted.substr(0, most);
      quoted.remove_prefix(bytes.size());
      quoted_bytes_ -= bytes.size();
      if (quoted.empty()) ++next_quote_;
    }
    out.append(bytes);
    most -= bytes.size();
  }
}

void Joiner::quote(std::string_view bytes) {
  if (bytes.size() <= sizeof(JoinedReply::Quote)) return raw(bytes);
  reply_.quotes_.push_back({mark(), bytes});
  reply_.quoted_bytes_ += bytes.size();
}

}  // namespace quorate::gateway

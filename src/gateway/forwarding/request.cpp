#include "gateway/forwarding/request.h"

namespace quorate::gateway {
namespace {

constexpr std::size_t kLargestKeptBuffer = 4 << 10;

void empty_out(std::string& text) {
  text.capacity() > kLargestKeptBuffer ? std::string().swap(text) : text.clear();
}

}  // namespace

void Request::take_back() {
  attempt = Behind();
  for (Request* next = later; next != nullptr; next = next->later) {
    if (next->sent() == nullptr || std::exchange(next->sent()->overtaken, true)) break;
  }
}

void Request::forget_attempts() {
  attempt = Behind();
  last_send = {};
  trouble = {};
  large_reply = {};
  dialled = 0;
}

Command& Requests::blank() {
  if (free_.empty()) return all_.emplace_back();
  Request& request = *free_.back();
  free_.pop_back();
  return request;
}

void Requests::free(Request& request) {
  Command& command = request;
  if (command.pinned_shard != kNoShard) {
    command.slots = {};
    command.pinned_node.reset();
  }
  static_cast<CommandTraits&>(command) = {};
  command.expectation.clear();
  command.scripts.clear();
  command.caller.clear();
  empty_out(command.preamble);
  empty_out(command.arguments);
  request.forget_attempts();
  request.earlier = request.later = nullptr;
  request.error.reason = resp::Reason::kOther;
  request.error.text.clear();
  request.place = request.poll_number = 0;
  free_.push_back(&request);
}

}  // namespace quorate::gateway

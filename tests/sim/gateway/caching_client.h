// A gateway's client that keeps the counters which it has read, until it is told to drop them.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "resp/reply.h"
#include "resp/writer.h"
#include "sim/gateway/wire.h"

namespace quorate::sim::gateways {

class CachingClient final : public gateway::SocketUser {
 public:
  explicit CachingClient(Wire& wire) : wire_(wire) { wire.user = this; }

  void send(std::vector<std::string> command) {
    resp::Writer(wire_.output()).bulks(command);
    wire_.flush();
    awaited_.push_back(std::move(command));
  }
  bool waiting() const { return !awaited_.empty(); }

  std::map<std::string, std::string> values;
  std::string heard;  // Each invalidated key, or "*" for a null, and then a space.
  resp::Reply last_reply;

 private:
  std::size_t on_input(std::string_view bytes) override {
    std::string_view left = bytes;
    for (resp::Reply reply; resp::read_reply(left, reply) == resp::ReadStatus::kComplete; reply = {})
      reply.type == resp::Type::kPush ? invalidate(reply.elements.at(1)) : take(reply);
    return bytes.size() - left.size();
  }
  void on_end_of_input() override { wire_.drop(); }
  void on_broken(std::string_view /*why*/) override {}

  void invalidate(const resp::Reply& keys) {
    if (keys.is_null()) values.clear(), heard += "* ";
    for (const resp::Reply& key : keys.elements) values.erase(key.text), heard += key.text + " ";
  }
  void take(const resp::Reply& reply) {
    const std::vector<std::string> command = std::move(awaited_.at(0));
    awaited_.pop_front();
    last_reply = reply;
    const std::string& key = command.back();
    if (reply.is_error()) {
      values.erase(key);
    } else if (command[0] == "GET") {
      values[key] = reply.text;
    } else if (command[0] == "INCR" && values.contains(key)) {
      values[key] = std::to_string(reply.integer);
    }
  }

  Wire& wire_;
  std::deque<std::vector<std::string>> awaited_;
};

}  // namespace quorate::sim::gateways

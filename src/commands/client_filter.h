// The filters of CLIENT LIST and CLIENT KILL, for nodes and gateways alike.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "commands/arguments.h"
#include "resp/request_parser.h"
#include "resp/writer.h"

namespace quorate::commands {

struct ListedClient {
  std::uint64_t id;
  std::function<std::string()> peer;  // Each address may cost a system call.
  std::function<std::string()> local;
  std::string_view user;
  std::string_view name;
  std::int64_t age_seconds;
  bool subscribed;
  bool is_caller;
};

class ClientFilter {
 public:
  // From the command's third word on, which must outlive it. Returns none after replying with an error.
  static std::optional<ClientFilter> read(resp::Args args, bool skips_caller, resp::Writer& reply);

  bool passes(const ListedClient& client) const;

 private:
  using Test = std::function<bool(const ListedClient&)>;

  static Test read_test(resp::Args args, std::size_t& index, resp::Writer& reply);

  std::vector<Test> tests_;
  bool skips_caller_ = false;
};

}  // namespace quorate::commands

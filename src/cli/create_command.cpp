// quorate create.
#include <fmt/core.h>

#include <memory>

#include "cli/target.h"
#include "tools/admin/create.h"

namespace quorate::cli {
namespace {

struct CreateOptions {
  std::vector<std::string> nodes;
  unsigned shards = 0;
  unsigned replicas = 2;
  unsigned timeout_seconds = 60;
  // It lets an installer repeat the command. It is off by default, since a person who names a node of another
  // cluster should get an error (journal/decisions/kubernetes.md).
  bool if_absent = false;
  client::AccessSettings access;
};

int create(const CreateOptions& options) {
  const client::Access access = client::Access::load(options.access);
  const std::chrono::seconds timeout(options.timeout_seconds);
  std::vector<Address> nodes;
  for (const std::string& node : options.nodes) nodes.push_back(client::parse_address(node));

  if (const auto member = options.if_absent ? tools::find_member(nodes, access, timeout) : std::nullopt) {
    fmt::print("{} is already in a cluster, so nothing was changed.\n", member->text());
    return 0;
  }
  for (const std::string& warning :
       tools::create_cluster(nodes, options.shards, options.replicas, access, timeout)) {
    fmt::print("Warning: {}\n", warning);
  }
  tools::wait_until_serving(nodes, access, timeout);
  fmt::print("Ready: every slot is served. See: quorate status {}\n", options.nodes.front());
  return 0;
}

Action define_create(Arguments& arguments) {
  auto options = std::make_shared<CreateOptions>();
  arguments.required("nodes", options->nodes, "HOST:PORT of each node. None may be in a cluster yet");
  arguments.optional("--replicas", options->replicas, "Replicas of each primary").within(0, 8);
  arguments
      .optional("--shards", options->shards, "Shards, or 0 for as many as fit. Nodes left over are spares")
      .within(0, 9999);
  arguments
      .optional("--timeout", options->timeout_seconds,
                "Seconds to wait for the nodes to start, and then for the slots to be served")
      .within(1, 86400);
  arguments.flag("--if-absent", options->if_absent,
                 "Succeed and change nothing if any of the nodes is in a cluster, even if others are away");
  declare_access(arguments, options->access);
  return [options] { return create(*options); };
}

const Subcommand kCreate("create", "Form a cluster from running nodes", define_create);

}  // namespace
}  // namespace quorate::cli

#include "tools/local/local_gateway.h"

#include <fmt/core.h>

#include <csignal>

#include "base/log_words.h"
#include "os/text_file.h"
#include "tools/local/process.h"

namespace quorate::tools {

LocalGateway::LocalGateway(LocalCluster& cluster, const Address& address) {
  std::vector<std::string> command{cluster.plan().program, "gateway", "--bind",
                                   address.host,           "--port",  std::to_string(address.port)};
  for (const LocalNode& node : cluster.nodes())
    command.insert(command.end(), {"--join", node.address.text()});
  for (const std::string& setting : cluster.plan().settings) {
    const bool secure = cluster.access().credentials.tls() && setting.starts_with("tls-") &&
                        setting.find("-file=") != std::string::npos;
    if (secure || setting.starts_with("password-file=")) command.push_back("--" + setting);
  }
  const std::filesystem::path log = cluster.plan().dir / fmt::format("gateway-{}.log", address.port);
  std::filesystem::remove(log);
  pid_ = spawn(command, log, true);
  while (os::read_text_file(log).find(log_words::kIsListening) == std::string::npos) {
    if (wait_for_exit(pid_, 10ms)) throw std::runtime_error("the gateway stopped: " + last_line(log));
  }
}

LocalGateway::~LocalGateway() {
  ::kill(pid_, SIGTERM);
  if (wait_for_exit(pid_, 2s)) return;
  ::kill(pid_, SIGKILL);
  wait_for_exit(pid_, 10s);
}

}  // namespace quorate::tools

#include <sys/resource.h>

#include <csignal>
#include <cstdio>

#include "cli/subcommand.h"

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);

  // Nodes and load generators hold thousands of connections.
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &descriptors);

  return quorate::cli::run(argc, argv);
}

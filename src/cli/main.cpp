#include <csignal>
#include <cstdio>

#include "cli/subcommand.h"
#include "os/socket.h"

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  quorate::os::raise_descriptor_limit();
  return quorate::cli::run(argc, argv);
}

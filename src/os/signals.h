// Lets an event loop hear of SIGTERM and SIGINT.
#pragma once

#include <sys/signalfd.h>

#include <csignal>

#include "os/fd.h"

namespace quorate::os {

// Blocks them, so call it before any other thread starts. Each makes the descriptor readable.
inline Fd take_stop_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  ::sigaddset(&signals, SIGINT);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return Fd(checked(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "watching for signals"));
}

}  // namespace quorate::os

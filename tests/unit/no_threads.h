// While it lives, the process can start no thread.
#pragma once

#include <pthread.h>

#include <cstddef>

namespace quorate {

class NoThreads {
 public:
  NoThreads() {
    ::pthread_getattr_default_np(&usual_);
    pthread_attr_t impossible;
    ::pthread_attr_init(&impossible);
    ::pthread_attr_setstacksize(&impossible, std::size_t{1} << 60);
    ::pthread_setattr_default_np(&impossible);
  }
  ~NoThreads() { ::pthread_setattr_default_np(&usual_); }

 private:
  pthread_attr_t usual_{};
};

}  // namespace quorate

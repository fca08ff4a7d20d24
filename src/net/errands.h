// Takes calls that may block, such as any call on a file, off the thread that runs a Loop.
#pragma once

#include <functional>
#include <future>
#include <memory>

#include "net/mailbox.h"
#include "os/worker.h"

namespace quorate::net {

// Errands run in order on one thread, so a file that hangs holds up the later ones.
class Errands {
 public:
  Errands(const Loop& loop, const char* name) : ended_(loop), worker_(name) {}

  // `work` must own all that it uses. finish() later gives `then` a future with its result or exception.
  template <typename Work, typename Then>
  void run(Work work, Then then) {
    auto task = std::make_shared<std::packaged_task<std::invoke_result_t<Work>()>>(std::move(work));
    worker_.post([this, task, then = std::move(then)] {
      (*task)();
      ended_.post([task, then] { then(task->get_future()); });
    });
  }

  // Call it in every turn of the loop.
  void finish() {
    for (const std::function<void()>& then : ended_.collect()) then();
  }

 private:
  Mailbox<std::function<void()>> ended_;
  os::TaskQueue worker_;
};

}  // namespace quorate::net

// One request's way from its turn to its reply. Whatever refuses a request at a node ends here, so this is
// the only place that says whether a request ran (S23).
//
// A request with ONCE starts out in doubt, since an earlier attempt may have run. Only two things end that
// doubt: a source's primary finds its tokens absent, or its handler gives it its own reply.
#pragma once

#include "commands/executor.h"

namespace quorate::commands {

class Attempt {
 public:
  // Make it just before the request runs or is refused. It looks for the tokens then, since an EXEC takes its
  // transaction's with it.
  Attempt(Executor& executor, Session& session, const Prepared& request, resp::Buffer& out)
      : executor(executor), session(session), request(request), out(out) {
    if (request.command != nullptr && request.command->group == Group::kTransactions) [[unlikely]]
      look_for_tokens();
  }

  // For a request that the server or its tag keeps from the handlers. A gateway does not take the error for
  // the request's reply, and gets its reason's number. Returns the reason that was told.
  resp::Reason turn_away(const resp::Refusal& cause);
  // For any other refusal. It takes the place of whatever has been written since `start`.
  void decline(const resp::Refusal& cause, std::size_t start);
  // The same, but an EXEC gets EXECABORT before the cause.
  void refuse(const resp::Refusal& cause, std::size_t start);
  // The request's handler has returned, and has written its reply since `start`, unless it has declined.
  void end_run(std::size_t start);
  // For a gateway's request that has been answered before under its tag.
  void replay(std::string_view stored);
  // The reply says nothing of earlier attempts, as QUEUED does not, or repeats what was said of them.
  void pass(resp::Fate fate) { fate_ = fate, has_once_ = false; }

  resp::Fate fate() const { return fate_; }
  bool has_once() const { return has_once_; }

  Executor& executor;
  Session& session;
  const Prepared& request;
  resp::Buffer& out;

 private:
  void look_for_tokens();
  bool is_absent(Slot slot, std::string_view token) const;

  resp::Fate fate_ = resp::Fate::kNotRun;
  bool has_once_ = false;
  bool ends_transaction_ = false;
};

}  // namespace quorate::commands

#include "net/handshakes.h"

#include <algorithm>

#include "net/stream.h"
#include "os/processors.h"

namespace quorate::net {
namespace {

constexpr unsigned kMostHandshakeThreads = 4;
// Enough to keep a thread at work through one turn of a busy loop.
constexpr std::size_t kStepsForAThread = 3;

}  // namespace

Handshakes::Handshakes(const Loop& loop)
    : finished_(loop), threads_(std::clamp(os::usable_processors() / 2, 1U, kMostHandshakeThreads)) {}

void Handshakes::turn() {
  for (const auto& [thread, step] : finished_.collect()) {
    --thread->steps;
    if (step->stream != nullptr) step->stream->end_handshake_step();
  }
  for (; !waiting_.empty(); waiting_.pop_front()) {
    Thread& thread = *std::ranges::min_element(threads_, {}, &Thread::steps);
    if (thread.steps == kStepsForAThread) return;
    const std::shared_ptr<HandshakeStep> step = waiting_.front().lock();
    if (!step) continue;
    ++thread.steps;
    thread.queue.post([this, &thread, step] {
      step->succeeded = step->session->decrypt(step->input, step->plain);
      finished_.post({&thread, step});
    });
  }
}

}  // namespace quorate::net

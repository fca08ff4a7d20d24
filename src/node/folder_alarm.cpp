#include "node/folder_alarm.h"

namespace quorate::node {

void FolderAlarm::check() {
  if (searching_ || !std::exchange(expected_, false)) return;
  searching_ = true;
  errands_.run(std::bind_front(search_, folder_), [this](std::future<std::string> found) {
    searching_ = false;
    try {
      const std::string problem = found.get();
      expected_ |= !problem.empty();
      health_.set(kind_, problem);
    } catch (const std::system_error&) {
      expected_ = true;  // The problem stays as it is. A disk that cannot be read raises others.
    }
  });
}

}  // namespace quorate::node

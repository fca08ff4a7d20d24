#include "node/clients/slots_file.h"

#include "os/log.h"
#include "os/text_file.h"
#include "os/whole_file.h"
#include "storage/posix_file_system.h"

namespace quorate::node {
namespace {

const std::string kSlotsName = "slots";
const std::string kUnfinishedSlotsName = "slots.new";

void save_slots(const std::filesystem::path& folder, const SlotSet& slots) {
  storage::PosixFileSystem files(folder);
  const std::unique_ptr<storage::File> file = files.create(kUnfinishedSlotsName);
  file->write(0, slots.text() + '\n');
  file->sync();
  files.rename(kUnfinishedSlotsName, kSlotsName);
  files.sync_names();
}

}  // namespace

SlotsFile::SlotsFile(std::filesystem::path folder, net::Errands& errands)
    : folder_(std::move(folder)), errands_(errands) {
  const std::string path = folder_ / kSlotsName;
  try {
    if (const auto text = os::read_file_if_present(path)) saved_ = parse_slots(os::trimmed(*text));
  } catch (const std::invalid_argument&) {
    os::log_warning("{} is damaged, so a scan at this node lists every slot. Delete it and restart", path);
    saved_ = SlotSet::all();
  }
}

void SlotsFile::add(const SlotSet& slots) {
  const SlotSet all = saved_ | slots;
  if (all == saved_ || std::exchange(saving_, true)) return;
  errands_.run(std::bind_front(save_slots, folder_, all), [this, all](std::future<void> saved) {
    saving_ = false;
    try {
      saved.get();
      saved_ = all;
    } catch (const std::system_error&) {
      // The next call tries again. A disk that cannot be written raises other problems.
    }
  });
}

}  // namespace quorate::node

#include "node/clients/slots_file.h"

#include "os/log.h"
#include "os/text_file.h"
#include "os/whole_file.h"

namespace quorate::node {

SlotSet read_slots_file(const std::filesystem::path& folder) {
  const std::string path = folder / "slots";
  try {
    const auto text = os::read_file_if_present(path);
    return text ? parse_slots(os::trimmed(*text)) : SlotSet();
  } catch (const std::invalid_argument&) {
    os::log_warning("{} is damaged, so a scan at this node lists every slot. Delete it and restart", path);
    return SlotSet::all();
  }
}

}  // namespace quorate::node

#include "node/damage_alarm.h"

#include <fmt/core.h>

#include "cluster/state/vitals.h"
#include "storage/posix_file_system.h"

namespace quorate::node {

void DamageAlarm::check(const std::filesystem::path& folder) try {
  if (looked_ && (!found_ || std::filesystem::exists(*found_))) return;
  const std::optional<storage::DamagedFiles> files = storage::latest_damaged_files(folder);
  looked_ = true;
  found_ = files ? std::optional(files->folder) : std::nullopt;
  health_.set(
      cluster::Vitals::kDamaged,
      files ? fmt::format("found damage: {}. Move or delete {}", files->report, found_->string()) : "");
} catch (const std::system_error&) {
  // The problem stays as it is. A disk that cannot be read raises others.
}

}  // namespace quorate::node

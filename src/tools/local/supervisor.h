// Watching over a local cluster: the life of `quorate up` once the nodes serve.
#pragma once

#include <filesystem>

#include "os/fd.h"
#include "tools/local/local_cluster.h"

namespace quorate::tools {

// Makes this process the one that looks after `dir`, while the result is open. Throws if another does.
os::Fd take_charge(const std::filesystem::path& dir);

// Asks the process in charge of `dir`, if there is one, to stop its cluster, and waits for it to end.
void dismiss(const std::filesystem::path& dir);

// Reports nodes that end, until os::interrupted(). With `restart`, it also starts again any node that has
// ended or has long stopped answering, so that clients which keep talking to that address get redirected.
void watch(LocalCluster& cluster, bool restart);

}  // namespace quorate::tools

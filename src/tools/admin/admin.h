// The client's side of the administration verbs. docs/dev/admin-api.md describes their JSON.
#pragma once

#include <nlohmann/json.hpp>

#include "client/client.h"

namespace quorate::tools {

using Json = nlohmann::ordered_json;

// Sends `QUORATE verb arguments`. Throws RefusedError or ConnectionError.
Json administer(client::Client& client, const std::string& verb, const Json& arguments = nullptr);

}  // namespace quorate::tools

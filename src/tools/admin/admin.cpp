#include "tools/admin/admin.h"

namespace quorate::tools {

Json administer(client::Client& client, const std::string& verb, const Json& arguments) {
  client::Command command{"QUORATE", verb};
  if (!arguments.is_null()) command.push_back(arguments.dump());
  Json answer = Json::parse(client.demand(command).text, nullptr, /*allow_exceptions=*/false);
  if (answer.is_discarded())
    throw client::RefusedError(client.address().text() + ": " + verb + " gave no JSON");
  return answer;
}

}  // namespace quorate::tools

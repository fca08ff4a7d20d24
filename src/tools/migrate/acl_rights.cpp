#include "tools/migrate/acl_rights.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace quorate::migrate {

UserRights users_at(client::Client& server) {
  UserRights users;
  for (const resp::Reply& line : server.demand({"ACL", "LIST"}).elements) {
    const std::vector<std::string> words = absl::StrSplit(line.text, ' ');
    Rights& rights = users[words.at(1)];
    bool in_selectors = false;
    for (const std::string& word : words | std::views::drop(2)) {
      in_selectors |= word.starts_with('(');
      if (in_selectors || word.starts_with('+') || word.starts_with('-')) rights.push_back(word);
    }
  }
  return users;
}

Rights rules_of_caller(client::Client& server) {
  const std::string start = fmt::format("user {} ", server.demand({"ACL", "WHOAMI"}).text);
  for (const resp::Reply& line : server.demand({"ACL", "LIST"}).elements) {
    if (line.text.starts_with(start)) return absl::StrSplit(line.text.substr(start.size()), ' ');
  }
  throw client::RefusedError(server.address().text() + " no longer has the command's user");
}

Command setting(const std::string& user, const Rights& rights) {
  Command request{"ACL", "SETUSER", user, "clearselectors"};
  request.insert(request.end(), rights.begin(), rights.end());
  return request;
}

Rights in_fixed_order(Rights rights) {
  const auto stays = [](const std::string& rule) { return rule.find_first_of("@(") != std::string::npos; };
  for (auto first = rights.begin(); first != rights.end();) {
    const auto end = std::find_if(first, rights.end(), stays);
    std::sort(first, end);
    first = std::find_if_not(end, rights.end(), stays);
  }
  return rights;
}

}  // namespace quorate::migrate

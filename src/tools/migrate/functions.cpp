#include "tools/migrate/functions.h"

#include <fmt/core.h>

namespace quorate::migrate {

Libraries libraries_of(client::Client& primary) {
  Libraries libraries;
  for (const resp::Reply& library : primary.demand({"FUNCTION", "LIST", "WITHCODE"}).elements) {
    std::map<std::string_view, std::string> fields;
    for (std::size_t i = 0; i + 1 < library.elements.size(); i += 2)
      fields[library.elements[i].text] = library.elements[i + 1].text;
    libraries[fields["library_name"]] = fields["library_code"];
  }
  return libraries;
}

void FunctionCopier::copy(Source& source, Target& target) {
  const Libraries wanted = libraries_of(source.client());
  copied_.insert(wanted.begin(), wanted.end());
  target.on_each_shard([&](Slot slot, client::Client& primary) {
    const auto write = [&](const std::string& name, Command command) {
      const resp::Reply reply = target.run_once({{slot, std::move(command)}}).front();
      check_server(reply, fmt::format("{}, for the library {}", kTarget, shown_name(name)));
      return reply;
    };
    Libraries present = libraries_of(primary);
    for (const auto& [name, code] : copied_) {
      findings_.clear(name);
      if (!wanted.contains(name)) write(name, {"FUNCTION", "DELETE", name});
    }
    for (const auto& [name, code] : wanted) {
      if (present[name] == code) continue;
      const resp::Reply reply = write(name, {"FUNCTION", "LOAD", "REPLACE", code});
      if (reply.is_error())
        findings_.add(name,
                      fmt::format("the library {} cannot be carried: {}", shown_name(name), reply.text));
    }
  });
  copied_ = wanted;
}

}  // namespace quorate::migrate

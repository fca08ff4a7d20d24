#include "commands/greeting.h"

#include <fmt/core.h>

#include "commands/executor.h"

namespace quorate::commands {

std::optional<Hello> Hello::read(Args args, resp::Writer& reply) {
  const auto fail = [&](std::string_view error) { return reply.error(error), std::nullopt; };
  Hello hello{reply.protocol()};
  if (args.size() > 1) {
    const auto version = parse_integer(args[1]);
    if (!version) return fail("ERR Protocol version is not an integer or out of range");
    if (*version != 2 && *version != 3) return fail("NOPROTO unsupported protocol version");
    hello.protocol = static_cast<resp::Protocol>(*version);
  }
  for (std::size_t i = 2; i < args.size(); i += 2) {
    if (is_word(args[i], "auth") && i + 2 < args.size()) {
      hello.login = {args[i + 1], args[i + 2]};
      ++i;
    } else if (is_word(args[i], "setname") && i + 1 < args.size()) {
      if (!check_client_name(args[i + 1], reply)) return std::nullopt;
      hello.name = args[i + 1];
    } else {
      return fail(fmt::format("ERR Syntax error in HELLO option '{}'", args[i].substr(0, 128)));
    }
  }
  return hello;
}

// The name and version are those of the protocol. With its cache on, redis-py accepts no other name.
void Hello::write_answer(std::uint64_t client_id, bool primary, resp::Writer& reply) {
  reply.map(7);
  for (const std::string_view text :
       std::initializer_list<std::string_view>{"server", "redis", "version", kRedisVersion, "proto"})
    reply.bulk(text);
  reply.integer(static_cast<int>(reply.protocol()));
  reply.bulk("id");
  reply.integer(static_cast<std::int64_t>(client_id));
  for (const char* text : {"mode", "cluster", "role", primary ? "master" : "replica", "modules"})
    reply.bulk(text);
  reply.array(0);
}

bool check_client_name(std::string_view name, resp::Writer& reply) {
  if (is_printable_word(name)) return true;
  reply.error("ERR Client names cannot contain spaces, newlines or special characters.");
  return false;
}

std::optional<LibraryField> read_library_field(Args args, resp::Writer& reply) {
  const bool name = is_word(args[2], "lib-name");
  if (!name && !is_word(args[2], "lib-ver")) {
    reply.error(fmt::format("ERR Unrecognized option '{}'", args[2].substr(0, 64)));
  } else if (!is_printable_word(args[3])) {
    reply.error(fmt::format("ERR {} cannot contain spaces, newlines or special characters.", args[2]));
  } else {
    return name ? LibraryField::kName : LibraryField::kVersion;
  }
  return std::nullopt;
}

}  // namespace quorate::commands

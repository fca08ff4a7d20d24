// The arguments by which a client introduces itself, as nodes and gateways both read them. Each function that
// gives nothing, or false, has written the error to `reply`.
#pragma once

#include <optional>
#include <string_view>

#include "commands/arguments.h"
#include "resp/request_parser.h"
#include "resp/writer.h"

namespace quorate::commands {

// HELLO [2 | 3 [AUTH user password] [SETNAME name]]
struct Hello {
  struct Login {
    std::string_view user;
    std::string_view password;
  };

  // The protocol is that of `reply` unless one is given.
  static std::optional<Hello> read(resp::Args args, resp::Writer& reply);
  static void write_answer(std::uint64_t client_id, bool primary, resp::Writer& reply);

  resp::Protocol protocol;
  std::optional<Login> login;
  std::optional<std::string_view> name;
};

// For CLIENT SETNAME.
bool check_client_name(std::string_view name, resp::Writer& reply);

enum class LibraryField : std::uint8_t { kName, kVersion };
// For CLIENT SETINFO, whose last argument is the field's new value.
std::optional<LibraryField> read_library_field(resp::Args args, resp::Writer& reply);

}  // namespace quorate::commands

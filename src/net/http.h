// The HTTP that nodes and gateways speak: one request, and one response.
#pragma once

#include <http_parser.h>

#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace quorate::net::http {

inline constexpr std::size_t kLongestRequest = 16 << 10;

// Whether a connection's first bytes are the line of a GET or HEAD request. No valid command looks like one.
bool is_request(std::string_view input);

struct Request {
  enum class Status { kIncomplete, kMalformed, kComplete };
  struct Login {
    std::string user;
    std::string password;
  };

  static Request parse(std::string_view input);
  // Its value in the query, not decoded; empty if it is absent.
  std::string_view parameter(std::string_view name) const;
  // Whether `host` is an IP address, localhost or this name. Any web site can point a name of its own at a
  // server that demands no password, and then read that server through a visitor's browser.
  bool is_addressed_to(std::string_view own_name) const;

  Status status = Status::kIncomplete;
  bool head = false;
  std::string path;
  std::string query;
  std::string host;            // Without its port.
  std::optional<Login> login;  // From basic authentication.
};

struct Response {
  http_status status;
  std::string body;
  std::string_view type = "text/plain";

  std::string encoded(bool head) const;
};

Response demand_login();
Response refuse_foreign_name();  // For a request with no password that is not addressed to the server.

using Respond = std::function<void(Response)>;

}  // namespace quorate::net::http

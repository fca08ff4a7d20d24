#include "net/http.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include <ranges>
#include <vector>

#include "base/address.h"
#include "os/socket.h"

namespace quorate::net::http {
namespace {

// The parser gets all the input at once, so each part comes in one piece.
struct Parts {
  std::string_view target;
  std::vector<std::pair<std::string_view, std::string_view>> headers;
  bool complete = false;

  static Parts& of(http_parser* parser) { return *static_cast<Parts*>(parser->data); }
};

constexpr http_parser_settings kCallbacks = {
    .on_url =
        [](http_parser* parser, const char* at, std::size_t size) {
          Parts::of(parser).target = {at, size};
          return 0;
        },
    .on_header_field =
        [](http_parser* parser, const char* at, std::size_t size) {
          Parts::of(parser).headers.emplace_back(std::string_view(at, size), "");
          return 0;
        },
    .on_header_value =
        [](http_parser* parser, const char* at, std::size_t size) {
          Parts::of(parser).headers.back().second = {at, size};
          return 0;
        },
    .on_headers_complete =
        [](http_parser* parser) {
          Parts::of(parser).complete = true;
          ::http_parser_pause(parser, 1);
          return 0;
        },
};

bool is_word(std::string_view text, const char* word) {
  return absl::EqualsIgnoreCase({text.data(), text.size()}, word);
}

std::optional<Request::Login> basic_login(std::string_view header) {
  constexpr std::string_view kScheme = "basic ";
  std::string pair;
  if (!is_word(header.substr(0, kScheme.size()), kScheme.data()) ||
      !absl::Base64Unescape(std::string(header.substr(kScheme.size())), &pair)) {
    return std::nullopt;
  }
  const std::size_t colon = pair.find(':');
  if (colon == std::string::npos) return std::nullopt;
  return Request::Login{pair.substr(0, colon), pair.substr(colon + 1)};
}

std::string host_of(std::string_view header) {
  const bool has_port = header.find(':') != std::string_view::npos && !header.ends_with(']');
  const auto address = Address::parse(has_port ? std::string(header) : std::string(header) + ":80");
  return address ? address->host : std::string(header);
}

}  // namespace

bool is_request(std::string_view input) {
  if (!input.starts_with("GET /") && !input.starts_with("HEAD /")) return false;
  const std::string_view line = input.substr(0, input.find('\n') + 1);
  return line.find(" HTTP/1.") != std::string_view::npos;
}

Request Request::parse(std::string_view input) {
  Parts parts;
  http_parser parser;
  ::http_parser_init(&parser, HTTP_REQUEST);
  parser.data = &parts;
  ::http_parser_execute(&parser, &kCallbacks, input.data(), std::min(input.size(), kLongestRequest));
  if (!parts.complete) {
    return {parser.http_errno != HPE_OK || input.size() >= kLongestRequest ? Status::kMalformed
                                                                           : Status::kIncomplete};
  }

  Request request{Status::kComplete, parser.method == HTTP_HEAD};
  const std::size_t mark = parts.target.find('?');
  request.path = parts.target.substr(0, mark);
  if (mark != std::string_view::npos) request.query = parts.target.substr(mark + 1);
  for (const auto& [name, value] : parts.headers) {
    if (is_word(name, "host")) request.host = host_of(value);
    if (is_word(name, "authorization")) request.login = basic_login(value);
  }
  return request;
}

std::string_view Request::parameter(std::string_view name) const {
  for (const auto range : std::views::split(query, '&')) {
    const std::string_view pair(range.begin(), range.end());
    if (pair.starts_with(name) && pair.substr(name.size()).starts_with('='))
      return pair.substr(name.size() + 1);
  }
  return {};
}

bool Request::is_addressed_to(std::string_view own_name) const {
  return host.empty() || is_word(host, "localhost") || host == own_name || os::Endpoint::numeric({host, 1});
}

Response demand_login() {
  return {HTTP_STATUS_UNAUTHORIZED,
          "Log in as a client would; the user is 'default' unless you have another\n"};
}

Response refuse_foreign_name() {
  return {HTTP_STATUS_FORBIDDEN,
          "With no password, use this server's IP address, localhost or its announced name\n"};
}

std::string Response::encoded(bool head) const {
  return fmt::format(
             "HTTP/1.1 {} {}\r\nContent-Type: {}; charset=utf-8\r\nContent-Length: {}\r\n{}"
             "Content-Security-Policy: default-src 'self'; img-src data:; base-uri 'none'; "
             "frame-ancestors 'none'\r\n"
             "X-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\nConnection: close\r\n\r\n",
             static_cast<int>(status), ::http_status_str(status), type, body.size(),
             status == HTTP_STATUS_UNAUTHORIZED
                 ? "WWW-Authenticate: Basic realm=\"Quorate\", charset=\"UTF-8\"\r\n"
                 : "") +
         (head ? "" : body);
}

}  // namespace quorate::net::http

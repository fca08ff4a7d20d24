#include "node/http/site.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "commands/parts.h"
#include "node/http/page.h"
#include "os/clock.h"

namespace quorate::node::http {

namespace {

constexpr Duration kLongestWait = 2s;
constexpr Duration kAskAboutLoginEvery = 2ms;

Response json_response(cluster::Answer answer) {
  if (!answer.ok) return {HTTP_STATUS_SERVICE_UNAVAILABLE, answer.text + '\n'};
  return {HTTP_STATUS_OK, std::move(answer.text), "application/json"};
}

}  // namespace

std::size_t Site::serve(Connection& client, std::string_view input) {
  const Request request = Request::parse(input);
  if (request.status == Request::Status::kIncomplete) return 0;

  const auto response = std::make_shared<std::optional<Response>>();
  client.closing = true;
  // The login is checked only once the node knows that its users are current, as an operator's command is.
  const bool revocable = request.login && request.path != "/live" && request.path != "/ready";
  client.dispatcher.defer(
      client,
      [this, &checks = client.dispatcher.checks(), request, response, revocable, routed = false,
       deadline = os::now() + kLongestWait](resp::Writer& out,
                                            Instant now) mutable -> std::optional<Instant> {
        if (!routed) {
          const LoginVerdict verdict =
              revocable ? checks.judge_login(LoginStake::kOperation, now) : LoginVerdict::kRun;
          if (verdict == LoginVerdict::kWait && now < deadline) return now + kAskAboutLoginEvery;
          routed = true;
          deadline = now + kLongestWait;
          if (verdict == LoginVerdict::kRun) {
            route(request, [response](Response given) { *response = std::move(given); });
          } else {
            *response = {HTTP_STATUS_SERVICE_UNAVAILABLE,
                         fmt::format("{}\n", resp::text_of(resp::Reason::kOperatorUnproven))};
          }
        }
        if (!*response && now < deadline) return deadline;
        out.raw((*response ? **response : Response{HTTP_STATUS_SERVICE_UNAVAILABLE, "No answer in time\n"})
                    .encoded(request.head));
        return std::nullopt;
      });
  return input.size();
}

net::HttpPort::Pages Site::open_pages() {
  return {std::bind_front(&Site::report_readiness, this),
          std::bind_front(&Site::report_metrics, this, UserNames::kHidden)};
}

void Site::route(const Request& request, const Respond& respond) {
  if (request.status == Request::Status::kMalformed) {
    return respond({HTTP_STATUS_BAD_REQUEST,
                    fmt::format("The request is malformed, or over {} bytes\n", net::http::kLongestRequest)});
  }
  const std::string& path = request.path;
  if (path == "/live") return respond({HTTP_STATUS_OK, "live\n"});
  if (path == "/ready") return report_readiness(respond);

  const auto refusal = path == "/metrics"
                           ? deny(request, {"info"})
                           : deny(request, {"quorate", path == "/events" ? "events" : "status"});
  if (refusal) return respond(*refusal);
  if (path == "/metrics") return respond(report_metrics(UserNames::kShown));
  if (path == "/events") return fetch_events(request, respond);
  if (path == "/status") {
    return parts_.agent.ask("STATUS", "",
                            [respond](cluster::Answer answer) { respond(json_response(std::move(answer))); });
  }
  const auto file = std::ranges::find(
      page_files(), path == "/" ? "index.html" : std::string_view(path).substr(1), &PageFile::name);
  if (file != page_files().end()) return respond({HTTP_STATUS_OK, std::string(file->text), file->type});
  respond({HTTP_STATUS_NOT_FOUND, "Not found. Try /, /metrics, /status, /events, /live or /ready\n"});
}

std::optional<Response> Site::deny(const Request& request,
                                   std::initializer_list<std::string_view> command) const {
  const commands::Executor::Parts& parts = parts_.executor.parts();
  const bool named = request.login && !request.login->user.empty();
  const auto user = parts.users.find(named ? std::string_view(request.login->user) : commands::kDefaultUser);
  if (!user ||
      !(request.login ? user->accepts(request.login->password) : user->enabled && user->any_password)) {
    return net::http::demand_login();
  }
  if (user->any_password && !request.is_addressed_to(parts_.settings.announced().host))
    return net::http::refuse_foreign_name();
  const auto denial = parts.users.denial(*user, *parts.table.find(command), command);
  return denial ? std::optional(Response{HTTP_STATUS_FORBIDDEN, *denial + '\n'}) : std::nullopt;
}

Response Site::report_metrics(UserNames names) const {
  return {HTTP_STATUS_OK, metrics(parts_.figures(), parts_.service.out_of_touch(), names),
          "text/plain; version=0.0.4"};
}

void Site::report_readiness(const Respond& respond) {
  if (parts_.shutdown.begun()) return respond({HTTP_STATUS_SERVICE_UNAVAILABLE, "stopping\n"});
  if (parts_.service.out_of_touch()) return respond({HTTP_STATUS_SERVICE_UNAVAILABLE, "cut off\n"});
  parts_.agent.ask("NODE", "", [respond](const cluster::Answer& answer) {
    if (!answer.ok) return respond(json_response(answer));
    const auto node = nlohmann::json::parse(answer.text);
    if (node.at("ready")) return respond({HTTP_STATUS_OK, "ready\n"});
    respond({HTTP_STATUS_SERVICE_UNAVAILABLE, node.at("why_not_ready").get<std::string>() + '\n'});
  });
}

void Site::fetch_events(const Request& request, const Respond& respond) {
  const std::string_view since = request.parameter("since_us"), id = request.parameter("node");
  const std::optional<std::int64_t> since_us = since.empty() ? 0 : commands::parse_integer(since);
  if (!since_us) return respond({HTTP_STATUS_BAD_REQUEST, "since_us must be an integer\n"});
  const auto relay = [respond](cluster::Answer answer) { respond(json_response(std::move(answer))); };
  if (id.empty() || NodeId::parse(id) == parts_.folder.id()) return peer_events_.ask_own(*since_us, relay);

  const auto& nodes = parts_.service.router.routing().nodes;
  const auto peer =
      std::ranges::find_if(nodes, [wanted = NodeId::parse(id)](auto& node) { return node.id == wanted; });
  if (peer == nodes.end()) return respond({HTTP_STATUS_NOT_FOUND, "No node has that id\n"});
  peer_events_.ask(peer->address, *since_us, relay);
}

}  // namespace quorate::node::http

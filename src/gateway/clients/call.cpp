#include "gateway/clients/call.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/testing.h"
#include "gateway/clients/clients.h"
#include "gateway/forwarding/errors.h"
#include "resp/errors.h"

namespace quorate::gateway {

void append_bulks(std::string& out, Args args) {
  for (const std::string_view argument : args) {
    resp::append_header(out, '$', argument.size());
    out.append(argument).append("\r\n");
  }
}

std::int64_t integer_of(std::string_view reply) {
  resp::Token token;
  resp::read_token(reply, token);
  return token.integer;
}

void Call::refuse(const resp::Refusal& cause) const {
  write_refusal(client, cause, has_once ? resp::Fate::kUnknown : resp::Fate::kNotRun, reply);
  minds_fate = true;
}

Command& Call::blank() const {
  using enum Command::Kind;
  Command& request = parts.forwarder.blank();
  request.slot = slot;
  const bool publishes = command.has(commands::kPublishes);
  request.publishes = publishes;
  request.runs_others = command.has(commands::kRunsOthers);
  request.has_once = has_once;
  request.flushes = command.has(commands::kFlushes);
  request.only_if_repeat = only_if_repeat;
  request.tracked = client.tracking && Caches::covers(*this);
  request.kind = command.has(commands::kWrite) || publishes ? kWrite
                 : command.has(commands::kRunsOthers)       ? kScriptedRead
                                                            : kRead;
  return request;
}

Command& Call::request(Args arguments) const {
  Command& request = blank();
  request.argument_count = arguments.size();
  append_bulks(request.arguments, arguments);
  return request;
}

Command& Call::request() const {
  if (encoded.empty()) return request(args);
  Command& request = blank();
  request.argument_count = args.size();
  request.arguments = encoded;
  return request;
}

// The commonest requests can be neither slow nor part of the history, so they save the bytes of a caller.
bool Call::is_brief(const Command& request) const {
  constexpr std::size_t kLargestBrief = 4096;
  return (command.has(commands::kFast) || command.name == "set") && request.size() <= kLargestBrief;
}

void Call::submit(Command& request) const {
  request.asks_stamp = !request.scripts.empty() && parts.dialler.level >= kFifthProtocolLevel;
  request.tracked &= !request.blocks() && !request.hasty;
  if (request.hasty) return parts.forwarder.submit(client, request);
  if (unless_repeat) [[unlikely]]
    Requests::holding(request).trouble.unless_repeat = std::make_unique<resp::Refusal>(*unless_repeat);
  if (client.refusals_or_null) [[unlikely]] {
    if (!client.is_behind_refusal()) {
      client.refusals_or_null.reset();
    } else if (!QUORATE_BROKEN("N7_oom_input")) {
      client.hold_back(Requests::holding(request), client.position);
    }
  }
  if (!request.blocks()) request.began_at = now + parts.dialler.host.stalled();
  if (!is_brief(request)) {
    constexpr std::size_t kLongestName = 128;
    request.caller.assign(client.endpoints.peer).append(1, ' ').append(client.name, 0, kLongestName);
  }
  const bool first = client.requests() == 0;
  if (first || client.sole_slot != request.slot)
    client.sole_slot = first ? std::optional(request.slot) : std::nullopt;
  client.only_publishing =
      (first || client.only_publishing) && (request.publishes || request.kind != Command::Kind::kWrite);
  parts.forwarder.submit(client, request);
}

void Call::send(Command& request) const {
  request.ticket = client.replies.reserve();
  submit(request);
}

Command& Call::aside(ShardIndex shard, std::initializer_list<std::string_view> words) const {
  Command& request = parts.forwarder.blank();
  request.pinned_shard = shard;
  request.hasty = true;
  request.argument_count = words.size();
  append_bulks(request.arguments, words);
  return request;
}

void Call::send_all(std::span<Command* const> requests, Combine combine) const {
  const Ticket ticket = client.replies.reserve();
  client.gathers[ticket] = {std::vector<std::string>(requests.size()), requests.size(), std::move(combine)};
  std::uint32_t part = 0;
  for (Command* const request : requests) {
    request->ticket = ticket;
    request->part = ++part;
    submit(*request);
  }
}

void Call::ask_first(std::span<Command* const> requests,
                     std::function<void(std::span<const std::string>)> take) {
  send_all(requests, [take = std::move(take)](std::span<const std::string> answers, resp::Writer& /*reply*/) {
    take(answers);
  });
  run_alone();
  put_off = true;
}

bool Call::await_quiet() {
  if (client.quiet()) return true;
  client.wait = Client::Wait::kQuiet;
  put_off = true;
  return false;
}

bool Call::await_map(bool good_enough) {
  client.map_awaited_until = std::min(client.map_awaited_until, now + parts.dialler.options.hold_time);
  if (good_enough || now >= client.map_awaited_until) {
    // Until a gateway has had a map, a pipeline waits for it only once.
    if (!parts.map.active().empty()) client.map_awaited_until = kNever;
    return true;
  }
  client.map_seen = parts.map.version();
  parts.directory.refresh();
  client.wait = Client::Wait::kMap;
  put_off = true;
  return false;
}

// Each part takes far more memory than its arguments.
bool Call::await_records(std::size_t count) {
  constexpr std::size_t kFewParts = 16;
  if (count <= kFewParts || client.clients.has_room_for_records()) return true;
  client.wait = Client::Wait::kRecords;
  put_off = true;
  return false;
}

// Leaves the login in client.candidate.
bool Call::await_verdict(std::string_view user, std::string_view password) {
  if (!client.candidate) {
    client.candidate = parts.logins.find(user, password);
    client.candidate_since = now + 1us;
  }
  if (parts.logins.judge(client.candidate, client.candidate_since)) return true;
  client.wait = Client::Wait::kVerdict;
  put_off = true;
  return false;
}

bool Call::admits(const Login& login) const {
  if (!login.accepted()) return fail(login.refusal), false;
  if (!client.endpoints.remote || !(login.user.empty() || login.needs_no_password))
    return client.clients.claim_share(client, login) || (refuse(resp::Reason::kNoSeat), false);
  parts.dialler.warn_seldom(
      fmt::format("Refused the client at {}, since the cluster demands no password", client.endpoints.peer));
  fail(
      "DENIED The cluster's default user has no password, so this gateway serves that user only on loopback");
  return false;
}

void Call::log_in(std::shared_ptr<Login> login, resp::Protocol protocol) const {
  parts.forwarder.assign(client, login, protocol);
  client.login = std::move(login);
  client.protocol = protocol;
  reply.set_protocol(protocol);
}

void forward(Call& call) { call.send(call.request()); }

void refuse(Call& call) {
  call.fail(fmt::format("ERR A gateway does not carry '{}'. Send it to a node; quorate status lists them",
                        call.command.name));
}

Reach reach_of(const commands::Table& table, const Command& request) {
  std::vector<std::string_view> args;
  std::string_view rest = request.arguments;
  for (resp::Token token; resp::read_token(rest, token) == resp::ReadStatus::kComplete;)
    args.push_back(token.text);
  const commands::Command* const command = args.empty() ? nullptr : table.find(args);
  if (command == nullptr || request.blocks() || !command->accepts(args.size()) ||
      command->has(commands::kRunsOthers | commands::kReadsOtherKeys | commands::kFlushes))
    return {};
  Reach reach{.any_key = false, .adds_nothing = command->only_reads_or_deletes()};
  table.for_each_key(*command, args, [&](std::string_view key) { reach.keys.push_back(key); });
  return reach;
}

std::vector<std::string_view> elements_of(std::string_view reply) {
  resp::Token header;
  resp::read_token(reply, header);
  std::vector<std::string_view> elements;
  for (std::string_view before = reply; resp::skip_reply(reply) == resp::ReadStatus::kComplete;
       before = reply)
    elements.push_back(before.substr(0, before.size() - reply.size()));
  return elements;
}

bool write_first_error(std::span<const std::string> parts, bool writes, resp::Writer& reply) {
  const auto failed =
      std::ranges::find_if(parts, [](const std::string& part) { return part.starts_with('-'); });
  if (failed == parts.end()) return false;
  const auto may_have_run = [](const std::string& part) {
    return part.starts_with('-') ? is_error_of_kind(part, resp::Reason::kInDoubt) : part != ":0\r\n";
  };
  if (writes && std::ranges::any_of(parts, may_have_run) && !QUORATE_BROKEN("N8_parts")) {
    reply.error(fmt::format("INDOUBT The command may have run on some shards. One answered: {}",
                            error_text(*failed)));
  } else {
    reply.raw(*failed);
  }
  return true;
}

}  // namespace quorate::gateway

#include "node/reads/forwarder.h"

namespace quorate::node::reads {
namespace {

using commands::Group;

constexpr std::size_t kEnoughBytes = 64 << 10;
constexpr std::string_view kUnanswered = text_of(resp::Reason::kUnansweredByPrimary);

}  // namespace

bool is_forwardable(const commands::Prepared& request, const commands::Need& need) {
  if (request.tag != nullptr) return false;
  if (need.access == commands::Access::kWrite) return request.command->has(commands::kOnReplicas);
  if (need.access != commands::Access::kRead) return false;
  const Group group = request.command->group;
  if (group == Group::kPubSub || group == Group::kTransactions) return false;
  return group <= Group::kStream || group == Group::kScripting || need.slot ||
         request.command->has(commands::kOnReplicas);
}

bool Forwarder::belongs_here(const Connection& client, const commands::Prepared& request) {
  const commands::Need need = executor_.need(client, request);
  if (!is_forwardable(request, need) || !client.may_forward(request)) return false;
  if (need.slot && (!replica_.view()->slots.contains(*need.slot) || client.is_behind_refusal(*need.slot)))
    return false;
  // The primary cannot see that the client takes this node for another shard's. Scripts are the same on all.
  if (!need.slot && !request.command->has(commands::kManagesScripts) &&
      !executor_.host().stand_in_error(client).empty())
    return false;
  return !lost_slots_.could_mislead(client, request) && executor_.permits(client, request);
}

Forwarder::Batch Forwarder::measure(const Connection& client, std::string_view input) {
  input = input.substr(0, kMaxBodyBytes);
  std::size_t size = 0;
  for (resp::RequestParser parser; size < std::min(input.size(), kEnoughBytes); size += request_.size) {
    const auto status = parser.parse(input.substr(size), {}, request_);
    if (status != resp::RequestParser::Status::kComplete || request_.args.empty()) break;
    const commands::Prepared request = executor_.prepare(request_.args);
    if (!belongs_here(client, request)) break;
    if (size > 0 && request.command->has(commands::kListsKeys)) break;  // The Lister must see it first.
    if (!request.command->has(commands::kWrite) || !request.command->has(commands::kOnReplicas)) continue;
    return size == 0 ? Batch{request_.size, true} : Batch{size};
  }
  return {size};
}

LateAnswer Forwarder::forward(Connection& client, std::string_view input, Instant now) {
  const replication::View* const view = replica_.view();
  if (view == nullptr || client.in_multi || client.subscriptions ||
      client.replies != Connection::Replies::kOn)
    return {};
  Connection::Extras& extras = client.extras();
  const Instant give_up = std::min(client.waiting_since, now) + router_.options().hold_time;
  if (now >= give_up || client.position < extras.redirect_until) return {};
  const Batch batch = measure(client, input);
  if (batch.size == 0) return {};
  client.waiting_since = std::min(client.waiting_since, now);
  // The primary takes this node's word for who the client is.
  if (live_.store.behind(now)) return retry_soon(now);

  follow_view();
  tenure_ = view->tenure;
  // A write is sent only once, so an empty request first finds out whether the link works.
  const std::size_t size = batch.is_write && !line_.has_answered() ? 0 : batch.size;
  const auto exchange = line_.send(
      view->primary_address,
      Request{std::string(client.user_name()), client.protocol == resp::Protocol::kResp3, replica_.users()},
      input.substr(0, size));
  ++stats_.reads_forwarded;
  return [&client, size, is_write = batch.is_write && size > 0, give_up, retry_at = now + kRetryAfter,
          exchange](resp::Writer& reply, Instant later) -> std::optional<Instant> {
    if (is_write && (exchange->lost || (!exchange->answer && later >= give_up))) {
      reply.error(kUnanswered);
      client.extras().answered_input = size;
      client.waiting_since = kNever;
      return std::nullopt;
    }
    if (!exchange->answer) return later < give_up ? std::optional(give_up) : std::nullopt;
    const std::uint64_t answered = exchange->answer->answered;
    const Answer::Next next = exchange->answer->next;
    if (answered == 0 && next == Answer::Next::kWait && later < retry_at) return retry_at;
    if (answered > size) return std::nullopt;
    reply.raw(exchange->replies);
    client.extras().answered_input = answered;
    if (answered > 0) client.waiting_since = kNever;
    if (next == Answer::Next::kRedirect) client.extras().redirect_until = client.position + answered + 1;
    return std::nullopt;
  };
}

void Forwarder::follow_view() {
  if (line_.is_open() && (replica_.view() == nullptr || replica_.view()->tenure != tenure_)) line_.close();
}

}  // namespace quorate::node::reads

#include "sim/gateway/node.h"

#include "commands/call.h"
#include "commands/channels.h"
#include "commands/families.h"
#include "commands/table.h"

namespace quorate::sim::gateways {
namespace {

using commands::Access;
using commands::Call;

constexpr Duration kHoldTime = 300ms;
constexpr std::int64_t kUnixStart = 1'800'000'000'000'000;

void write_shard(resp::Writer& out, const Shard& shard) {
  out.array(7);
  out.integer(shard.id);
  out.integer(shard.epoch);
  out.bulk(std::array{"serving", "electing", "down"}[static_cast<std::size_t>(shard.state)]);
  out.bulk("The shard is down");
  out.array(2 * shard.slots.ranges().size());
  for (const SlotRange range : shard.slots.ranges()) {
    out.integer(range.first);
    out.integer(range.last);
  }
  out.bulk(shard.primary.text());
  out.array(shard.replicas.size());
  for (const Address& replica : shard.replicas) out.bulk(replica.text());
}

void hello(Call& call) {
  call.session.gateway = true;
  if (call.size() == 4) call.session.name = "watcher";
  if (call.size() >= 5) call.session.gateway_level = static_cast<ProtocolLevel>(*call.integer(4));
  call.reply.bulk("c1");
}

void whole_map(Call& call) {
  const std::vector<Shard>& map = static_cast<Node&>(call.executor.host()).map;
  call.reply.array(5);
  call.reply.bulk("c1");
  call.reply.array(map.size());
  for (const Shard& shard : map) write_shard(call.reply, shard);
  call.reply.array(0);
  call.reply.integer(0);
  call.reply.integer(static_cast<Node&>(call.executor.host()).level);
}

void tell_epoch(Call& call) {
  call.reply.integer(static_cast<std::int64_t>(static_cast<Node&>(call.executor.host()).own_epoch.value));
}

// Scenarios look only at which shards are asked.
void count_no_replicas(Call& call) { call.reply.integer(0); }

void hear_of_shedding(Call& call) {
  static_cast<Node&>(call.executor.host()).sheds_until = call.executor.now() + 3s;
  resp::Buffer answer;
  resp::LoadNotice().write(answer);
  call.reply.raw(answer.view());
}

constexpr commands::Command kCommands[] = {
    {"gateway|shed", 3, commands::kNoAuth, commands::Group::kConnection, commands::kNoKeys, hear_of_shedding},
    {"wait", 3, commands::kBlocking, commands::Group::kConnection, commands::kNoKeys, count_no_replicas},
    {"gateway|epoch", 2, commands::kNoAuth, commands::Group::kConnection, commands::kNoKeys, tell_epoch},
    {"gateway|hello", -3, commands::kNoAuth, commands::Group::kConnection, commands::kNoKeys, hello},
    {"gateway|map", 2, commands::kNoAuth, commands::Group::kConnection, commands::kNoKeys, whole_map},
};

}  // namespace

struct Node::Connection final : commands::Session, gateway::SocketUser {
  struct Held {
    std::string reply;
    std::uint64_t after = 0;  // It may leave once this many entries are confirmed.
    bool wrote = false;
  };

  Connection(Node& node, Wire& wire) : node(node), wire(wire) {}

  std::size_t on_input(std::string_view bytes) override { return input.append(bytes), bytes.size(); }
  void on_end_of_input() override { ended = true; }
  void on_broken(std::string_view /*why*/) override { node.close(*this); }

  Node& node;
  Wire& wire;
  std::string input;
  std::deque<Held> held;
  bool feeds_shard_channel = false;
  Instant parked_since = kNever;
  Instant queued_since;
  std::ptrdiff_t dated_input = 0;  // It had come by then.
  bool woken = false;
  bool ended = false;
  bool closed = false;
};

Node::Node(Stage& stage, NodeNumber number, std::vector<Shard> map, std::function<void(Node&)> wants_round)
    : number(number),
      map(std::move(map)),
      stage_(stage),
      wants_round_(std::move(wants_round)),
      executor_(db, *this, {.seed = 2 * number + 1}, {kCommands}) {
  executor_.set_served({}, {});
}

Node::~Node() {
  for (Connection& connection : connections_) close(connection);
}

const commands::Table& Node::table() {
  static const commands::Table table([] {
    std::vector<commands::Family> families{kCommands};
    for (const commands::Family family : commands::builtin_families()) families.push_back(family);
    return families;
  }());
  return table;
}

void Node::accept(Wire& wire) {
  Connection& connection = connections_.emplace_back(*this, wire);
  connection.id = ++last_id_;
  executor_.open(connection);
  wire.user = &connection;
  wire.stall_until(frozen_until);
}

void Node::close(Connection& connection) {
  if (!std::exchange(connection.closed, true)) executor_.close(connection);
}

// The applications speak RESP2.
bool Node::is_feed(const Wire& wire) {
  return wire.open() && static_cast<const Connection*>(wire.user)->protocol == resp::Protocol::kResp3;
}

bool Node::has_shard_feed() const {
  return std::ranges::any_of(
      connections_, [](const Connection& each) { return each.wire.open() && each.feeds_shard_channel; });
}

void Node::crash() {
  up = false;
  executor_.options().seed += 1 << 16;
  for (Connection& connection : connections_) {
    if (connection.wire.open()) connection.wire.reset();
    connection.wire.user = nullptr;
    close(connection);
  }
  step_down();
}

void Node::freeze_until(Instant until) {
  frozen_until = std::max(frozen_until, until);
  delay_input(until);
  stage_.after(until - stage_.now(), [this] { serve(); });
}

void Node::delay_input(Instant until) {
  for (Connection& connection : connections_) connection.wire.stall_until(until);
}

void Node::hear(const Shard& shard) {
  if (shard.epoch < map[shard.id].epoch) return;
  map[shard.id] = shard;
  const Address self = address_of(number);
  if (shard.primary != self && std::ranges::count(shard.replicas, self) == 0) return;
  resp::Buffer message;
  resp::Writer out(message, resp::Protocol::kResp3);
  out.push(2);
  out.bulk("shard");
  write_shard(out, shard);
  for (Connection& connection : connections_) {
    if (connection.name == "watcher" && !connection.closed) push(connection, message.view());
  }
  serve();
}

void Node::lead(Tenure tenure, const std::vector<std::string>& log, const SlotSet& slots) {
  step_down();
  db.clear();
  while (db.free_step()) {
  }
  for (const std::string& entries : log) QUORATE_CHECK(db.apply(entries));
  tenure_ = tenure;
  set_slots(slots);
}

void Node::set_slots(const SlotSet& slots) {
  slots_ = slots;
  stopped = {};
  executor_.set_served(tenure_, slots);
  serve();
}

void Node::step_down() {
  for (Connection& connection : connections_) {
    for (Connection::Held& held : connection.held) {
      if (std::exchange(held.after, 0) > confirmed_)
        held.reply = held.wrote ? "-INDOUBT It may have run\r\n" : "-TRYAGAIN It was not confirmed\r\n";
    }
  }
  tail.clear();
  messages_.clear();
  tenure_ = {};
  set_slots({});
}

void Node::confirm(std::size_t count) {
  tail.erase(tail.begin(), tail.begin() + static_cast<std::ptrdiff_t>(count));
  confirmed_ += count;
  serve();
}

void Node::deliver(std::string_view channel, std::string_view message, commands::MessageId id) {
  note_given(message, id);
  hub_.append(id.place(), {.channel = channel, .text = message, .turn = id.turn});
  executor_.deliver(channel, message, id);
  serve();
}

void Node::forget_sessions() {
  constexpr int kSweepsToForget = 32;
  if (!tenure_ || slots_.empty() || !stopped.empty()) return;
  for (int sweep = 0; sweep < kSweepsToForget; ++sweep) {
    db.begin(slots_.ranges().front().first, 0);
    db.sweep_sessions();
    if (const std::string_view entries = db.end(); !entries.empty()) tail.emplace_back(entries);
  }
  wants_round_(*this);
}

bool Node::is_open(std::optional<Slot> slot, bool write) {
  return tenure_ && !(write && refuses_writes) &&
         (!slot || (slots_.contains(*slot) && !stopped.contains(*slot)));
}

void Node::push(commands::Session& session, std::string_view message) {
  if (static_cast<Connection&>(session).ended) return;
  static_cast<Connection&>(session).held.push_back({std::string(message)});
  resp::Reply push;
  resp::read_reply(message, push);
  if (push.elements.at(0).text == "message") fed_messages.emplace(stage_.now(), push.elements.at(2).text);
}

void Node::pass_to_own_hub(const commands::Session& link, std::string_view bytes) {
  const messaging::Frame frame =
      decoded<messaging::Frame>(bytes).value_or(messaging::Frame{.body = messaging::frame::Leave{}});
  const auto* const listen = std::get_if<messaging::frame::Listen>(&frame.body);
  const bool trimmed = listen != nullptr && listen->from && stage_.random.chance(0.02);
  feeds_closed += trimmed ? 1 : 0;
  const bool leads = slots_.contains(messaging::kHubSlot);
  hub_.take(link.id, frame.body, leads, !trimmed, committed());
}

void Node::send_frame(std::uint64_t link, messaging::Frame::Body body) {
  const auto connection = std::ranges::find(connections_, link, &Connection::id);
  if (connection == connections_.end() || connection->closed) return;
  if (const auto* const delivery = std::get_if<messaging::frame::Delivery>(&body)) {
    const std::string text(messaging::read_post(delivery->post).text);
    fed_messages.emplace(stage_.now(), text);
    feeds_closed += overtaken_texts_.count(text);  // The gateway then does what a node would.
  }
  push(*connection,
       commands::push_of_frame(encoded(messaging::Frame{messaging::kCommonLane, std::move(body)})).view());
}

void Node::note_given(std::string_view text, commands::MessageId id) {
  std::string& latest = latest_[id.turn.publisher];
  overtaken_ = is_later(latest, text);
  if (overtaken_) overtaken_texts_.emplace(text);
  if (!overtaken_) latest = text;
}

void Node::disconnect(commands::Session& session) {
  feeds_closed += std::exchange(static_cast<Connection&>(session).ended, true) || !overtaken_ ? 0 : 1;
}

// Empty if the request is to wait.
std::string Node::refusal(const commands::Need& need) const {
  if (tenure_ && refuses_writes && need.access == Access::kWrite)
    return "NOREPLICAS Not enough good replicas to write.";
  for (const Shard& shard : map) {
    const bool elsewhere = shard.state == Shard::State::kServing && shard.primary != address_of(number);
    if (need.slot && elsewhere && shard.slots.contains(*need.slot))
      return fmt::format("MOVED {} {}", *need.slot, shard.primary.text());
  }
  return stage_.random.chance(0.3) ? "TRYAGAIN Not now" : "";
}

void Node::tell(Connection& link, const resp::LoadNotice& notice) const {
  resp::Buffer push;
  notice.write(push);
  if (link.largest_reply != SIZE_MAX && time_per_request > 0us)
    link.held.push_back({std::string(push.view())});
}

// False if the request must wait for an earlier one to end.
bool Node::takes_time(Connection& link) {
  using enum resp::LoadNotice::Kind;
  const Instant now = stage_.now();
  if (link.dated_input <= 0) link.queued_since = now, link.dated_input = std::ssize(link.input);
  if (now < busy_until_) return false;
  busy_until_ = now + time_per_request;
  tell(link, {kExempt, exempts_users ? 1 : 0});
  if (now > link.queued_since) tell(link, {kWaited, (now - link.queued_since).count()});
  return true;
}

void Node::refuse(Connection& connection, const commands::Prepared& request, const resp::Refusal& cause) {
  resp::Buffer error;
  const commands::Outcome outcome = executor_.refuse(connection, request, cause, error);
  hold(connection, error.view(), outcome, false);
}

void Node::hold(Connection& connection, std::string_view reply, const commands::Outcome& outcome,
                bool confirmed) {
  const bool waits = confirmed || outcome.rests_on_tokens();
  if (waits) tail.emplace_back(outcome.entries);
  if (reply.empty()) return;
  connection.held.push_back(
      {std::string(reply), waits ? confirmed_ + tail.size() : 0, outcome.wrote || outcome.has_once});
}

// Unlike a real node, it lets a request run although the one before it was refused.
bool Node::run(Connection& connection, const commands::Prepared& request) {
  const commands::Need need = executor_.need(connection, request);
  const bool whim = fickle && stage_.random.chance(0.2);
  if (need.access != Access::kNone && (whim || !is_open(need.slot, need.access == Access::kWrite))) {
    const std::string error = whim ? "TRYAGAIN Not this one" : refusal(need);
    connection.parked_since = std::min(connection.parked_since, stage_.now());
    if (error.empty() && stage_.now() < connection.parked_since + kHoldTime) return false;
    const std::string text = error.empty() ? "TRYAGAIN Held too long" : error;
    refuse(connection, request, resp::Refusal::worded(resp::reason_of(text), text));
  } else if (stage_.now() < sheds_until && connection.largest_reply != SIZE_MAX && need.confirmed() &&
             stage_.random.chance(share_shed)) {
    tell(connection, {resp::LoadNotice::Kind::kWaited, Duration(200ms).count()});
    refuse(connection, request, resp::Reason::kOverloaded);
  } else {
    if (need.confirmed() && !takes_time(connection)) return false;
    resp::Buffer reply;
    const commands::Outcome outcome = executor_.execute(connection, request, reply);
    connection.feeds_shard_channel |= connection.subscription_counts().shard_channels > 0;
    hold(connection, reply.view(), outcome, need.confirmed());
    if (need.confirmed()) tell(connection, {resp::LoadNotice::Kind::kTook, time_per_request.count()});
    for (commands::Message& message : executor_.take_messages())
      messages_.emplace_back(confirmed_ + tail.size(), std::move(message));
  }
  connection.parked_since = kNever;
  return true;
}

void Node::serve(Connection& connection) {
  if (connection.woken && connection.blocked)
    connection.woken = !run(connection, executor_.blocked_request(connection));
  resp::Request request;
  while (!connection.blocked && !connection.input.empty() &&
         resp::RequestParser().parse(connection.input, {}, request) ==
             resp::RequestParser::Status::kComplete &&
         (request.args.empty() || run(connection, executor_.prepare(request.args)))) {
    connection.input.erase(0, request.size);
    connection.dated_input -= static_cast<std::ptrdiff_t>(request.size);
    if (wakes_at_once) wake_waiters();
  }
  if (!connection.ended || (connection.parked_since != kNever && !connection.blocked)) return;
  close(connection);
  connection.wire.finish();
}

// Returns whether it has woken any.
bool Node::wake_waiters() {
  bool any = false;
  while (commands::Session* const session = executor_.next_woken()) {
    auto& connection = static_cast<Connection&>(*session);
    any |= !std::exchange(connection.woken, true);
    if (wakes_at_once) connection.woken = !run(connection, executor_.blocked_request(connection));
  }
  return any;
}

void Node::release(Connection& connection) {
  for (; !connection.held.empty() && connection.held.front().after <= confirmed_;
       connection.held.pop_front()) {
    connection.wire.output().append(connection.held.front().reply);
    connection.wire.flush();
  }
}

void Node::serve() {
  const Instant now = stage_.now();
  if (!up || now < frozen_until) return;
  executor_.set_time(now, kUnixStart + now.time_since_epoch().count());
  connections_.remove_if([](const Connection& connection) { return connection.closed; });
  for (bool again = true; std::exchange(again, false);) {
    for (Connection& connection : connections_) {
      if (!connection.closed) serve(connection);
    }
    again = wake_waiters();
  }
  for (; !messages_.empty() && messages_.front().first <= confirmed_; messages_.pop_front())
    executor_.send(messages_.front().second);
  // So that a slow node serves its connections in turn.
  if (busy_until_ == now + time_per_request && time_per_request > 0us)
    connections_.splice(connections_.end(), connections_, connections_.begin());
  Instant due = std::min(executor_.next_timeout(), busy_until_ > now ? busy_until_ : kNever);
  for (Connection& connection : connections_) {
    if (connection.closed) continue;
    release(connection);
    if (connection.parked_since != kNever) due = std::min(due, now + 50ms);
  }
  if (!tail.empty()) wants_round_(*this);
  if (due == kNever || (wakes_at_ > now && wakes_at_ <= due)) return;
  wakes_at_ = std::max(due, now + 1us);
  stage_.after(wakes_at_ - now, [this] { serve(); });
}

}  // namespace quorate::sim::gateways

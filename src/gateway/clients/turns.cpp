#include "gateway/clients/turns.h"

#include <fmt/core.h>

#include "base/testing.h"
#include "gateway/clients/clients.h"

namespace quorate::gateway {
namespace {

constexpr std::chrono::nanoseconds kTimeToRefuse = 200ns;
constexpr std::size_t kTooLittleToQueue = 1 << 10;
constexpr std::size_t kLongestArrayHeader = 10;
constexpr Duration kCostOfLightRequest = 100us;
constexpr Duration kExemptFor = 2s;  // It outlasts a change of links.
// A connection's replies leave in order. So one that uses other shards too waits no longer for a flooded one.
constexpr Duration kPatienceOfSpreadClient = 10ms;
constexpr Duration kServeAsideEvery = 15ms;
constexpr Duration kSpreadFor = 1s;

bool is_work(const Call& call) {
  using namespace commands;  // NOLINT(google-build-using-namespace)
  const Client& client = call.client;
  if (client.fan_out || client.stream_ids) return false;  // It has begun.
  if (call.command.has(kRunsTransaction)) return client.transaction && !client.transaction->rejected;
  return call.command.has(kRead | kWrite | kPublishes);
}

Slot slot_of_work(const Call& call) {
  if (!call.command.has(commands::kRunsTransaction)) return call.slot;
  return call.client.watches ? call.client.watches->slot : call.client.transaction->slot;
}

}  // namespace

void Turns::begin_reading(Client& client, std::string_view input, Instant now) {
  spent_ = spent_at_shards_ = 0ns;
  waits_in_ = nullptr;
  const bool is_free =
      (thread_.empty() || thread_.are_all_aside()) && spent_in_round_ < overload::kTimePerRound;
  allowed_ =
      in_turn_of_ != nullptr || is_free || input.size() <= kTooLittleToQueue ? overload::kTimePerTurn : 0us;
  if (!client.claim) [[likely]]
    return;
  Client::Claim& claim = *client.claim;
  if (client.wait == Client::Wait::kTurn) {
    claim.pressure.note_input({input, client.position + input.size(), client.request_bytes()}, now);
    if (claim.must_narrow(*claim.queue)) client.socket->limit_input_buffer(overload::kNarrowSocket);
  }
  if (client.login) resends_.scan(claim, client.login->name(), input, now);
}

bool Turns::examine(Call& call) {
  Client& client = call.client;
  if (!is_work(call)) return true;
  const Slot slot = slot_of_work(call);
  if (client.is_being_shed()) {
    if (is_refused(call, slot)) return refuse(call, slot);
    client.claim->spread_at = call.now;
  }
  Load* const load =
      Loads::find(client.profile, slot == kNoSlot ? parts_.map.home() : parts_.map.owner(slot));
  if (load == nullptr) return true;
  const bool writes = !call.command.has(commands::kRead) || slot == kNoSlot;
  const bool its_turn = in_turn_of_ != nullptr && in_turn_of_ != &thread_ &&
                        (spent_at_shards_ == 0ns || !load->is_overfull(writes, call.now));
  const bool is_light = client.requests() == 0 && client.cost && client.cost->mean() < kCostOfLightRequest;
  const bool may_go = its_turn || is_light || (load->queue.empty() && load->has_room(writes, call.now));
  if (may_go && spent_at_shards_ < load->queue.time_per_turn()) {
    spent_at_shards_ += client.cost ? client.cost->mean() : overload::kTimePerTurn;
    return true;
  }
  wait_in(load->queue, client);
  client.claim->writes = writes;
  client.claim->next_request_bytes = call.encoded.size() + kLongestArrayHeader;
  call.put_off = true;
  return false;
}

bool Turns::is_refused(const Call& call, Slot slot) const {
  const SlotSet& slots = call.client.claim->shed_slots;
  bool refused = slot == kNoSlot || slots.contains(slot);
  if (call.cross_slot)
    parts_.table.for_each_key(call.command, call.args,
                              [&](std::string_view key) { refused |= slots.contains(key_slot(key)); });
  return refused;
}

// Only its shard knows whether a ONCE is a repeat, so that one is sent on condition that it is.
bool Turns::refuse(Call& call, Slot slot) {
  Client& client = call.client;
  const bool is_exec = call.command.has(commands::kRunsTransaction);
  if (is_exec || call.command.has(commands::kWrite)) client.refusals().add_write(client.claim->shed_until());
  // Nothing may overtake it at its other slots either.
  if (slot == kNoSlot && (is_exec ? client.transaction->surely_writes : call.command.has(commands::kWrite)))
    client.note_refusal(resp::Reason::kOverloaded, kNoSlot, client.socket->arrived());
  if (call.cross_slot) {
    parts_.table.for_each_key(call.command, call.args,
                              [&, until = client.socket->arrived()](std::string_view key) {
                                client.note_refusal(resp::Reason::kOverloaded, key_slot(key), until);
                              });
  }
  call.only_if_repeat = call.has_once;
  if (call.only_if_repeat && !QUORATE_BROKEN("shed_repeat")) return true;
  if (is_exec && client.watches && !call.await_quiet()) return false;
  if (is_exec && !QUORATE_BROKEN("shed_transaction")) end_transaction(call);
  client.held_back.reset();
  refused_ = true;
  if (client.claim->refused_shard == kNoShard) {
    ++(client.claim->gave_up ? parts_.dialler.stats.abandoned : client.claim->refused_by_gateway);
    call.fail(client.claim->gave_up ? text_of(resp::Reason::kOverloaded)
                                    : "TRYAGAIN The gateway is overloaded");
  } else {
    const ShardIndex shard =
        slot == kNoSlot || call.cross_slot ? client.claim->refused_shard : parts_.map.owner(slot);
    if (Load* const load = Loads::find(client.profile, shard)) ++load->shed;
    call.fail(text_of(resp::Reason::kOverloaded));
  }
  return false;
}

void Turns::note_request_in_stretch(Client& client) {
  if (std::exchange(refused_, false)) spent_ -= kTimeToForward - kTimeToRefuse;
  client.claim->pass(client.position, client.transaction != nullptr,
                     [&] { return client.socket->arrived(); });
}

void Turns::wait_in(overload::Scheduler& queue, Client& client) {
  leave(client);
  client.wait = Client::Wait::kTurn;
  if (!client.claim) client.claim = std::make_unique<Client::Claim>(client);
  waits_in_ = &queue;
}

void Turns::end_reading(Client& client, std::size_t bytes_read, std::size_t bytes_left, Instant now) {
  spent_in_round_ += spent_;
  Client::Claim* const claim = client.claim.get();
  if (claim == nullptr) [[likely]]
    return;
  claim->cursor.advance(bytes_read, now);
  if (claim->refused_by_gateway != 0) {
    parts_.dialler.stats.shed += std::exchange(claim->refused_by_gateway, 0);
    parts_.dialler.warn_seldom(fmt::format("This gateway is overloaded, and sheds requests of the user {}",
                                           client.login ? client.login->name() : "default"));
  }
  if (client.wait == Client::Wait::kNone || in_turn_of_ != nullptr)
    claim->unfinished = client.wait != Client::Wait::kNone;
  if (waits_in_ == nullptr) return;
  claim->note_backlog(client.position, client.position + bytes_left, now);
  if (in_turn_of_ != nullptr) return;
  join(*waits_in_, client, now);
  if (client.hung_up) note_hang_up(client, bytes_left, now);
}

// Only nodes say which users are exempt.
void Turns::join(overload::Scheduler& queue, Client& client, Instant now) const {
  Client::Claim& claim = *client.claim;
  const bool exempt = !parts_.map.known() || client.profile == nullptr ||
                      (now < client.profile->exempt_at + kExemptFor && !QUORATE_BROKEN("shed_exempt"));
  claim.kind = exempt ? overload::Claim::Kind::kExempt : overload::Claim::Kind::kClient;
  claim.patience = &queue != &thread_ && now < claim.spread_at + kSpreadFor ? kPatienceOfSpreadClient
                                                                            : overload::kShedAfter;
  claim.queue = &queue;
  queue.join(claim, client.login ? client.login->name() : "", now);
}

void Turns::leave(Client& client) {
  if (client.claim && client.claim->is_waiting()) client.claim->queue->leave(*client.claim);
}

// It names slots, since they may move to another shard before the stretch has been read.
void Turns::shed(Client& client, ShardIndex shard, Instant now) const {
  QUORATE_PROBE("a gateway sheds a client's requests");
  Client::Claim& claim = *client.claim;
  if (!client.is_being_shed()) claim.shed_slots = {};
  claim.shed_slots = shard == kNoShard ? SlotSet::all() : claim.shed_slots | parts_.map.slots_of(shard);
  claim.refused_shard = shard;
  claim.shed(client.position, client.socket->arrived(), now);
}

bool Turns::consents_to_shedding(Client& client, ShardIndex shard, std::size_t requests, Instant now) {
  Load* const load = Loads::find(client.profile, shard);
  if (load == nullptr || client.socket == nullptr || !client.claim ||
      !load->queue.may_shed(*client.claim, now) || client.fan_out || client.stream_ids)
    return false;
  load->shed += requests;
  if (!QUORATE_BROKEN("shed_input_behind")) shed(client, shard, now);
  return true;
}

// A client that waits and then leaves a lone request at a shard which is far behind has given up, even if no
// other has. A loader may close its end behind its batch and still read.
void Turns::note_hang_up(Client& client, std::size_t bytes_left, Instant now) {
  if (client.wait != Client::Wait::kTurn) return;
  Client::Claim& claim = *client.claim;
  const auto is_far_behind = [&](const Load& load) {
    return client.ending.patient_until != kNever && &load.queue == claim.queue && !claim.unfinished &&
           claim.kind == overload::Claim::Kind::kClient && bytes_left <= claim.next_request_bytes &&
           load.is_far_behind(now);
  };
  if (!claim.queue->note_hang_up(claim, now) && std::ranges::none_of(loads_.all(), is_far_behind)) return;
  leave(client);
  shed(client, kNoShard, now);
  claim.turn = 0us;
  claim.since = now;
  claim.gave_up = true;
  join(thread_, client, now);
}

void Turns::serve_next(overload::Scheduler& queue, const Load* load, Instant now) {
  auto& claim = static_cast<Client::Claim&>(queue.next(now));
  Client& client = claim.client;
  if (client.wait != Client::Wait::kTurn) return;
  const bool sheds = load == nullptr ? !client.is_being_shed() && queue.must_shed(claim, now)
                                     : load->is_answering(now) && queue.must_shed(claim, load->heard_at);
  if (sheds) shed(client, load == nullptr ? kNoShard : load->shard, now);
  claim.begin_turn(client.position, now);
  spent_ = spent_at_shards_ = 0ns;
  waits_in_ = nullptr;
  in_turn_of_ = &queue;
  client.clients.go_on(client);
  in_turn_of_ = nullptr;
  const Duration expected = claim.turn;
  queue.charge(claim, std::chrono::round<Duration>(load == nullptr ? spent_ : spent_at_shards_));
  if (load != nullptr && !client.cost) claim.forget_charges(expected);
  if (waits_in_ != nullptr && !client.closed) join(*waits_in_, client, now);
}

// Refusals need no room at the shard, but they do need the thread.
void Turns::sweep(Load& load, Instant now) {
  load.queue.tend(now);
  load.next_sweep = now + kPatienceOfSpreadClient / 4 + Duration(load.queue.size());
  if (!load.is_answering(now)) return;
  for (overload::Claim* const overdue : load.queue.take_overdue(load.heard_at)) {
    Client& client = static_cast<Client::Claim*>(overdue)->client;
    if (client.wait != Client::Wait::kTurn) continue;
    shed(client, load.shard, now);
    join(thread_, client, now);
  }
}

// A client takes its whole backlog from one queue to the next, so only their sum shows whether it shrinks.
void Turns::judge_excuse(Instant now) {
  constexpr Duration kJudgeEvery = 20ms;
  if (std::exchange(excused_at_, loads_.last_excuse()) != loads_.last_excuse()) {
    thread_.excuse(excused_at_);
    excuse_.begin(excused_at_);
  }
  if (!excuse_.holds(now) || now < next_judging_) return;
  next_judging_ = now + kJudgeEvery;
  overload::Backlog backlog = thread_.backlog(now);
  for (const Load& load : loads_.all()) backlog.add(load.queue.backlog(now));
  excuse_.judge(backlog, now);
  thread_.share(excuse_);
  for (Load& load : loads_.all()) {
    if (!QUORATE_BROKEN("shed_backlog")) load.queue.share(excuse_);
  }
}

// Shards' turns and the thread's alternate, so that neither kind starves the other. Clients that are set
// aside have only refusals coming, so they get little time while others wait for a shard.
Instant Turns::serve(Instant now) {
  judge_excuse(now);
  const bool was_idle = spent_in_round_ < overload::kTimePerTurn;
  for (Load& load : loads_.all()) {
    if (!load.over && !load.queue.empty() && now >= load.next_sweep) sweep(load, now);
  }
  // Those who wait get at least as much time as those who had too little to wait.
  const Nanos round = std::max<Nanos>(overload::kTimePerRound, spent_in_round_);
  bool served = true;
  for (spent_in_round_ = 0ns; spent_in_round_ < round && std::exchange(served, false);) {
    bool any_waits = false;
    for (Load& load : loads_.all()) {
      load.queue.hold_writes(!load.has_room(true, now));
      load.queue.hold_reads(!load.has_room(false, now));
      if (load.queue.has_next()) serve_next(load.queue, &load, now), served = true;
      any_waits |= !load.queue.are_all_aside();
    }
    const bool serves_aside =
        !any_waits || (was_idle && spent_in_round_ == 0ns) || now >= next_turn_of_aside_;
    if (serves_aside) next_turn_of_aside_ = now + kServeAsideEvery;
    if (serves_aside ? !thread_.empty() : !thread_.are_all_aside())
      serve_next(thread_, nullptr, now), served = true;
    spent_in_round_ += kTimeToRefuse;
  }
  spent_in_round_ = 0ns;
  Instant due = served || !thread_.empty() ? now : kNever;
  for (const Load& load : loads_.all()) due = load.queue.empty() ? due : std::min(due, load.next_sweep);
  return due;
}

}  // namespace quorate::gateway

#include "sim/gateway/scenarios.h"

#include "commands/keys/digest.h"
#include "sim/gateway/application.h"
#include "sim/gateway/caching_client.h"
#include "sim/gateway/replacement.h"

namespace quorate::sim::gateways {
namespace {

// Two shards, a third that has no slots yet, and two gateways.
class Scene {
 public:
  static constexpr unsigned kUnborn = 2;

  explicit Scene(Stage& stage)
      : stage(stage), latency_(stage.any_scale(50us, 2ms)), cluster(stage, kUnborn, latency_, 1) {
    for (int i = 0; i < 2; ++i) {
      gateways_.emplace_back(stage, cluster, latency_,
                             gateway::Options{.seeds = cluster.addresses(),
                                              .seed = stage.random(),
                                              .unix_millis = 1'800'000'000'000,
                                              .doubt_time = 2s});
    }
    cluster.wake_waiters_at_once();
    pass(1s);
  }

  Application& connect(unsigned gateway = 0) {
    Application& client =
        applications_.emplace_back(stage, history, applications_.size(), gateways_[gateway].accept(), keys_);
    client.stop();
    return client;
  }
  CachingClient& track(unsigned gateway, std::vector<std::string> options = {}) {
    CachingClient& client = caching_clients_.emplace_back(gateways_[gateway].accept());
    options.insert(options.begin(), {"CLIENT", "TRACKING", "ON"});
    client.send({"HELLO", "3"});
    if (call(client, std::move(options)).is_error())
      throw Violation{"a client got an error", client.last_reply.text};
    return client;
  }
  gateway::Caches& caches(unsigned gateway) { return gateways_[gateway].core.clients().caches(); }
  void stall(unsigned gateway, Duration time) { gateways_[gateway].stall_until(stage.now() + time); }
  gateway::Forwarder& forwarder(unsigned gateway) { return gateways_[gateway].core.forwarder(); }
  void replace_first_gateway() { replacement_.emplace(stage, gateways_[0], gateways_[1]); }
  std::size_t clients_of(unsigned gateway) const { return gateways_[gateway].core.clients().open(); }
  void pass(Duration time) { stage.run_to(stage.now() + time); }
  const resp::Reply& await(const Operation& operation) {
    while (operation.answered_at == kNever) {
      if (stage.now() > operation.sent_at + 60s) throw Violation{"a request was never answered"};
      pass(200us);
    }
    return operation.reply;
  }
  const resp::Reply& call(Application& client, std::vector<std::string> command) {
    return await(client.send(std::move(command)));
  }
  const resp::Reply& call(CachingClient& client, std::vector<std::string> command) {
    client.send(std::move(command));
    for (const Instant limit = stage.now() + 60s; client.waiting(); pass(200us)) {
      if (stage.now() > limit) throw Violation{"a request was never answered"};
    }
    return client.last_reply;
  }
  void check_caches() {
    for (const CachingClient& client : caching_clients_) {
      for (const auto& [key, value] : client.values) {
        if (cluster.read({"GET", key}).text != value) stage.violate("a cache has stayed stale", key);
      }
    }
  }
  std::string key_in(const SlotSet& slots) {
    std::string key;
    while (key.empty() || !slots.contains(key_slot(key))) key = std::to_string(stage.random());
    return key;
  }

  Stage& stage;

 private:
  const Duration latency_;

 public:
  Cluster cluster;
  History history;

 private:
  const std::vector<std::string> keys_;
  std::deque<GatewayProcess> gateways_;
  std::optional<Replacement> replacement_;
  std::deque<Application> applications_;
  std::deque<CachingClient> caching_clients_;
};

// The script reaches a shard that has just given slots away, of which the gateway may not have heard.
void evalsha_follows_a_moved_slot(Scene& scene) {
  const SlotSet moved(0, 999);
  const std::string body = "return redis.call('incr', KEYS[1])";
  const std::string key = scene.key_in(moved);
  Application& client = scene.connect();
  scene.cluster.move(0, 1 + scene.stage.random.below(2), moved);
  scene.call(client, {"EVAL", body, "1", scene.key_in(scene.cluster.slots_of(0))});
  const Operation& script = client.send({"EVALSHA", commands::sha1_hex(body), "1", key});
  const resp::Reply& next = scene.call(client, {"INCR", key});
  if (script.reply.integer != 1 || next.integer != 2)
    scene.stage.violate("an EVALSHA missed its script or its turn", script.reply.describe());
}

// The call carries the script to a shard that another gateway's flush may reach first, while slots move.
void flush_at_another_gateway_ends_a_script(Scene& scene) {
  const std::string body = "return 7", sha = commands::sha1_hex(body);
  const SlotSet moved(0, 999);
  const std::vector keys{scene.key_in(moved), scene.key_in(scene.cluster.slots_of(0) - moved),
                         scene.key_in(scene.cluster.slots_of(1))};
  const auto any_key = [&] { return keys[scene.stage.random.below(keys.size())]; };
  Application& client = scene.connect();
  Application& flusher = scene.connect(1);
  scene.call(flusher, {"GET", keys[0]});
  scene.call(client, {"EVAL", body, "1", any_key()});
  if (scene.stage.random.chance(0.5)) scene.cluster.move(0, 1 + scene.stage.random.below(2), moved);
  const Operation& flush = flusher.send({"SCRIPT", "FLUSH"});
  while (!flush.done()) scene.call(client, {"EVALSHA", sha, "1", any_key()});
  if (flush.reply.is_error()) throw Violation{"a client got an error", flush.reply.text};
  for (const std::string& key : keys) {
    if (!scene.call(client, {"EVALSHA", sha, "1", key}).is_error())
      scene.stage.violate("a script has outlived its flush", key);
  }
  client.send({"EVAL", body, "1", any_key()});
  for (const std::string& key : keys) {
    if (const resp::Reply& reply = scene.call(client, {"EVALSHA", sha, "1", key}); reply.integer != 7)
      scene.stage.violate("an EVALSHA missed its script or its turn", reply.describe());
  }
}

// The slot may move meanwhile, so that the gateway sends the command again instead of hearing READY.
void consumer_closes_while_its_gateway_is_stalled(Scene& scene) {
  const SlotSet slots(0, 999);
  const std::string key = scene.key_in(slots);
  Application& gone = scene.connect();
  Application& producer = scene.connect(1);
  gone.send({"BLPOP", key, "0"});
  scene.pass(100ms);
  const Operation& next = scene.connect(scene.stage.random.below(2)).send({"BLPOP", key, "0"});
  scene.pass(100ms);
  scene.stall(0, scene.stage.any_scale(20ms, 1s));
  gone.hang_up();
  if (scene.stage.random.chance(0.3)) scene.cluster.move(0, 1, slots);
  scene.call(producer, {"RPUSH", key, "job"});
  scene.pass(3s);
  if (!next.done()) scene.stage.violate("a job went to a consumer that had closed before it was pushed", key);
}

void consumer_comes_and_goes_while_its_gateway_is_stalled(Scene& scene) {
  const std::string key = scene.key_in(SlotSet::all());
  Application& gone = scene.connect();
  scene.call(gone, {"BLPOP", key, "0.001"});
  scene.stall(0, scene.stage.any_scale(120ms, 2s));
  gone.send({"BLPOP", key, "0"});
  scene.pass(scene.stage.any_scale(1ms, 100ms));
  gone.hang_up();
  scene.call(scene.connect(1), {"RPUSH", key, "job"});
  scene.pass(3s);
  if (scene.cluster.read({"LLEN", key}).integer != 1)
    scene.stage.violate("a job went to a consumer that had closed before it was pushed", key);
}

// The last of them sends its pop right behind the push, like one who gives up a lock and asks for it again.
void waiters_are_served_in_order(Scene& scene) {
  const std::string key = scene.key_in(SlotSet::all());
  std::vector<const Operation*> pops;
  std::vector<std::string> push{"RPUSH", key};
  for (std::uint64_t count = 1 + scene.stage.random.below(5); pops.size() < count; scene.pass(50ms)) {
    push.push_back(std::to_string(pops.size()));
    pops.push_back(&scene.connect(scene.stage.random.below(2)).send({"BLPOP", key, "0"}));
  }
  Application& producer = scene.connect();
  producer.send(push);
  const Operation& late = producer.send({"BLPOP", key, "1"});
  if (!scene.await(late).is_null())
    return scene.stage.violate("a pop overtook a waiter", late.reply.describe());
  for (std::size_t i = 0; i < pops.size(); ++i) {
    if (scene.await(*pops[i]).elements.at(1).text != std::to_string(i))
      scene.stage.violate("a pop overtook a waiter", pops[i]->reply.describe());
  }
}

// The first shard loads the library and is dissolved. Its slots pass through the second, which has yet to
// load it, to a new shard.
void function_reaches_a_new_shard(Scene& scene) {
  const auto version = [](int number) -> std::vector<std::string> {
    return {"FUNCTION", "LOAD", "REPLACE",
            fmt::format("#!lua name=lib\nredis.register_function('f', function() return {} end)", number)};
  };
  Cluster& cluster = scene.cluster;
  Application& client = scene.connect();
  scene.call(client, version(1));
  const SlotSet slots = cluster.slots_of(0);
  cluster.delay_requests(1, scene.stage.any_scale(10ms, 150ms));
  const Operation& load = client.send(version(2));
  scene.pass(10ms);
  cluster.move(0, 1, slots);
  cluster.move(1, Scene::kUnborn, slots);
  if (scene.await(load).is_error()) throw Violation{"a client got an error", load.reply.text};
  for (const unsigned shard : {1U, Scene::kUnborn}) {
    if (cluster.read_at(shard, {"FCALL", "f", "0"}).integer != 2)
      scene.stage.violate("a shard has kept an old function", std::to_string(shard));
  }
}

// It has a session of its own, so only its client's next write can tell the shard that it must not run.
template <bool kReplaced>
void write_in_doubt_arrives_late(Scene& scene) {
  const std::string tag = "{" + scene.key_in(scene.cluster.slots_of(0)) + "}";
  Application& client = scene.connect();
  scene.call(client, {"BLPOP", tag + "from", "0.001"});  // This opens the link.
  scene.call(client, {"RPUSH", tag + "from", "early"});
  scene.cluster.delay_requests(0, 5s);
  scene.cluster.refuse_writes(0, 3s);
  const Operation& early = client.send({"BLMOVE", tag + "from", tag, "LEFT", "RIGHT", "1"});
  if (kReplaced) scene.pass(1ms), scene.replace_first_gateway();
  scene.pass(4s);
  const resp::Reply& later = scene.call(client, {"RPUSH", tag, "later"});
  scene.pass(2s);
  if (!early.in_doubt() || later.integer != 1)
    throw Violation{"the scenario went another way", early.reply.text};
  if (scene.cluster.read({"LLEN", tag}).integer != 1)
    scene.stage.violate("a write in doubt ran after a later one", tag);
}

// Its last write is at another shard than the one that is slow to answer.
void wait_covers_writes_at_the_old_gateway(Scene& scene) {
  Application& client = scene.connect();
  for (const unsigned shard : {0, 1})
    scene.call(client, {"INCR", scene.key_in(scene.cluster.slots_of(shard))});
  scene.replace_first_gateway();
  scene.pass(500ms);
  if (scene.clients_of(1) != 1) throw Violation{"an idle client was not passed on"};
  scene.call(client, {"BLPOP", scene.key_in(scene.cluster.slots_of(1)), "0.001"});
  scene.call(scene.connect(1),
             {"BLPOP", scene.key_in(scene.cluster.slots_of(0)), "0.001"});  // This opens the link.
  scene.cluster.delay_requests(0, 100ms);
  const Instant asked_at = scene.stage.now();
  const resp::Reply& count = scene.call(client, {"WAIT", "0", "0"});
  if (scene.stage.now() < asked_at + 100ms) scene.stage.violate("WAIT left out a shard", count.describe());
}

// Nodes and subscribers know one publisher's order only by its turns.
void publisher_keeps_its_turns_at_the_new_gateway(Scene& scene) {
  Application& client = scene.connect();
  scene.call(client, {"PING"});
  scene.call(client, {"PUBLISH", "news", "before"});
  scene.replace_first_gateway();
  while (scene.clients_of(1) == 0 && scene.stage.now() < scene.history.back().answered_at + 10s)
    scene.pass(50ms);
  scene.call(client, {"PUBLISH", "news", "after"});
  while (scene.cluster.messages().size() < 2) scene.pass(10ms);
  const commands::Turn before = scene.cluster.messages().at("before").turn;
  const commands::Turn after = scene.cluster.messages().at("after").turn;
  if (scene.clients_of(1) != 1 || after.publisher != before.publisher || after.number <= before.number ||
      !after.may_overtake())
    scene.stage.violate("a publisher lost its turns", std::to_string(after.number));
}

// Whatever makes the gateway hold the rest of a pipeline back, none of it may pass the refused write.
void pipeline_meets_a_full_shard(Scene& scene) {
  using Commands = std::vector<std::vector<std::string>>;
  const std::string key = "{" + scene.key_in(scene.cluster.slots_of(0)) + "}", other = key + "other";
  const std::string far = scene.key_in(scene.cluster.slots_of(1));
  Application& client = scene.connect();
  client.send_in_one_piece();
  const auto send_any = [&](const std::vector<Commands>& choices) {
    const Operation* last = nullptr;
    for (const auto& command : scene.stage.pick(choices)) last = &client.send(command);
    return last;
  };
  scene.call(client, {"MSET", key, "old", other, "old"});
  scene.cluster.for_each_node([](Node& node) { node.is_full = true; });
  if (scene.stage.random.chance(0.3)) scene.cluster.lose_replies(10ms);
  const Operation& write = client.send({"SET", key, "new"});
  send_any({{},
            {{"WAIT", "0", "0"}},
            {{"PUBLISH", "news", "set"}},
            {{"DBSIZE"}},
            {{"BLPOP", far, "0.01"}},
            Commands(600, {"GET", far})});
  const Operation& unrelated = client.send({"DEL", other});
  const resp::Reply& behind =
      scene.await(*send_any({{{"DEL", key}}, {{"DEL", far, key}}, {{"MULTI"}, {"DEL", key}, {"EXEC"}}}));
  if (!write.reply.text.starts_with("OOM"))
    throw Violation{"the scenario went another way", write.reply.text};
  if (!behind.is_error() || scene.cluster.read({"GET", key}).text != "old")
    return scene.stage.violate("a request overtook a write that found no room", behind.describe());
  if (unrelated.reply.integer != 1 || scene.call(client, {"DEL", key}).integer != 1)
    throw Violation{"a deletion was refused for nothing", unrelated.reply.describe()};
}

// Whatever refuses a charge that has run, it must not say that the charge did not run (S23).
void repeat_meets_a_refusal(Scene& scene) {
  using Commands = std::vector<std::vector<std::string>>;
  Stage& stage = scene.stage;
  const std::string key = "{" + scene.key_in(scene.cluster.slots_of(0)) + "}";
  const std::string far = scene.key_in(scene.cluster.slots_of(1));
  const std::vector<std::string> charge = Application::under_once(key), write{"SET", key, "1"};
  // At a standby, the charge has run only at the source.
  const bool is_standby = stage.random.chance(0.2);
  if (!is_standby) scene.call(scene.connect(1), charge);
  scene.cluster.for_each_node([&, is_full = stage.random.chance(0.3)](Node& node) {
    node.is_standby = is_standby;
    node.is_full = is_full;
  });
  const bool refuses_writes = is_standby || stage.random.chance(0.3);
  if (refuses_writes) scene.cluster.refuse_writes(0, 1h);
  const bool is_calm = is_standby || stage.random.chance(0.6);
  if (!is_calm) scene.cluster.strike(20s, true);

  Application& client = scene.connect();
  client.send_in_one_piece();
  const std::vector<Commands> ahead{{}, {write}, {{"WATCH", key}, write}, {{"WATCH", key, far}}};
  const std::vector<Commands> repeats{{charge},
                                      {{"MULTI"}, charge, {"EXEC"}},
                                      {{"MULTI"}, charge, write, {"EXEC"}},
                                      {{"MULTI"}, charge, {"PUBLISH", "news", "paid"}, {"EXEC"}},
                                      {{"MULTI"}, {"SET", key}, charge, {"EXEC"}},
                                      {{"MULTI"}, charge, {"GET", far}, {"EXEC"}},
                                      {{"MULTI"}, charge, {"EXEC", "now"}}};
  const Operation* last = nullptr;
  for (const std::vector<Commands>& choices : {ahead, repeats}) {
    for (const auto& command : stage.pick(choices)) last = &client.send(command);
  }
  const resp::Reply& reply = scene.await(*last);
  if (last->refused()) return stage.violate("a repeat was told that it had not run", reply.describe());
  if (last->done() && (reply.elements.empty() ? reply : reply.elements.front()).integer != 1)
    return stage.violate("a write ran twice", reply.describe());
  if (!is_calm || is_standby || !refuses_writes) return;
  const resp::Reply& first = scene.call(scene.connect(), Application::under_once(key + "new"));
  if (!first.text.starts_with("NOREPLICAS"))
    throw Violation{"a first attempt was in doubt for nothing", first.text};
}

// A client that talks to forwarders directly.
struct Traveller final : gateway::Origin {
  Traveller() { id = 1'000'000; }
  void on_answer(std::uint64_t /*ticket*/, std::uint32_t /*part*/, std::string_view reply) override {
    answer = reply;
  }

  // It uses a private link, and so a session of its own.
  std::string push(Scene& scene, gateway::Forwarder& forwarder, const std::string& key,
                   std::string_view value) {
    gateway::Command& command = forwarder.blank();
    command.kind = gateway::Command::Kind::kWrite;
    command.carrier = gateway::Command::Carrier::kPrivate;
    command.slot = key_slot(key);
    command.argument_count = 3;
    gateway::append_bulks(command.arguments, std::array<std::string_view, 3>{"RPUSH", key, value});
    forwarder.submit(*this, command);
    if (forwarder.release(*this)) throw Violation{"a busy client was let go"};
    forwarder.send_submitted(scene.stage.now());
    while (requests() > 0) scene.pass(1ms);
    return answer;
  }

  std::string answer;
};

// After a RESET, its write in doubt belongs to a former self.
void client_moves_to_another_forwarder(Scene& scene) {
  const std::string key = scene.key_in(scene.cluster.slots_of(0));
  const auto login = std::make_shared<gateway::Login>();
  gateway::Forwarder& from = scene.forwarder(0);
  gateway::Forwarder& to = scene.forwarder(1);
  Traveller client;
  from.assign(client, login, resp::Protocol::kResp2);
  client.push(scene, from, key, "first");
  scene.cluster.delay_requests(0, 5s);
  scene.cluster.refuse_writes(0, 3s);
  if (!client.push(scene, from, key, "early").starts_with("-INDOUBT"))
    throw Violation{"the scenario went another way"};
  if (scene.stage.random.chance(0.5)) from.assign(client, nullptr, {});
  scene.pass(scene.stage.any_scale(1ms, 2s));
  while (!from.release(client)) scene.pass(1ms);
  to.assign(client, login, resp::Protocol::kResp2);
  const std::string later = client.push(scene, to, key, "later");
  to.abandon(client);
  to.assign(client, nullptr, {});
  scene.pass(5s);
  if (later != ":2\r\n" || scene.cluster.read({"LLEN", key}).integer != 2)
    scene.stage.violate("a write in doubt ran after a later one", later);
}

void caches_hear_only_what_they_need(Scene& scene) {
  CachingClient &plain = scene.track(0), &writer = scene.track(0, {"NOLOOP"}),
                &opted = scene.track(0, {"OPTIN"});
  CachingClient &listener = scene.track(0, {"BCAST", "NOLOOP", "PREFIX", "a"}),
                &far = scene.track(1, {"NOLOOP"});
  for (CachingClient* client : {&plain, &writer, &opted, &far}) scene.call(*client, {"MGET", "a", "b"});
  opted.send({"CLIENT", "CACHING", "YES"});
  opted.send({"MULTI"});
  opted.send({"STRLEN", "c"});
  scene.call(opted, {"EXEC"});
  for (const auto& [client, key] : {std::pair(&writer, "a"), {&writer, "b"}, {&listener, "a"}, {&far, "c"}}) {
    scene.call(*client, {"INCR", key});
    scene.pass(200ms);
  }
  const std::string heard =
      fmt::format("{}| {}| {}| {}| {}", plain.heard, writer.heard, opted.heard, listener.heard, far.heard);
  if (heard != "a b | a | c | a | a b ") scene.stage.violate("caches got the wrong invalidations", heard);
}

void caches_end_up_right_after_faults(Scene& scene) {
  Stage& stage = scene.stage;
  const std::vector<std::vector<std::string>> modes{{}, {"NOLOOP"}, {"BCAST"}, {"BCAST", "NOLOOP"}};
  std::vector<CachingClient*> clients;
  std::vector<std::string> keys;
  while (clients.size() < 4) clients.push_back(&scene.track(stage.random.below(2), stage.pick(modes)));
  while (keys.size() < 8) keys.push_back(scene.key_in(SlotSet::all()));
  if (stage.random.chance(0.3)) scene.caches(0).limit_bytes(stage.random.below(500));
  if (stage.random.chance(0.2))
    scene.cluster.for_each_node(
        [&](Node& node) { node.sheds_until = stage.now() + 1s, node.share_shed = 0.3; });
  for (int step = 0; step < 80; ++step) {
    if (stage.random.chance(0.03)) scene.cluster.strike(3s, true);
    if (step == 60 && stage.random.chance(0.3)) scene.replace_first_gateway();
    CachingClient& client = *stage.pick(clients);
    const std::string key = stage.pick(keys);
    if (!client.values.contains(key)) client.send({"GET", key});
    if (stage.random.chance(0.3)) client.send({"INCR", key});
    scene.pass(stage.any_scale(10us, 100ms));
  }
  for (CachingClient* client : clients) scene.call(*client, {"PING"});
  scene.pass(4s);
  scene.check_caches();
}

void deposed_primary_tells_caches_nothing(Scene& scene) {
  const std::string key = scene.key_in(scene.cluster.slots_of(0));
  scene.call(scene.track(0), {"GET", key});
  scene.cluster.depose(0, 1h);
  scene.pass(300ms);
  scene.call(scene.connect(1), {"INCR", key});
  scene.pass(3s);
  scene.check_caches();
}

// With NOLOOP, it has read the key again by the time that its write runs.
void own_write_in_doubt_reaches_a_cache(Scene& scene) {
  const std::string key = scene.key_in(scene.cluster.slots_of(0));
  CachingClient& client = scene.track(0, {"NOLOOP"});
  scene.call(client, {"GET", key});
  const Instant arrives_at = scene.stage.now() + 8s;
  scene.cluster.delay_requests(0, 8s);
  scene.cluster.refuse_writes(0, 7999ms);
  scene.call(client, {"INCR", key});
  scene.call(client, {"GET", key});
  scene.stage.run_to(arrives_at + 500ms);
  scene.check_caches();
}

Result run_each(std::initializer_list<void (*)(Scene&)> scenarios, std::uint64_t seed, Detail detail) {
  Result result;
  for (const auto scenario : scenarios) {
    Stage stage(seed, detail);
    try {
      Scene scene(stage);
      scenario(scene);
      scene.pass(1us);  // Throws what the scenario has found.
      result.operations += scene.history.size();
    } catch (const Violation& violation) {
      result.violation = violation;
      break;
    }
    result.fingerprint += stage.fingerprint();
  }
  return result;
}

}  // namespace

Result run_scenarios(std::uint64_t seed, Detail detail) {
  return run_each(
      {evalsha_follows_a_moved_slot, consumer_closes_while_its_gateway_is_stalled,
       consumer_comes_and_goes_while_its_gateway_is_stalled, waiters_are_served_in_order,
       function_reaches_a_new_shard, write_in_doubt_arrives_late<false>, write_in_doubt_arrives_late<true>,
       wait_covers_writes_at_the_old_gateway, publisher_keeps_its_turns_at_the_new_gateway,
       client_moves_to_another_forwarder, pipeline_meets_a_full_shard, repeat_meets_a_refusal,
       flush_at_another_gateway_ends_a_script},
      seed, detail);
}

Result run_caching_scenarios(std::uint64_t seed, Detail detail) {
  return run_each({caches_hear_only_what_they_need, caches_end_up_right_after_faults,
                   deposed_primary_tells_caches_nothing, own_write_in_doubt_reaches_a_cache},
                  seed, detail);
}

}  // namespace quorate::sim::gateways

#include "unit/commands/fixture.h"

namespace quorate::commands {

void CommandTest::Client::send(const std::vector<std::string>& args) {
  const std::vector<std::string_view> views(args.begin(), args.end());
  test_.dispatch(*this, test_.executor.prepare(views));
  test_.run_woken();
}

std::string CommandTest::Client::run(std::string_view line) {
  std::string storage;
  std::vector<std::string_view> words;
  EXPECT_TRUE(resp::split_words(line, storage, words)) << line;
  return run_args({words.begin(), words.end()});
}

std::string CommandTest::Client::run_args(const std::vector<std::string>& args) {
  send(args);
  return take_reply();
}

resp::Reply CommandTest::Client::reply_to(const std::vector<std::string>& args) {
  send(args);
  std::string_view rest = output.view();
  resp::Reply reply;
  EXPECT_EQ(resp::read_reply(rest, reply), resp::ReadStatus::kComplete);
  EXPECT_EQ(rest, "");
  output.clear();
  return reply;
}

std::string CommandTest::Client::take_reply() {
  std::string shown;
  std::string_view rest = output.view();
  for (resp::Reply reply; resp::read_reply(rest, reply) == resp::ReadStatus::kComplete;) {
    shown += (shown.empty() ? "" : " | ") + reply.describe();
  }
  EXPECT_EQ(rest, "") << "a broken reply";
  output.clear();
  return shown;
}

CommandTest::CommandTest() {
  executor.options().request_time = 24h;  // Tests set clock_step to stop scripts, and nothing else.
  advance(0);
  serve(Tenure(1), SlotSet::all());
}

CommandTest::~CommandTest() {
  for (Client& client : clients_) executor.close(client);
  EXPECT_EQ(follower.digest(), db.digest()) << "the follower differs";
}

CommandTest::Client& CommandTest::client() {
  Client& client = clients_.emplace_back(*this);
  client.id = clients_.size();
  executor.open(client);
  return client;
}

void CommandTest::advance(std::int64_t millis) {
  elapsed_ms_ += millis;
  executor.set_time(Instant(1ms * elapsed_ms_), now_ms() * 1000);
  run_woken();
}

void CommandTest::serve(Tenure tenure, const SlotSet& slots) {
  executor.set_served(tenure, slots);
  follower.set_served(slots);
  run_woken();
}

void CommandTest::push(Session& session, std::string_view message) {
  static_cast<Client&>(session).output.append(message);
}

bool CommandTest::pass_to_hub(const Message& message, bool may_leave) {
  if (may_leave) broadcasts.push_back(message.channel + ":" + message.text);
  return false;
}

void CommandTest::dispatch(Client& client, const Prepared& request) {
  last_need = executor.need(client, request);
  if (last_need.access != Access::kNone && last_need.slot && !db.served().contains(*last_need.slot)) {
    resp::Writer(client.output).error("MOVED");
    return executor.refused(client, request);
  }
  if (memory_limit != SIZE_MAX) {
    EXPECT_TRUE(follower.apply(executor.make_room(request)));
    while (follower.free_step()) continue;
  }
  const bool woken = client.blocked != nullptr;
  const Outcome outcome = executor.execute(client, request, client.output);
  last_entries = outcome.entries;
  last_wrote = outcome.wrote;
  const replication::Footprint keys = executor.footprint(woken ? Prepared() : request, outcome);
  last_footprint = keys ? std::optional(std::vector(keys->begin(), keys->end())) : std::nullopt;
  EXPECT_TRUE(last_need.confirmed() || last_entries.empty()) << "effects that would never be replicated";
  EXPECT_TRUE(follower.apply(last_entries));
  for (const Message& message : executor.take_messages()) executor.send(message);
}

void CommandTest::run_woken() {
  while (Session* woken = executor.next_woken()) {
    dispatch(static_cast<Client&>(*woken), executor.blocked_request(*woken));
  }
}

}  // namespace quorate::commands

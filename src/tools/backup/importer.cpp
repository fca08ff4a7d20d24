#include "tools/backup/importer.h"

#include <thread>

#include "client/retry.h"

namespace quorate::tools {
namespace {

constexpr std::size_t kBatchBytes = 64 << 10;
constexpr std::size_t kBatchesInFlight = 32;
// A node may close a connection that is idle for longer, and a request that finds that out is in doubt.
constexpr Duration kBriefPause = 20ms;

// As persist(), for a step that is safe to repeat when it is in doubt.
void settle(absl::FunctionRef<void()> attempt) {
  for (Instant deadline = kNever;;) {
    try {
      return attempt();
    } catch (const InDoubt&) {
      deadline = std::min(deadline, os::now() + kBackupTimeout);
      if (os::now() > deadline) throw;
    }
  }
}

}  // namespace

std::string run_in(const resp::Reply& opened) {
  return opened.elements.size() > 2 ? opened.elements[2].text : "";
}

void persist(absl::FunctionRef<void()> attempt) try { attempt(); } catch (const client::Error& error) {
  if (error.lasting) throw;
  client::retry_until(os::now() + kBackupTimeout, attempt, 50ms);
}

Address KnownPrimary::address() const {
  const std::lock_guard lock(mutex_);
  return primary_;
}

void KnownPrimary::ask_again() try {
  Address found = fetch_primary(nodes_, access_, slot_, asked_++);
  const std::lock_guard lock(mutex_);
  primary_ = std::move(found);
} catch (const client::Error&) {
  // The next try asks again, and the shard's own error says more.
}

std::string Importer::probe() {
  resp::Reply opened;
  request([&] { return opened = open(); }, false);
  return run_in(opened);
}

void Importer::claim() {
  settle([&] { request([&] { return open(); }); });
}

// It starts afresh, so it is safe to repeat.
std::string Importer::begin(const SlotSet& slots, bool replace) {
  std::string token;
  const auto exchange = [&] {
    resp::Reply opened = open();
    if (opened.is_error()) return opened;
    token = opened.elements.at(0).text;
    client::Command command{"QUORATE", "IMPORT", "BEGIN", token, slots.text()};
    if (replace) command.emplace_back("REPLACE");
    return client_->call(command);
  };
  settle([&] { request(exchange); });
  return token;
}

// Each try has a token of its own, which makes the shard refuse an earlier try that comes late.
void Importer::put(std::string_view entries) {
  const auto exchange = [&] {
    const resp::Reply opened = open();
    trusted_until_ = os::now() + kBriefPause;
    return opened.is_error() ? opened : send("KEYS", opened.elements.at(0).text, entries);
  };
  settle([&] { request(exchange); });
}

void Importer::add(const std::string& token, std::string_view entries, bool ends_key) {
  if (entries_.append(entries).size() < (ends_key ? kBatchBytes : 2 * kBatchBytes)) return;
  send_batch(token);
  continues_key_ = !ends_key;
}

void Importer::flush(const std::string& token) {
  if (!entries_.empty()) send_batch(token);
  take_replies(token, in_flight_.size());
}

// A node may refuse one request and take the next, so a batch that depends on an earlier one waits for it.
void Importer::send_batch(const std::string& token) {
  std::string batch = std::exchange(entries_, {});
  entries_.reserve(2 * kBatchBytes);
  await_pace(token);
  if (continues_key_ || batch.size() > request_bytes_ || os::now() >= trusted_until_) {
    take_replies(token, in_flight_.size());
    return request([&] { return send("LOAD", token, batch); });
  }
  try {
    client_->queue({"QUORATE", "IMPORT", "LOAD", token, batch});
    client_->flush();
  } catch (const client::ConnectionError& error) {
    hang_up();
    throw InDoubt(error.what());
  }
  trusted_until_ = os::now() + kBriefPause;
  delivery_.sent += batch.size();
  pace_.took_step(batch.size());
  in_flight_.push_back(std::move(batch));
}

// Its slots refuse clients until it ends, so a restore is urgent.
void Importer::await_pace(const std::string& token) {
  for (;;) {
    while (in_flight_.size() >= kBatchesInFlight ||
           (!in_flight_.empty() && (!client_->unread().empty() || client_->has_input({}))))
      take_replies(token, 1);
    delivery_.at = os::now();
    const std::optional<Instant> until = pace_.waits_until(replication::Urgency::kUrgent, delivery_);
    if (!until) return;
    std::this_thread::sleep_for(*until - delivery_.at);
  }
}

// After a refusal it takes all the replies, and then repeats the refused batches one by one.
void Importer::take_replies(const std::string& token, std::size_t count) {
  std::vector<std::string> refused;
  try {
    for (std::size_t taken = 0; !in_flight_.empty() && (taken < count || !refused.empty()); ++taken) {
      const resp::Reply reply = client_->receive();
      if (reply.is_error() && is_kind_of(resp::reason_of(reply.text), resp::Reason::kInDoubt))
        throw InDoubt(client_->address().text() + ": " + reply.text);
      delivery_.delivered += in_flight_.front().size();
      if (reply.is_error()) refused.push_back(std::move(in_flight_.front()));
      in_flight_.pop_front();
    }
  } catch (const std::runtime_error& error) {
    hang_up();
    throw InDoubt(error.what());
  }
  for (const std::string& batch : refused) {
    trusted_until_ = {};
    request([&] { return send("LOAD", token, batch); });
  }
}

resp::Reply Importer::connect() {
  client_.emplace(primary_.address(), access_, kBackupTimeout);
  resp::Reply opened = open();
  if (claim_.run.empty() || run_in(opened).empty()) return opened;
  client::Command command{"QUORATE", "IMPORT", "CLAIM", claim_.run, claim_.slots.text()};
  if (claim_.pattern) command.push_back(*claim_.pattern);
  return client_->call(command);
}

void Importer::hang_up() {
  client_.reset();
  in_flight_.clear();
  trusted_until_ = {};
  primary_.ask_again();
}

// If the shard no longer knows the token, and the claim stands, a try that was in doubt has ended the
// restore.
void Importer::end(const std::string& token, std::string_view library) {
  unsigned tries = 0;
  settle([&] {
    try {
      ++tries;
      request([&] { return send("END", token, library); });
    } catch (const Overtaken&) {
      if (tries == 1) throw;
      claim();
    }
  });
}

void Importer::request(absl::FunctionRef<resp::Reply()> exchange, bool patient) {
  const auto attempt = [&] {
    try {
      resp::Reply reply = client_ ? resp::Reply() : connect();
      if (!reply.is_error()) reply = exchange();
      if (!reply.is_error()) return;
      const std::string error = client_->address().text() + ": " + reply.text;
      const resp::Reason reason = resp::reason_of(reply.text);
      if (is_kind_of(reason, resp::Reason::kInDoubt)) throw InDoubt(error);
      if (reason == resp::Reason::kNoRestore) throw Overtaken();
      // The keys that were replaced hold their memory until they have been freed, so room may come too.
      const bool passing =
          remedy_for(reason) == resp::Remedy::kRetry || remedy_for(reason) == resp::Remedy::kRoom;
      throw client::RefusedError(reason, error, reason != resp::Reason::kReadOnly && !(patient && passing));
    } catch (const std::runtime_error&) {
      hang_up();
      throw;
    }
  };
  persist(attempt);
}

// Changes nothing. Half of the node's limit on a request leaves ample room for the other arguments.
resp::Reply Importer::open() {
  resp::Reply reply = client_->call({"QUORATE", "IMPORT", "OPEN"});
  if (!reply.is_error())
    request_bytes_ = std::clamp<std::size_t>(reply.elements.at(1).integer / 2, 1, 4 * kBatchBytes);
  return reply;
}

resp::Reply Importer::send(const char* step, const std::string& token, std::string_view entries) {
  resp::Reply reply = os::now() < trusted_until_ ? resp::Reply() : open();
  for (; !reply.is_error() && entries.size() > request_bytes_; entries.remove_prefix(request_bytes_))
    reply = client_->call({"QUORATE", "IMPORT", "MORE", std::string(entries.substr(0, request_bytes_))});
  if (reply.is_error()) return reply;
  try {
    reply = client_->call({"QUORATE", "IMPORT", step, token, std::string(entries)});
  } catch (const client::ConnectionError& error) {
    throw InDoubt(error.what());
  }
  trusted_until_ = os::now() + kBriefPause;
  return reply;
}

}  // namespace quorate::tools

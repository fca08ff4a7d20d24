#include "commands/transaction.h"

#include <algorithm>

#include "commands/once.h"

namespace quorate::commands {

// A rejected transaction queues nothing more, so its own limit does not bound these.
void Transaction::Tokens::add(Slot slot, std::string_view key, bool may_look) {
  constexpr std::size_t kMaxBytes = 1 << 20;
  last_is_hidden = !may_look || bytes + key.size() > kMaxBytes;
  if (last_is_hidden) return void(++hidden);
  keys.push_back({slot, std::string(key)});
  bytes += sizeof(Token) + key.size();
}

void Transaction::Tokens::take_back_last() {
  if (last_is_hidden) return void(--hidden);
  bytes -= sizeof(Token) + keys.back().key.size();
  keys.pop_back();
}

void Transaction::add(const Prepared& request) {
  const Command& command = *request.command;
  queued.push_back({request.command, static_cast<std::uint32_t>(request.args.size())});
  for (const std::string_view argument : request.args) {
    sizes.push_back(static_cast<std::uint32_t>(argument.size()));
    text.append(argument);
  }
  is_once(command) ? void(has_once = true) : void(flags |= command.flags);
  data_after_lasting |= lasting != nullptr && command.has(kRead | kWrite | kRouted);
  if (lasting == nullptr && command.has(kIrrevocable)) lasting = &command;
  if (!request.slot) return;
  cross_slot |= slot && slot != request.slot;
  slot = request.slot;
}

Transaction& Transactions::of(Session& session) {
  if (!session.transaction) {
    if (spare_.empty()) spare_.push_back(std::make_unique<Transaction>());
    session.transaction = std::move(spare_.back());
    spare_.pop_back();
  }
  return *session.transaction;
}

void Transactions::end_multi(Session& session) {
  session.in_multi = false;
  Transaction* const ended = session.transaction.get();
  if (ended == nullptr) return;
  ended->queued.clear();
  ended->sizes.clear();
  ended->text.clear();
  ended->flags = 0;
  ended->slot.reset();
  ended->cross_slot = ended->rejected = ended->has_once = ended->data_after_lasting = false;
  if (!ended->tokens.empty()) ended->tokens = {};
  ended->lasting = nullptr;
}

void Transactions::end(Session& session) {
  constexpr std::size_t kMaxSpares = 64;
  constexpr std::size_t kMaxSpareBytes = 8 << 10;
  const bool small = session.transaction && session.transaction->bytes() <= kMaxSpareBytes;
  end_multi(session);
  unwatch(session);
  std::unique_ptr<Transaction> ended = std::move(session.transaction);
  if (small && spare_.size() < kMaxSpares) spare_.push_back(std::move(ended));
}

void Transactions::watch(Session& session, Slot slot, std::string_view key, bool was_due) {
  constexpr std::size_t kOverhead = 128;
  Transaction& transaction = of(session);
  Watchers& watchers = watched_[key];
  if (std::ranges::count(watchers.transactions, &transaction, &Watcher::transaction) != 0) return;
  watchers.slot = slot;
  watchers.transactions.push_back({&transaction, was_due});
  watching_clients_ += transaction.watches.empty() ? 1 : 0;
  transaction.watches.push_back({slot, std::string(key)});
  transaction.watch_bytes += 2 * key.size() + kOverhead;
}

void Transactions::unwatch(Session& session) {
  Transaction* const transaction = session.transaction.get();
  if (transaction == nullptr) return;
  for (const Transaction::Watch& watch : transaction->watches) {
    const auto found = watched_.find(watch.key);
    auto& others = found->second.transactions;
    others.erase(std::ranges::find(others, transaction, &Watcher::transaction));
    if (others.empty()) watched_.erase(found);
  }
  watching_clients_ -= transaction->watches.empty() ? 0 : 1;
  transaction->watches.clear();
  transaction->watch_bytes = 0;
  transaction->watch_failed = false;
}

void Transactions::Watchers::fail() const {
  for (const Watcher& watcher : transactions) watcher.transaction->watch_failed = true;
}

void Transactions::key_changed(std::string_view key) {
  versions.key_changed(key);
  if (watched_.empty()) return;
  if (const auto found = watched_.find(key); found != watched_.end()) found->second.fail();
}

void Transactions::key_expired(std::string_view key) {
  if (!versions.was_due(key)) versions.key_changed(key);
  const auto found = watched_.find(key);
  if (found == watched_.end()) return;
  for (const Watcher& watcher : found->second.transactions)
    watcher.transaction->watch_failed |= !watcher.was_due;
}

void Transactions::keys_dropping(const keyspace::Keyspace& db) {
  versions.forget_if([&](Slot slot, std::string_view key) { return db.peek(slot, key) != nullptr; });
  for (const auto& [key, watchers] : watched_) {
    if (db.peek(watchers.slot, key) != nullptr) watchers.fail();
  }
}

void Transactions::fail_watches_in(SlotTest chosen) {
  versions.forget_if([&](Slot slot, std::string_view /*key*/) { return chosen(slot); });
  for (const auto& [key, watchers] : watched_) {
    if (chosen(watchers.slot)) watchers.fail();
  }
}

}  // namespace quorate::commands

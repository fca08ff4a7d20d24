#include "tools/migrate/key_copier.h"

#include <fmt/core.h>

#include <algorithm>
#include <future>

#include "os/clock.h"

namespace quorate::migrate {
namespace {

// A server closes the connection that sends it more.
constexpr std::size_t kMaxPayloadBytes = (512 << 20) - (64 << 10);
// Megabytes a second for copying huge keys again. That takes about a tenth of the source's time.
constexpr double kHugeKeysRate = 2;

// M4: SET would be faster, but clients use it too. One that a failover lost would then excuse a client's.
Command write_command(Dump& dump) {
  Command command{"RESTORE", dump.key,  std::to_string(std::max<std::int64_t>(dump.deadline, 0)),
                  "",        "REPLACE", "ABSTTL"};
  command[3] = std::move(dump.payload);
  return command;
}

}  // namespace

KeyCopier::KeyCopier(Target& target, rdb::Dialect dialect, double max_rate, Progress& progress)
    : target_(target),
      dialect_(dialect),
      huge_rate_(max_rate == 0 ? kHugeKeysRate : std::min(max_rate, kHugeKeysRate)),
      progress_(progress) {}

void KeyCopier::copy_scanned(Source& source, absl::FunctionRef<Keys(std::size_t)> next) {
  copy(source, next, false);
}

void KeyCopier::changed(Change change) {
  const bool replayed = !change.replay.empty() || change.fields;
  if (!large_.take(change)) {
    changed_.emplace(change.key);
  } else if (replayed) {
    in_doubt_.emplace_back(change.key);
  }
}

void KeyCopier::copy_changed(Source& source, Instant since, bool hurry) {
  for (std::string& key : large_.carry(source, target_)) changed_.insert(std::move(key));
  Keys keys;
  for (const std::string& key : std::exchange(changed_, {})) {
    if (!large_.is_huge(key) && !postpones(key)) {
      keys.push_back(key);
    } else if (postponed_.insert(key).second) {
      turns_.emplace_back(key, since);
    }
  }
  for (bool due = os::now() >= next_turn_; !turns_.empty() && (due || hurry); due = false) {
    postponed_.erase(keys.emplace_back(std::move(turns_.front().first)));
    turns_.pop_front();
  }
  in_doubt_.insert(in_doubt_.end(), keys.begin(), keys.end());
  const auto next = [&](std::size_t count) {
    const auto first = keys.end() - std::min(count, keys.size());
    Keys batch(std::make_move_iterator(first), std::make_move_iterator(keys.end()));
    keys.erase(first, keys.end());
    return batch;
  };
  copy(source, next, true);
}

void KeyCopier::compare_pending_lists(Source& source) {
  pending_lists_.compare(source, target_, [&](Change change) { changed(std::move(change)); });
}

void KeyCopier::feed_caught_up() {
  in_doubt_.erase(in_doubt_.begin(), in_doubt_.begin() + std::exchange(earlier_, 0));
}

void KeyCopier::after_failure() {
  for (std::string& key : std::exchange(in_doubt_, {})) changed_.insert(std::move(key));
  earlier_ = 0;
  large_.doubt_all();
}

// The target writes each batch, on another thread, while the next is read.
void KeyCopier::copy(Source& source, absl::FunctionRef<Keys(std::size_t)> next, bool changed) {
  std::vector<Dump> written;
  std::future<std::vector<resp::Reply>> replies;
  const auto await_target = [&] {
    if (replies.valid()) note_outcomes(written, replies.get());
  };
  const auto next_in_doubt = [&](std::size_t count) {
    Keys keys = next(count);
    if (!changed) in_doubt_.insert(in_doubt_.end(), keys.begin(), keys.end());
    return keys;
  };
  const auto wants_offset = [&](const std::string& key) { return large_.contains(key); };
  source.read(next_in_doubt, dialect_, wants_offset, [&](std::vector<Dump> dumps) {
    std::vector<client::Routed> commands = commands_for(dumps, changed);
    await_target();
    written = std::move(dumps);
    replies = std::async(std::launch::async,
                         [this, commands = std::move(commands)] { return target_.run(commands); });
  });
  await_target();
}

std::vector<client::Routed> KeyCopier::commands_for(std::vector<Dump>& dumps, bool changed) {
  std::vector<client::Routed> commands;
  std::uint64_t bytes = 0;
  for (Dump& dump : dumps) {
    if (dump.payload.size() + dump.key.size() > kMaxPayloadBytes) dump.error = "its payload is over 512 MiB";
    Command& command = commands.emplace_back(key_slot(dump.key)).command;
    bytes += dump.key.size() + dump.payload.size();
    large_.copied(dump, changed);
    pending_lists_.copied(dump, large_.contains(dump.key));
    if (changed && large_.is_huge(dump.key))
      next_turn_ = os::now() +
                   Duration(static_cast<std::int64_t>(static_cast<double>(dump.payload.size()) / huge_rate_));
    const bool absent = dump.deadline == Dump::kAbsent || !dump.error.empty();
    command = absent ? Command{"UNLINK", dump.key} : write_command(dump);
  }
  progress_.bytes_copied += bytes;
  if (!changed) progress_.keys_copied += dumps.size();
  return commands;
}

void KeyCopier::note_outcomes(const std::vector<Dump>& dumps, const std::vector<resp::Reply>& replies) {
  for (std::size_t i = 0; i < dumps.size(); ++i) {
    const std::string& key = dumps[i].key;
    const std::string& error = replies[i].is_error() ? replies[i].text : dumps[i].error;
    if (error.empty()) {
      progress_.keys.clear(key);
    } else {
      large_.doubt(key);
      progress_.keys.add(key, fmt::format("the key {} cannot be carried: {}", shown_name(key), error));
    }
  }
}

}  // namespace quorate::migrate

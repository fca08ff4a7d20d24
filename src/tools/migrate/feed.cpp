#include "tools/migrate/feed.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "base/entry.h"
#include "base/numbers.h"
#include "os/clock.h"
#include "resp/errors.h"
#include "tools/migrate/command_changes.h"
#include "tools/migrate/effect_changes.h"

namespace quorate::migrate {
namespace {

// A gateway or a hosted service may refuse a feed for good.
resp::Reply insist(client::Client& client, const Command& command) {
  resp::Reply reply = client.call(command);
  check_server(reply, client.address().text());
  if (reply.is_error())
    throw std::runtime_error(client.address().text() + " cannot be followed: " + reply.text);
  return reply;
}

// Reads a Quorate primary's confirmed stream.
class QuorateFeed final : public Feed {
 public:
  QuorateFeed(const Side& side, const Address& primary, const std::optional<FeedPosition>& earlier)
      : Feed(side, primary) {
    if (earlier) {
      const resp::Reply reply =
          client_.call({"QUORATE", "EXPORT", "CHANGES", earlier->history, std::to_string(earlier->offset)});
      check_server(reply, primary.text());
      resumed_ = !reply.is_error();
    }
    position_ = resumed_ ? *earlier : position_in(insist(client_, {"QUORATE", "EXPORT", "CHANGES"}));
  }

  // It asks once at least, since only that shows that the node still leads.
  void read_until(std::uint64_t offset, ChangeListener& listener) override {
    do {
      const resp::Reply reply = client_.demand({"QUORATE", "EXPORT"});
      std::uint64_t at = position_.offset;
      std::string_view entries = reply.elements.at(2).text;
      while (const std::optional<Entry> entry = take_entry(entries))
        report_effects(*entry, at += entry->whole.size(), listener);
      position_ = position_in(reply);
    } while (position_.offset < offset);
  }

 private:
  static FeedPosition position_in(const resp::Reply& reply) {
    return {std::to_string(reply.elements.at(3).integer),
            static_cast<std::uint64_t>(reply.elements.at(4).integer)};
  }
};

// Follows a Redis or Valkey primary as a replica does, but wants no snapshot.
class RedisFeed final : public Feed {
 public:
  RedisFeed(const Side& side, const Address& primary, const std::optional<FeedPosition>& earlier)
      : Feed(side, primary),
        side_(side),
        asker_(side.connect(primary)),
        commands_(side, asker_, position_.database) {
    keep_out_of_the_way();
    auto replication = info(client_, "replication");
    if (replication["role"] != "master")
      throw client::RefusedError(primary.text() + " is no longer a primary");
    // From the present, a primary that has a backlog goes on with no fork.
    position_ = earlier.value_or(
        FeedPosition{replication["master_replid"],
                     parse_decimal<std::uint64_t>(replication["master_repl_offset"]).value_or(0)});
    ask_for_stream(client_, position_.history, std::to_string(position_.offset + 1));
    const std::string answer = line();
    if (answer.starts_with("+CONTINUE ")) {
      position_.history = answer.substr(answer.find(' ') + 1);
      resumed_ = earlier.has_value();
    } else if (answer.starts_with("+FULLRESYNC ")) {
      const std::size_t first = answer.find(' ') + 1, last = answer.rfind(' ');
      position_ = {answer.substr(first, last - first),
                   parse_decimal<std::uint64_t>(answer.substr(last + 1)).value_or(0)};
      skip_snapshot();
    } else {
      const resp::Reason reason = resp::reason_of(answer);
      throw client::RefusedError(primary.text() + " refused PSYNC: " + answer,
                                 resp::access_denied(reason) || is_kind_of(reason, resp::Reason::kError));
    }
  }

  void read_until(std::uint64_t offset, ChangeListener& listener) override {
    acknowledge();
    for (Instant heard = os::now(); position_.offset < offset;) {
      std::string_view rest = client_.unread();
      if (!read_command(rest)) {
        if (client_.has_input(kAcknowledgeEvery) || os::now() > heard + kRequestTimeout) {
          client_.read_more();
          heard = os::now();
        }
        acknowledge();
        continue;
      }
      const std::size_t size = client_.unread().size() - rest.size();
      commands_.report(words_, position_.offset + size, listener);
      position_.offset += size;
      client_.consume(size);
    }
    if (os::now() > looked_at_ + kLookAtServerEvery) keep_out_of_the_way();
    prompt_for_database();
  }

 private:
  static constexpr Duration kAcknowledgeEvery = 100ms;
  static constexpr Duration kLookAtServerEvery = 100ms;

  static void ask_for_stream(client::Client& primary, const std::string& history, const std::string& offset) {
    insist(primary, {"REPLCONF", "capa", "eof", "capa", "psync2"});
    insist(primary, {"REPLCONF", "rdb-filter-only", ""});
    primary.queue({"PSYNC", history, offset});
    primary.flush();
  }

  // A primary names the database again once any replica has begun a full synchronization. That costs it a
  // fork, so it is asked only when replays are wanted, and only once.
  void prompt_for_database() {
    if (commands_.misses_database() && !std::exchange(prompted_, true))
      ask_for_stream(prompter_.emplace(side_.connect(primary())), "?", "-1");
    if (!prompter_ || !prompter_->has_input({})) return;
    prompter_->read_more();
    if (prompter_->unread().find_first_not_of('\n') != std::string_view::npos) prompter_.reset();
  }

  // The primary takes the feed for a replica. This ends the feed when that would change what it does.
  void keep_out_of_the_way() {
    looked_at_ = os::now();
    // It would pause its writes for shutdown-timeout, waiting for an offset that is never acknowledged.
    if (info(asker_, "server").contains("shutdown_in_milliseconds"))
      throw client::RefusedError(primary().text() + " is shutting down");
    auto replication = info(asker_, "replication");
    if (!replication.contains("min_slaves_good_slaves")) return;
    const auto feeds = std::ranges::count_if(replication, [](const auto& field) {
      return absl::StrContains(field.second, ",port=0,state=online");
    });
    const std::string name = "min-replicas-to-write";
    const std::uint64_t needed = number_in(settings_of(asker_, {name})[name]);
    if (needed != 0 && number_in(replication["min_slaves_good_slaves"]) - feeds == needed - 1) {
      throw client::RefusedError(
          primary().text() + " is a replica short of its min-replicas-to-write, and would count this as one");
    }
  }

  // After a snapshot the primary sends nothing until it gets one of these, and it may miss the first. The
  // offset is zero, so that WAIT never counts this as a replica.
  void acknowledge() {
    if (os::now() < acknowledged_at_ + kAcknowledgeEvery) return;
    acknowledged_at_ = os::now();
    client_.queue({"REPLCONF", "ACK", "0"});
    client_.flush();
  }

  // The primary sends empty lines while it prepares a snapshot.
  std::string line() {
    for (;;) {
      const std::string_view unread = client_.unread();
      const std::size_t end = unread.find('\n');
      if (end == unread.npos) {
        client_.read_more();
        continue;
      }
      const std::string text(unread.substr(0, std::min(end, unread.find('\r'))));
      client_.consume(end + 1);
      if (!text.empty()) return text;
    }
  }

  // It comes either after its size, or between two copies of a random mark.
  void skip_snapshot() {
    const std::string head = line();
    if (head.starts_with("$EOF:")) {
      const std::string mark = head.substr(5);
      for (; client_.unread().find(mark) == std::string_view::npos; client_.read_more())
        client_.consume(client_.unread().size() - std::min(client_.unread().size(), mark.size()));
      return client_.consume(client_.unread().find(mark) + mark.size());
    }
    std::optional<std::size_t> left = parse_decimal<std::size_t>(head.substr(1));
    if (!left) throw client::ConnectionError(primary().text() + " sent no snapshot, but " + head);
    for (; *left > client_.unread().size(); client_.read_more()) {
      *left -= client_.unread().size();
      client_.consume(client_.unread().size());
    }
    client_.consume(*left);
  }

  bool read_command(std::string_view& input) {
    const auto next = [&](resp::Type wanted, resp::Token& token) {
      const resp::ReadStatus status = resp::read_token(input, token);
      if (status == resp::ReadStatus::kIncomplete) return false;
      if (status == resp::ReadStatus::kComplete && token.type == wanted) return true;
      throw client::ConnectionError(primary().text() + " sent something other than a command");
    };
    resp::Token head, word;
    if (!next(resp::Type::kArray, head)) return false;
    for (words_.clear(); std::ssize(words_) < head.integer; words_.push_back(word.text)) {
      if (!next(resp::Type::kBulk, word)) return false;
    }
    return true;
  }

  const Side& side_;
  client::Client asker_;
  std::optional<client::Client> prompter_;
  bool prompted_ = false;
  CommandChanges commands_;
  std::vector<std::string_view> words_;
  Instant acknowledged_at_{};
  Instant looked_at_{};
};

}  // namespace

std::unique_ptr<Feed> Feed::open(const Side& side, const Address& primary,
                                 const std::optional<FeedPosition>& earlier) {
  if (side.is_quorate()) return std::make_unique<QuorateFeed>(side, primary, earlier);
  return std::make_unique<RedisFeed>(side, primary, earlier);
}

}  // namespace quorate::migrate

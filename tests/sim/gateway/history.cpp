#include "sim/gateway/history.h"

#include <map>
#include <set>

namespace quorate::sim::gateways {
namespace {

using Kind = Operation::Kind;
using Operations = std::vector<const Operation*>;
using Places = std::map<std::string, std::int64_t>;  // Of each value in a list, from 1.

void add_places(const std::string& key, Places& places, const Read& read, Stage& stage) {
  for (const resp::Reply& element : read({"LRANGE", key, "0", "-1"}).elements) {
    if (!places.emplace(element.text, places.size() + 1).second)
      stage.violate("a write ran twice", element.text);
  }
}

void check_outcome(const Operation& write, bool ran, Stage& stage) {
  if (write.done() && !ran) stage.violate("an acknowledged write is missing", write.value);
  if (write.refused() && ran)
    stage.violate("a refused write ran", write.value + ": " + write.reply.describe());
}

void check_list(const std::string& key, const Operations& operations, const Read& read, Stage& stage) {
  Places places;
  add_places(key, places, read, stage);
  std::map<unsigned, std::int64_t> seen;  // By client: the length that its operations so far have shown.
  std::map<unsigned, std::int64_t> last_places;  // By client: the highest of its writes so far.
  std::multimap<Instant, std::int64_t> answers;
  std::int64_t known = 0;  // The length that answers before this operation's start have shown.
  for (const Operation* const operation : operations) {
    for (; !answers.empty() && answers.begin()->first < operation->sent_at; answers.erase(answers.begin()))
      known = std::max(known, answers.begin()->second);
    const bool write = operation->kind == Kind::kPush;
    if (write) check_outcome(*operation, places.contains(operation->value), stage);
    // A write in doubt may run late, but not after one that its client sent later and that was acknowledged.
    if (write && !operation->keyless && places.contains(operation->value)) {
      std::int64_t& latest = last_places[operation->client];
      if (operation->done() && places[operation->value] < latest)
        stage.violate("a write in doubt ran after a later one", operation->value);
      latest = std::max(latest, places[operation->value]);
    }
    if (!operation->done()) continue;
    const std::int64_t after = operation->reply.integer;
    const std::int64_t before = after - (write ? 1 : 0);
    const std::string what =
        fmt::format("client {}, {} {} got {}", operation->client, key, operation->value, after);
    if (write ? places[operation->value] != after : std::cmp_greater(after, places.size()))
      stage.violate("a reply is not the true one", what);
    if (before < seen[operation->client]) stage.violate("a client's commands took effect out of order", what);
    if (before < known) stage.violate("a key went back in time", what);
    if (operation->watched_length.value_or(before) != before)
      stage.violate("a transaction ran although its key had changed", what);
    seen[operation->client] = after;
    answers.emplace(operation->answered_at, after);
  }
}

void check_queue(const std::string& key, const Operations& operations, const Read& read, Stage& stage) {
  Places moved;
  add_places(key + "taken", moved, read, stage);
  Places all = moved;
  add_places(key, all, read, stage);
  std::size_t doubts = 0;
  for (const Operation* const operation : operations) {
    if (operation->kind == Kind::kOffer) check_outcome(*operation, all.contains(operation->value), stage);
    if (operation->kind != Kind::kTake) continue;
    doubts += operation->in_doubt() ? 1 : 0;
    if (operation->done() && moved.erase(operation->reply.text) == 0)
      stage.violate("a reply is not the true one", operation->reply.text);
  }
  if (moved.size() > doubts)
    stage.violate("a blocking command took a value that nobody got", moved.begin()->first);
}

}  // namespace

void check_against(const History& history, const Read& read, Stage& stage) {
  std::map<std::string, Operations> lists;
  std::map<std::string, Operations> queues;
  for (const Operation& operation : history) {
    if (operation.kind == Kind::kPush || operation.kind == Kind::kLength)
      lists[operation.key].push_back(&operation);
    if (operation.kind == Kind::kOffer || operation.kind == Kind::kTake)
      queues[operation.key].push_back(&operation);
    if (operation.kind == Kind::kCount && operation.done() &&
        std::to_string(operation.reply.elements.size()) != operation.value)
      stage.violate("an answer for every shard left keys out", operation.reply.describe());
    if (operation.kind != Kind::kDelete) continue;
    const std::int64_t left =
        read({"EXISTS", operation.key}).integer + read({"EXISTS", operation.value}).integer;
    check_outcome(operation, operation.done() ? left == 0 && operation.reply.integer == 2 : left < 2, stage);
  }
  for (const auto& [key, operations] : lists) check_list(key, operations, read, stage);
  for (const auto& [key, operations] : queues) check_queue(key, operations, read, stage);
}

}  // namespace quorate::sim::gateways

// What the sorted-set and geo commands share.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "commands/collections/collection.h"
#include "keyspace/sorted_set/sorted_set.h"

namespace quorate::commands {

using keyspace::SortedSet;

struct Scored {
  std::string_view name;
  double score;
};

struct AddOptions {
  bool only_new = false;
  bool only_existing = false;
  bool only_greater = false;
  bool only_less = false;
  bool count_changed = false;
  bool increment = false;
};

// Does the work of ZADD on argument 1's key, and replies.
void add_members(Call& call, std::span<const Scored> members, const AddOptions& options);
// Replaces the key, or deletes it if there are no members, and replies with their number. The names may point
// into the key's old value.
void store_members(Call& call, std::string_view key, std::vector<Scored> members);

// The reply for a list of members. With scores it is flat in RESP2, and a list of pairs in RESP3.
class MemberReply {
 public:
  MemberReply(resp::Writer& reply, std::size_t count, bool with_scores)
      : reply_(reply), with_scores_(with_scores) {
    reply.array(with_scores && !reply.resp3() ? 2 * count : count);
  }
  void add(std::string_view name, double score) const {
    if (with_scores_ && reply_.resp3()) reply_.array(2);
    reply_.bulk(name);
    if (with_scores_) reply_.real(score);
  }

 private:
  resp::Writer& reply_;
  bool with_scores_;
};

// Calls visit(name, score) for each of the ranks, from the lowest unless `reverse`.
template <typename Visit>
void visit_ranks(const SortedSet& set, Ranks ranks, bool reverse, Visit visit) {
  if (ranks.count == 0) return;
  auto member = set.at(reverse ? ranks.first + ranks.count - 1 : ranks.first);
  for (std::size_t left = ranks.count; left > 0; --left, reverse ? member.previous() : member.next()) {
    visit(member.name(), member.score());
  }
}

}  // namespace quorate::commands

#include "cluster/wire/barred.h"

namespace quorate::cluster {
namespace {

template <typename... Kinds>
bool is_any_of(const Message& message) {
  return (std::holds_alternative<Kinds>(message) || ...);
}

bool serves_a_recovery(const Message& message) {
  const auto* call = std::get_if<PreVote>(&message);
  return call ? call->with_table : is_any_of<AskTime, Reborn>(message);
}

}  // namespace

bool may_hear(const LocalMap& map, const Message& message) {
  if (!map.left_out()) return !map.barred();
  if (const auto* probe = std::get_if<Probe>(&message)) return probe->answer;
  return serves_a_recovery(message) ||
         is_any_of<PreVoteReply, TellTime, Who, News, Pull, Roll, Renewal, Fragment>(message);
}

bool may_send_unasked(const LocalMap& map, const Message& message) {
  return map.left_out() ? serves_a_recovery(message) : !map.barred();
}

}  // namespace quorate::cluster

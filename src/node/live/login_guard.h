// Keeps a login that the cluster has revoked from working at a node which has not heard of that. Commands on
// keys need no guard, since they pass a primary, and a change of users is complete only when every copy that
// could lead has it.
#pragma once

#include "commands/executor.h"

namespace quorate::node {

// How much a request depends on the node having confirmed its users with other nodes.
enum class LoginStake : std::uint8_t {
  kNone,
  // It waits for a moment and then runs all the same, since an operator must be able to get into a node that
  // is cut off. What the login may then do is judged by the other two, which are refused in the end.
  kLogin,
  kOperation,  // An administrator's command, unless the connection has passed the OperatorCheck.
  kSecrecy,    // It shows keys, users or messages, or changes users or settings.
};
enum class LoginVerdict { kRun, kWait, kRefuse };

// Where anyone may come in, there is no login to revoke.
bool has_revocable_login(const commands::Session& session);

// For a request that no primary's gate vouches for.
LoginStake unguarded_stake_of(const commands::Session& session, const commands::Prepared& request);

// `gated`: a primary must confirm its reply.
inline LoginStake stake_of(const commands::Session& session, const commands::Prepared& request, bool gated) {
  const commands::Command* const command = request.command;
  if (command == nullptr ||
      (gated && !command->has(commands::kNoAuth) && command->group != commands::Group::kPubSub))
    return LoginStake::kNone;
  return unguarded_stake_of(session, request);
}

}  // namespace quorate::node

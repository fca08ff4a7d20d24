#include "node/live/login_guard.h"

#include "commands/access/users.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)

constexpr std::size_t kShortestHelloWithLogin = 5;

}  // namespace

bool has_revocable_login(const Session& session) {
  return session.authenticated && (session.password != 0 || session.user->name != kDefaultUser);
}

LoginStake unguarded_stake_of(const Session& session, const Prepared& request) {
  using enum LoginStake;
  const Command& command = *request.command;
  if (command.has(kSubscribes)) return has_revocable_login(session) ? kSecrecy : kNone;
  if (command.has(kNoAuth)) {
    const bool greets = command.has(kGreets) && request.args.size() >= kShortestHelloWithLogin;
    return greets || command.has(kLogsIn) ? kLogin : kNone;
  }
  if (!has_revocable_login(session)) return kNone;
  if (command.group == Group::kPubSub) return command.has(kUnsubscribes) ? kNone : kSecrecy;
  if (command.has(kOnReplicas) && command.has(kRead)) return kSecrecy;
  if (!command.has(kAdmin | kDangerous)) return kNone;
  if (command.has(kConfidential)) return kSecrecy;
  return session.proven_operator ? kNone : kOperation;
}

}  // namespace quorate::node

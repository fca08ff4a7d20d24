// The requests behind `quorate set`, `quorate user` and `quorate reload`. Those about users are subcommands
// of ACL, so that whoever may not use ACL cannot change a user.
#include <fmt/core.h>

#include "commands/parts.h"
#include "node/commands/after_errand.h"
#include "node/live/harm.h"
#include "node/live/reloader.h"
#include "resp/refusals.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)
using Kind = SharedValue::Kind;

const FamilyParts::Live& live_parts(const Call& call) { return families_of(call).live; }

template <Kind kind>
void shared(Call& call) {
  const std::size_t mark = call.reply.mark();
  std::size_t count = 0;
  for (const SharedValue& value : live_parts(call).live.store.values().all()) {
    if (value.kind != kind) continue;
    ++count;
    call.reply.array(3);
    call.reply.bulk(value.name);
    call.reply.integer(static_cast<std::int64_t>(value.version));
    call.reply.bulk_or_null(value.value);
  }
  call.reply.array_at(mark, count);
}

// The change outlasts restarts, so there would be no way back in.
void refuse_lockout(const Call& call, const std::string& rules) {
  Users trial = call.executor.users().fresh();
  trial.define(call[2], rules);
  const auto user = trial.find(call[2]);
  const auto denied = [&](std::string_view name) {
    return trial.check(*user, *call.executor.parts().table.find_full_name(name), call.args).has_value();
  };
  constexpr std::string_view kToolSends[] = {"quorate|status", "quorate|node", "acl|shared", "acl|share"};
  if (!user || !user->enabled || std::ranges::any_of(kToolSends, denied))
    throw std::runtime_error("that would lock you out; make the change as another user");
}

void list_slots(resp::Writer& reply, const SlotSet& slots) {
  reply.array(2 * slots.ranges().size());
  for (const SlotRange range : slots.ranges()) {
    reply.integer(range.first);
    reply.integer(range.last);
  }
}

// Rules are left out, since those who may read events need not be allowed to list users.
std::string deed_of(const SharedValue& value, bool deletes) {
  if (value.kind == Kind::kSetting)
    return value.value ? fmt::format("set {} to {}", value.name, *value.value) : "reset " + value.name;
  return fmt::format("{} the user {}", deletes ? "deleted" : value.value ? "changed" : "reset", value.name);
}

// A node that is behind may know a user whom the cluster has removed, so it first waits to catch up. That
// closes such a user's connection.
struct Sharing {
  std::optional<Instant> operator()(resp::Writer& reply, Instant now) {
    if (!merged && store.behind(now)) {
      if (now < give_up) return now + 5ms;
      reply.error("ERR This node is out of touch with the cluster");
      return std::nullopt;
    }
    if (!std::exchange(merged, true)) {
      store.merge(value);
      if (*store.values().find(value.kind, value.name) != value)
        return reply.error(text_of(resp::Reason::kSuperseded)), std::nullopt;
      recorder.record(value.kind == Kind::kUser ? cluster::EventKind::kUser : cluster::EventKind::kSetting,
                      deed);
      return now;  // The next turn starts to save it.
    }
    if (!store.saved() && store.save_failure().empty()) return kNever;
    if (!store.saved()) {
      reply.error("ERR It is in force here, but not saved: " + store.save_failure());
    } else if (value.kind == Kind::kUser) {
      list_slots(reply, replica.slots_with_own_users());
    } else {
      reply.ok();
    }
    return std::nullopt;
  }

  SharedStore& store;
  const replication::ShardCopy& replica;
  Recorder recorder;
  std::string deed;
  SharedValue value;
  Instant give_up = os::now() + 1500ms;
  bool merged = false;
};

template <Kind kind>
void share(Call& call) try {
  const std::optional<std::int64_t> version = call.non_negative(3);
  if (!version) return;
  const bool reset = call.is(4, "reset") && call.size() == 5;
  const bool deletes = kind == Kind::kUser && call.is(4, "delete") && call.size() == 5;
  if (!reset && !deletes && !(call.is(4, "set") && call.size() > 5)) return call.fail(kSyntaxError);
  if (!call.may_block) return call.fail("ERR This command must be sent by itself");

  LiveConfig& live = live_parts(call).live;
  SharedValue value = live.checked(kind, call[2], reset ? std::nullopt : std::optional(call.args.subspan(5)));
  const std::string outcome =
      value.value || kind == Kind::kSetting ? value.value.value_or("") : live.rules_in_files(call[2]);
  if (kind == Kind::kUser && call[2] == call.session.user->name) refuse_lockout(call, outcome);
  if (*version == 0 && kind == Kind::kSetting) {
    const std::string harm = harm_of(live.settings_with(value), families_of(call).info.figures());
    return call.reply.bulks(std::array{value.name, outcome, harm});
  }
  if (*version == 0) return call.reply.bulks(std::array{value.name, outcome});

  value.version = *version;
  const std::string deed = deed_of(value, deletes);
  answer_when(call, Sharing{live.store, live_parts(call).replica, recorder_of(call), deed, std::move(value)});
} catch (const std::runtime_error& error) {
  call.fail(fmt::format("ERR {}", error.what()));
}

void reload(Call& call) try {
  Reloader& reloader = live_parts(call).reloader;
  if (call.is(2, "read") && call.size() == 3) {
    return answer_after_errand(
        call, [settings = families_of(call).config.settings] { return AccessFiles(settings); },
        [&reloader](resp::Writer& reply, std::future<AccessFiles> files) {
          try {
            const auto [secret, password] = reloader.read(files.get());
            reply.bulks(std::array{secret, password});
          } catch (const std::runtime_error& error) {
            reply.error(fmt::format("ERR {}", error.what()));
          }
        });
  }
  if (call.size() != 4 || !(call.is(2, "use") || call.is(2, "retire"))) return call.fail(kSyntaxError);
  call.is(2, "use") ? reloader.use(call[3]) : reloader.retire(call[3]);
  recorder_of(call).record(cluster::EventKind::kUser, call.is(2, "use")
                                                          ? "reloaded the secret, password and ACL files"
                                                          : "retired the earlier secret and password");
  call.reply.ok();
} catch (const std::runtime_error& error) {
  call.fail(fmt::format("ERR {}", error.what()));
}

// Every user may send it, since it grants no right: it only stands in for the check of a login.
void prove(Call& call) {
  if (!call.session.authenticated) return call.fail(text_of(resp::Reason::kNoAuth));
  if (call.size() > 3) return call.fail_arity();
  if (call.session.gateway) return call.fail("ERR This command must be sent to a node, and not to a gateway");
  const OperatorCheck& operators = live_parts(call).live.operators;
  if (call.size() == 2)
    return call.reply.bulks(std::array{OperatorCheck::challenge(call.session), operators.folder().string()});
  static constexpr std::string_view kUnproven =
      "ERR That proves neither the cluster secret nor access to this node's folder";
  const std::uint64_t challenge = call.session.challenge;
  if (operators.accept(call.session, call[2])) return call.reply.ok();
  const std::string& file = families_of(call).config.settings.cluster_secret_file;
  if (challenge == 0 || file.empty()) return call.fail(kUnproven);
  // The file is read last, since a disk that hangs must not keep an operator out.
  answer_after_errand(
      call, [file] { return os::read_secret_file(file); },
      [&operators, &session = call.session, challenge, proof = std::string(call[2])](
          resp::Writer& reply, std::future<std::string> secret) {
        try {
          const std::string filed = secret.get();
          session.challenge = challenge;
          operators.accept(session, proof, filed) ? reply.ok() : reply.error(kUnproven);
        } catch (const std::runtime_error&) {
          reply.error(kUnproven);
        }
      });
}

constexpr Flags kChangesSettings = kAdmin | kNoMulti | kSecret;
constexpr Command kLiveCommands[] = {
    {"config|shared", 2, kAdmin, Group::kServer, kNoKeys, shared<Kind::kSetting>, "",
     "Lists the settings that were set for the whole cluster."},
    {"config|share", -5, kChangesSettings | kConfidential, Group::kServer, kNoKeys, share<Kind::kSetting>,
     "name version SET value|RESET", "Sets a live setting for the whole cluster, for quorate set."},
    {"acl|shared", 2, kAdmin | kConfidential, Group::kServer, kNoKeys, shared<Kind::kUser>, "",
     "Lists the users that were defined for the whole cluster."},
    {"acl|share", -5, kChangesSettings | kConfidential, Group::kServer, kNoKeys, share<Kind::kUser>,
     "user version SET rule [rule ...]|DELETE|RESET",
     "Defines a user for the whole cluster, for quorate user."},
    {"quorate|reload", -3, kChangesSettings, Group::kCluster, kNoKeys, reload,
     "READ|USE fingerprint|RETIRE fingerprint",
     "Takes one step in reading the secret, password and ACL files again, for quorate reload."},
    {"quorate|prove", -2, kNoAuth | kNoMulti | kNoScript | kSecret, Group::kCluster, kNoKeys, prove,
     "[proof]",
     "Shows a node that is cut off that the sender has the cluster secret, or can read its folder."},
};

}  // namespace

Family live_commands() { return kLiveCommands; }

}  // namespace quorate::node

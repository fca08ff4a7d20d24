// Every error that some program acts on, in one table. Code that refuses a request names a Reason, and code
// that meets an error asks about its Reason. resp/errors.h finds the Reason of an error that has arrived.
#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "base/check.h"

namespace quorate::resp {

// Nodes send these numbers to gateways, so add a new one at the end, and its row at the end of kRefusals.
enum class Reason : std::uint8_t {
  // One for each first word. It stands for every error with that word that has no row of its own.
  kOther,
  kError,
  kTryAgain,
  kClusterDown,
  kMoved,
  kAsk,
  kNoReplicas,
  kReadOnly,
  kLoading,
  kMasterDown,
  kBusy,
  kMisconfigured,
  kInDoubt,
  kOutOfMemory,
  kNoScript,
  kNoAuth,
  kWrongPass,
  kNoPermission,
  kAborted,
  kCrossSlot,
  kNoRestore,
  kCancelled,
  kSettled,
  kForgotten,
  kOutOfOrder,
  kOtherSlots,
  kLarge,

  kUnconfirmedWrite,
  kUnansweredByPrimary,
  kBehindRedirect,
  kBehindRefusedWrite,
  kLoneWrite,  // A read that may see a write which too few copies hold (N10).
  kDiskFailing,
  kOutOfDisk,
  kRestoring,
  kExportWhileRestoring,
  kUnconfirmed,  // This node leads, but cannot prove it.
  kLoginUnconfirmed,
  kNoCluster,
  kNotPrimary,
  kNoShard,
  kShardDown,
  kElecting,
  kTooFewVoters,
  kOtherShard,
  kSlotsStopped,
  kScriptSlotStopped,
  kSlotsChanging,
  kStandingIn,
  kStoodIn,
  kTooManyReplies,
  kForeignSession,
  kCommandDenied,
  kEvalDenied,
  kEvalRoDenied,
  kDiscarded,
  kNoSeat,  // The server then hangs up.
  kAskAgain,
  kSuperseded,
  kMigrating,
  kNoMigration,
  kBarred,
  kNotResp,
  kScanElsewhere,
  kReady,  // A gateway's blocked command would find something now (N11).
  kHubBackedUp,
  kUnconfirmedMessage,
  kMachineFull,
  kOperatorUnproven,
  kTimeUnknown,
  kOverloaded,
  kStandbyWrite,
  kStandbyRead,
  kUncopied,
  kNothingWritten,
  kRoleUnchecked,
  kWritesReplaced,
  kOldMap,
  kInputEnded,
  kWatchFailed,  // A client gets a null for it, unless its transaction is in doubt.
  kNeedScript,   // The shard lacks a script that the gateway may have (K2).
};

// Which other requests would be refused too, as far as this refusal shows.
enum class Scope : std::uint8_t {
  kRequest,     // None.
  kKeys,        // Those for some keys or slots. The rest of the shard may be served.
  kShard,       // Any that this node gets for the shard, or any write.
  kConnection,  // Those of this connection, or of its user.
};

// What may let the same request succeed.
enum class Remedy : std::uint8_t {
  kNone,
  kRetry,    // Time.
  kNewMap,   // Another node, which a new map will name.
  kRoom,     // Free memory, or free disk space.
  kScript,   // Sending the script's body.
  kLogin,    // A login, or more rights.
  kGateway,  // A step of the gateway's own. Clients never see these.
};

enum class Ran : bool { kNo, kMaybe };  // kNo promises that the request never will take effect (S6).

struct RefusalRow {
  Reason reason;
  Scope scope;
  Ran ran;
  Remedy remedy;
  // Each {} is a detail. Gateways of 0.2.1 and the parser recognise errors by this text.
  std::string_view text;
};

namespace refusal_table {

using enum Reason;
using enum Scope;

inline constexpr RefusalRow kRefusals[] = {
    // A script may fail after it has written.
    {kOther, kRequest, Ran::kMaybe, Remedy::kNone, "{}"},
    {kError, kRequest, Ran::kMaybe, Remedy::kNone, "ERR {}"},
    {kTryAgain, kShard, Ran::kNo, Remedy::kRetry, "TRYAGAIN {}"},
    {kClusterDown, kShard, Ran::kNo, Remedy::kNewMap, "CLUSTERDOWN {}"},
    // Clients split at the last colon, and expect no brackets around an IPv6 address.
    {kMoved, kKeys, Ran::kNo, Remedy::kNewMap, "MOVED {} {}:{}"},
    {kAsk, kKeys, Ran::kNo, Remedy::kNewMap, "ASK {}"},
    {kNoReplicas, kShard, Ran::kNo, Remedy::kRetry, "NOREPLICAS Not enough good replicas to write."},
    {kReadOnly, kShard, Ran::kNo, Remedy::kNewMap, "READONLY You can't write against a read only replica."},
    {kLoading, kShard, Ran::kNo, Remedy::kRetry, "LOADING {}"},
    {kMasterDown, kShard, Ran::kNo, Remedy::kRetry, "MASTERDOWN {}"},
    {kBusy, kShard, Ran::kNo, Remedy::kNone, "BUSY {}"},
    {kMisconfigured, kShard, Ran::kNo, Remedy::kNone, "MISCONF {}"},
    {kInDoubt, kShard, Ran::kMaybe, Remedy::kNone, "INDOUBT {}"},
    {kOutOfMemory, kShard, Ran::kNo, Remedy::kRoom,
     "OOM command not allowed when used memory > 'maxmemory'."},
    {kNoScript, kRequest, Ran::kNo, Remedy::kScript, "NOSCRIPT No matching script. Please use EVAL."},
    {kNoAuth, kConnection, Ran::kNo, Remedy::kLogin, "NOAUTH Authentication required."},
    {kWrongPass, kConnection, Ran::kNo, Remedy::kLogin,
     "WRONGPASS invalid username-password pair or user is disabled."},
    {kNoPermission, kConnection, Ran::kNo, Remedy::kLogin, "NOPERM {}"},
    {kAborted, kRequest, Ran::kNo, Remedy::kNone,
     "EXECABORT Transaction discarded because of previous errors."},
    {kCrossSlot, kRequest, Ran::kNo, Remedy::kNone, "CROSSSLOT Keys in request don't hash to the same slot"},
    {kNoRestore, kRequest, Ran::kNo, Remedy::kNone,
     "NORESTORE That restore has ended, or another has taken its slots"},
    {kCancelled, kRequest, Ran::kNo, Remedy::kNone, "CANCELLED The request had not run"},
    {kSettled, kRequest, Ran::kMaybe, Remedy::kNone, "SETTLED The sender has settled this request"},
    // These three speak of this sending. An earlier one under the same tag may have run.
    {kForgotten, kRequest, Ran::kNo, Remedy::kGateway, "FORGOTTEN {}"},
    {kOutOfOrder, kRequest, Ran::kNo, Remedy::kGateway,
     "OUTOFORDER The write that this request follows has not run"},
    {kOtherSlots, kRequest, Ran::kNo, Remedy::kGateway,
     "OTHERSLOTS This node does not serve the slots as the gateway expects"},
    {kLarge, kRequest, Ran::kNo, Remedy::kGateway, "LARGE {}"},

    {kUnconfirmedWrite, kShard, Ran::kMaybe, Remedy::kNone,
     "INDOUBT This node could not confirm the command with its replicas; it may or may not have taken "
     "effect"},
    {kUnansweredByPrimary, kShard, Ran::kMaybe, Remedy::kNone,
     "INDOUBT This replica's primary has not answered the command; it may or may not have taken effect"},
    {kBehindRedirect, kShard, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN An earlier command for this slot was redirected"},
    {kBehindRefusedWrite, kConnection, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN An earlier write of this connection was refused, so nothing was published"},
    {kLoneWrite, kKeys, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN The reply may show a write that only one copy holds, until a replica has caught up"},
    {kDiskFailing, kShard, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN This node cannot write its log, so it refuses writes"},
    {kOutOfDisk, kShard, Ran::kNo, Remedy::kRoom, "OOM command not allowed when the shard's disks are full."},
    {kRestoring, kKeys, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN A restore has not ended here. If it has stopped, run it again with --replace"},
    {kExportWhileRestoring, kKeys, Ran::kNo, Remedy::kRetry, "TRYAGAIN A restore has not ended here"},
    {kUnconfirmed, kShard, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN This node cannot confirm that it still leads the shard"},
    {kLoginUnconfirmed, kConnection, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN This node is out of touch with the cluster, and cannot tell whether your login still stands"},
    {kNoCluster, kShard, Ran::kNo, Remedy::kNewMap,
     "CLUSTERDOWN This node is in no cluster yet; see quorate create"},
    // With no slot there can be no MOVED, and CLUSTERDOWN is the only other error after which clients fetch
    // the map.
    {kNotPrimary, kShard, Ran::kNo, Remedy::kNewMap,
     "CLUSTERDOWN This node is not a primary; fetch the map again"},
    {kNoShard, kShard, Ran::kNo, Remedy::kRetry, "TRYAGAIN No shard serves this slot at present"},
    {kShardDown, kShard, Ran::kNo, Remedy::kRetry, "TRYAGAIN {}"},
    {kElecting, kShard, Ran::kNo, Remedy::kRetry, "TRYAGAIN Shard {} is changing its primary"},
    {kTooFewVoters, kShard, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN Shard {} has no primary, and too few voters are seated to elect one; see quorate status"},
    {kOtherShard, kShard, Ran::kNo, Remedy::kRetry, "TRYAGAIN This node leads another shard"},
    {kSlotsStopped, kShard, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN Some of this shard's slots cannot be served at the moment"},
    {kScriptSlotStopped, kShard, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN The slot that the script needs cannot be served at the moment"},
    {kSlotsChanging, kRequest, Ran::kNo, Remedy::kNewMap,
     "CLUSTERDOWN Slots have left this node or are on their way to it; fetch the map, and start again at "
     "every primary"},
    {kStandingIn, kShard, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN This address only stands in for a shard that is down"},
    {kStoodIn, kShard, Ran::kNo, Remedy::kNewMap,
     "CLUSTERDOWN This address only stood in for a shard that is back; fetch the map again"},
    {kTooManyReplies, kShard, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN This shard holds too many replies for gateways"},
    {kForeignSession, kConnection, Ran::kNo, Remedy::kLogin, "NOPERM This session belongs to another user"},
    {kCommandDenied, kConnection, Ran::kNo, Remedy::kLogin,
     "NOPERM User {} has no permissions to run the '{}' command"},
    {kEvalDenied, kConnection, Ran::kNo, Remedy::kLogin,
     "NOPERM User {} has no permissions to run the 'eval' command"},
    {kEvalRoDenied, kConnection, Ran::kNo, Remedy::kLogin,
     "NOPERM User {} has no permissions to run the 'eval_ro' command"},
    // Its detail is the error that ended the transaction.
    {kDiscarded, kRequest, Ran::kNo, Remedy::kNone, "EXECABORT Transaction discarded because of: {}"},
    {kNoSeat, kConnection, Ran::kNo, Remedy::kNone, "ERR max number of clients reached"},
    {kAskAgain, kRequest, Ran::kNo, Remedy::kNone, "ERR {}; ask again"},
    {kSuperseded, kRequest, Ran::kMaybe, Remedy::kNone, "ERR A later change has replaced this one"},
    {kMigrating, kKeys, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN A migration has not ended here. If it has stopped, quorate accept serves what it has copied"},
    {kNoMigration, kRequest, Ran::kNo, Remedy::kNone,
     "NOMIGRATION This connection's migration does not hold those slots"},
    {kBarred, kShard, Ran::kNo, Remedy::kRetry, "TRYAGAIN {}"},
    {kNotResp, kConnection, Ran::kNo, Remedy::kNone,
     "ERR This port speaks the Redis protocol, and not HTTP beyond GET and HEAD"},
    {kScanElsewhere, kShard, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN Slots have left this node, and their present owner has not answered for them"},
    {kReady, kRequest, Ran::kNo, Remedy::kGateway, "READY Send the command again if its client still waits"},
    {kHubBackedUp, kKeys, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN This channel's hub is down or far behind, so nothing was changed or published"},
    {kUnconfirmedMessage, kRequest, Ran::kMaybe, Remedy::kNone,
     "INDOUBT The channel's hub has not confirmed the message; it may or may not have been published"},
    {kMachineFull, kShard, Ran::kNo, Remedy::kRoom,
     "OOM command not allowed when a machine of the shard is running out of memory."},
    {kOperatorUnproven, kConnection, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN This node is out of touch with the cluster, and cannot tell whether your login still stands. "
     "Run quorate status or quorate recover with --cluster-secret-file FILE, or run it on this node's "
     "machine as root or as the node's user"},
    {kTimeUnknown, kKeys, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN The command reads or sets a deadline, and this host's clock is unchecked; start another host, "
     "or see quorate trust-clock"},
    {kOverloaded, kConnection, Ran::kNo, Remedy::kRetry, "TRYAGAIN The shard is overloaded"},
    {kStandbyWrite, kKeys, Ran::kNo, Remedy::kNone,
     "STANDBY This cluster is not the source, and refuses writes"},
    {kStandbyRead, kKeys, Ran::kNo, Remedy::kNone,
     "STANDBY This cluster is not the source; send STALEREADS to read what may be old"},
    {kUncopied, kKeys, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN This standby has yet to copy that from its source"},
    {kNothingWritten, kRequest, Ran::kNo, Remedy::kNone,
     "ERR This connection has written nothing; send WAITSTANDBY on the connection that wrote"},
    {kRoleUnchecked, kKeys, Ran::kNo, Remedy::kRetry,
     "TRYAGAIN This source has yet to hear that its standby was not promoted; see quorate status"},
    {kWritesReplaced, kRequest, Ran::kMaybe, Remedy::kNone,
     "INDOUBT This cluster's data was replaced by the other cluster's after this connection wrote, so its "
     "unconfirmed writes may be lost"},
    // Some clients repeat a CLUSTERDOWN without end, and never fetch the map on that connection.
    {kOldMap, kConnection, Ran::kNo, Remedy::kNone,
     "ERR This connection's map may lack a shard; reconnect the client or send CLUSTER SLOTS on this "
     "connection, and start again at every primary"},
    {kInputEnded, kConnection, Ran::kNo, Remedy::kNone,
     "ERR This connection has closed its sending side, so its blocking pop took nothing, and nothing behind "
     "the pop runs. Keep the connection open, or use a pop that does not block"},
    {kWatchFailed, kRequest, Ran::kNo, Remedy::kNone, "EXECABORT A watched key may have changed"},
    {kNeedScript, kRequest, Ran::kNo, Remedy::kGateway, "NEEDSCRIPT {}"},
};

static_assert(std::ranges::all_of(kRefusals, [](const RefusalRow& row) {
  return &row == &kRefusals[static_cast<std::size_t>(row.reason)];
}));

}  // namespace refusal_table

using refusal_table::kRefusals;

constexpr const RefusalRow& row_of(Reason reason) { return kRefusals[static_cast<std::size_t>(reason)]; }

// The error for a reason that has no details.
constexpr std::string_view text_of(Reason reason) { return row_of(reason).text; }
// The first word, such as MOVED.
constexpr std::string_view word_of(Reason reason) {
  return text_of(reason).substr(0, text_of(reason).find(' '));
}
// Whether clients see the same first word, as in `is_kind_of(reason, Reason::kTryAgain)`.
constexpr bool is_kind_of(Reason reason, Reason kind) { return word_of(reason) == word_of(kind); }

constexpr Scope scope_of(Reason reason) { return row_of(reason).scope; }
constexpr Remedy remedy_for(Reason reason) { return row_of(reason).remedy; }
constexpr bool may_have_run(Reason reason) { return row_of(reason).ran == Ran::kMaybe; }
// The request did not run because of the cluster's state, so it may succeed later or at another node.
constexpr bool worth_retrying(Reason reason) {
  return remedy_for(reason) == Remedy::kRetry || remedy_for(reason) == Remedy::kNewMap;
}
// Clients take the error to mean that the request did not run, and may send it again by themselves.
constexpr bool invites_repeat(Reason reason) {
  return worth_retrying(reason) || remedy_for(reason) == Remedy::kRoom ||
         remedy_for(reason) == Remedy::kScript;
}
constexpr bool access_denied(Reason reason) { return remedy_for(reason) == Remedy::kLogin; }

// A reason, and the error that a client gets for it.
struct Refusal {
  Refusal() = default;
  // It takes a detail for each {} of the reason's text.
  Refusal(Reason why, std::initializer_list<std::string_view> details = {}) : reason(why) {
    std::string_view rest = text_of(why);
    for (const std::string_view detail : details) {
      const std::size_t gap = rest.find("{}");
      QUORATE_CHECK(gap != std::string_view::npos);
      text.append(rest.substr(0, gap)).append(detail);
      rest.remove_prefix(gap + 2);
    }
    text.append(rest);
  }

  // For an error whose whole text is at hand.
  static Refusal worded(Reason why, std::string_view whole) {
    Refusal refusal;
    refusal.reason = why;
    refusal.text = whole;
    return refusal;
  }

  Reason reason = Reason::kOther;
  std::string text;
};

inline Refusal plain_error(std::string_view why) { return {Reason::kError, {why}}; }

}  // namespace quorate::resp

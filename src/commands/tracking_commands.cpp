// The subcommands of CLIENT for client-side caching.
#include "commands/families.h"
#include "commands/parts.h"

namespace quorate::commands {
namespace {

void client_tracking(Call& call) {
  Executor::Parts& parts = call.executor.parts();
  std::optional<Tracking> asked = Tracking::read(call.session.tracking.get(), call.args, call.reply);
  if (!asked) return;
  if (asked->redirect != 0 && parts.tracker.find_recipient(call.session, asked->redirect) == nullptr)
    return call.fail("ERR The client to redirect to does not exist, or is logged in as another user");
  asked->mode == Tracking::Mode::kOff ? parts.tracker.stop(call.session)
                                      : parts.track(call.session, std::move(*asked));
  call.reply.ok();
}

void client_caching(Call& call) {
  Tracking::answer_caching(call.session.tracking.get(), call[2], call.reply);
}

void client_getredir(Call& call) { Tracking::answer_getredir(call.session.tracking.get(), call.reply); }

void client_trackinginfo(Call& call) { Tracking::answer_info(call.session.tracking.get(), call.reply); }

constexpr Command kTrackingCommands[] = {
    {"client|tracking", -3, kNoScript, Group::kConnection, kNoKeys, client_tracking,
     "ON | OFF [REDIRECT id] [BCAST] [PREFIX prefix ...] [OPTIN | OPTOUT] [NOLOOP]",
     "Has the connection told when keys that it may have cached change."},
    {"client|caching", 3, kNoScript, Group::kConnection, kNoKeys, client_caching, "YES | NO",
     "Says whether to track the next command's keys, with OPTIN or OPTOUT."},
    {"client|getredir", 2, kNoScript, Group::kConnection, kNoKeys, client_getredir, "",
     "Returns the id of the client that gets this one's invalidations."},
    {"client|trackinginfo", 2, kNoScript, Group::kConnection, kNoKeys, client_trackinginfo, "",
     "Describes the connection's tracking."},
};

}  // namespace

Family tracking_commands() { return kTrackingCommands; }

}  // namespace quorate::commands

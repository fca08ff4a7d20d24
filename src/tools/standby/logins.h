// The users as whom the nodes of one cluster log in at another's.
#pragma once

#include "tools/admin/live_changes.h"
#include "tools/standby/region.h"

namespace quorate::standby {

// Throws unless the tool's own login may take steps and change users there. It changes nothing.
void require_rights(const Region& region);

// One cluster of a pair, with the addresses by which the other reaches it.
struct Party {
  const Region& region;
  const std::vector<Address>& nodes;
};
// Gives each side's nodes a login at the other's. The passwords are new, so no earlier standby has them.
// `require_pair` throws unless the two are still a pair. B15: a run that is paused anywhere in here undoes
// nothing of a later run's.
void exchange_logins(Party source, Party standby, const std::function<void()>& require_pair);

// A run takes a login's mark before it makes sure that the login is needless. If another run has changed the
// login since, the login stays, and the result is false.
tools::UserMark mark_of_login(const Region& host, std::string_view user);
bool delete_login(const Region& host, std::string_view user, const tools::UserMark& seen);

// B14: a side that was deposed by force keeps its password, under a name that can only ask for the roles.
// Call the first before the peer's login changes, and the second once the peer has changed.
void keep_deposed_login(const Region& host, const Survey& survey, Side next_peer);
void drop_needless_deposed_login(Region& host);

}  // namespace quorate::standby

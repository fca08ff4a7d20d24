// The users as whom the nodes of one cluster log in at another's.
#pragma once

#include "tools/standby/region.h"

namespace quorate::standby {

// Throws unless the tool's own login may take steps and change users there. It changes nothing.
void require_rights(const Region& region);
// Gives the visitor's nodes a login at the host's. The password is new, so no earlier standby has it.
// `require_pair` throws unless the two are still a pair.
void introduce(const Region& visitor, const Region& host, const std::vector<Address>& host_nodes,
               const std::function<void()>& require_pair);
void delete_peer_login(const Region& host);

// B14: a side that was deposed by force keeps its password, under a name that can only ask for the roles.
// Call the first before the peer's login changes, and the second once the peer has changed.
void keep_deposed_login(const Region& host, const Survey& survey, Side next_peer);
void drop_needless_deposed_login(const Region& host, const Survey& survey);

}  // namespace quorate::standby

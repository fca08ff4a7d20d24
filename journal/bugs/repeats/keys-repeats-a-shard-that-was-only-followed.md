# `KEYS` repeated a shard that the node had only followed

**Found by** a model tester. It was in no release.

**How it showed.** A replica of one shard restarted, and came to lead another. `KEYS` at all primaries listed the first shard twice, and failed while that shard was down.

**Cause.** A replica noted its shard in the file `slots`, since it might be promoted and die before it could note that.

**Fix.** [Records now list their leaders](../clients/scan-at-an-emptied-node.md), and at level 4 the file is no longer written. A file from level 3 still counts, since to ignore it would bring back a silent miss.

**Test.** `test_a_node_that_only_followed_a_shard_does_not_list_it_once_it_leads_another`.

**Why a former primary must still repeat.** X led shard A and now leads B, which Y led before. A client with the old map and one with the new map send X the same bytes. Only the first also asks Y, so Y could list A in X's place.
But B may fail over to Y between that client's two requests. Each node is then asked as B's present primary, exactly as a client with a current map would ask, and nobody lists A. So either one client gets repeats or the other misses keys.

# A shard evicted a script that was in use

**Found by** a model tester.

**How it showed.** A script ran by its hash at two shards. After thousands of other scripts at one of them, `EVALSHA` through a gateway got `NOSCRIPT` there once.

**Cause.** Eviction took whichever script its cursor came to, however busy that script was. A gateway stops sending the body once a shard has said that it has the script.

**Fix.** A primary spares at least the last 1,024 scripts that were called by their hashes, or that it has vouched for to a gateway. Sending the request again after `NOSCRIPT` was rejected, since the client's later commands may have run by then.

**Cost.** Each `EVALSHA` takes one more lookup, and a node keeps up to 2,048 hashes.

**What stays open.** The list is in the primary's memory. A script can still be evicted after 1,024 others were called by their hashes. Its client then gets the `NOSCRIPT` that any eviction brings. [A later fix](gateway-trusts-a-former-primary-about-a-script.md) covers a gateway's client after a change of primary.

**Tests.** `test_a_script_in_use_outlasts_a_flood_of_others` and `test_scripts_that_were_once_in_use_are_evicted_in_the_end` fail without the fix.

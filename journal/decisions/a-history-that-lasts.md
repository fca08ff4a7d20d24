# A history that lasts

**Tools and operations:** Keep events in a file, and let a gateway name its client in a prefix.

## The problem

A model tester sent a slow script and `FLUSHALL` through a gateway. No log mentioned the flush, and the slow log gave the address of the
gateway's link. A node's events also ended with its process.

## The file

The draft's event file is kept: checksummed records, appended by a thread of their own, and written anew once the file has doubled. A failed
write loses events and nothing else. A user's deed is synced at once, though its reply does not wait for that. Other events are written a
second later and are not synced, so that they do not queue ahead of a failover's votes. The draft did not sync the file's name, and this does.

## Naming a gateway's client

Clients share a gateway's links, so a node must be told with each request. The draft named only the gateway. These options were weighed by
reading, and none was timed.

| Option | Verdict |
| --- | --- |
| A field in `GATEWAY EXPECT` | It reaches only tagged requests, and costs a command and a reply |
| A client's number in the tag | The node would need every gateway's table of clients, and reads have no tag |
| A prefix, `GATEWAY FOR client` | Chosen. It has no state and no reply, so a resend to a new primary needs nothing more |

The prefix adds about 45 bytes and the client's name. `SET` and the fast commands go without it up to 4 KiB. [MONITOR's entry](monitor.md) has the rates before and after.

The extra bytes changed every simulated gateway's schedule, and seed 9 of the replacements then failed. A new client had been passed to the
second gateway before it subscribed, and the trial stopped that gateway. The judge now allows that close, which explained 8 of 9 failures in
2,399 seeds. The other, seed 2001 at the time, closed a subscriber about 2 s into a node's freeze of 3.8 s. Its cause was not confirmed.

## The user in the slow log

A seventh field in every entry could break clients that read exactly Redis's six, and a user inside the client's name would change that
field's meaning. So `SLOWLOG GET count WITHUSERS` asks for it.

# Metrics and the status page share the client port

**Tools and operations:** Serve HTTP on the client port.

## The problem

Each node must serve metrics, health checks and a status page, under the same access rules as clients. The page must show each
failover's steps, and those are logged by different nodes.

## Options

These were judged on paper; none is a matter of speed.

| Where HTTP is served | Against it |
| --- | --- |
| A port of its own | A third port to choose for each of many nodes on a machine, and a second copy of the rules for TLS, connection limits and idle strangers. Off by default, nobody finds it |
| The bus port | Operators close it to everything but nodes |
| The client port | It is refused at `maxclients`, and waits behind a long command |

The client port won. A connection whose first line is `GET /… HTTP/1.x` cannot be a valid command, since `GET` takes one key. The
rest of its input is never run, and other methods still close the connection, so a web page cannot post commands. A liveness
check that goes through the data thread is also the one that means something.

| How the page gets other nodes' steps | Against it |
| --- | --- |
| The browser asks each node | It must reach them all, with a login and a certificate for each, across origins |
| Steps are gossiped | Bus traffic at the worst moment, for a page that is seldom open |
| The serving node fetches them over a link | A step is lost with the node that took it |

The last won. Every node hears of each new primary, so the page asks only for the events of that shard's nodes, and only until it
has the first write.

## Size

A scrape of a node in a cluster of 84 was 13 KB and took under 2 ms. Latency has one histogram for all commands: one for each
command would be about 300,000 series at 540 nodes. Every node reports the shards' states as counts, and the alerts take the
median over nodes, so that a rack that is cut off, and sees everything else as down, raises no critical alert by itself.

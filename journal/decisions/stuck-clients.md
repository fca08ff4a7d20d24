# Clients that stay on a dead node are fixed by settings, and by restarting the node

**Gateways and clients:** Advise settings, and restart frozen nodes.

## The problem

A failover takes a fraction of a second after a crash, but that helps only a client that asks for the new map. Of six
stock clients on their defaults, five were still waiting on a paused primary 75 s later, and go-redis took a minute
even after a crash. [The manual](../../docs/clients.md) has every figure.

## Options

1. **Tell clients from another node.** Not built. They listen to no push about topology, and a client that is blocked
   reading from the frozen node reads nothing else.
2. **Restart the node, so that it redirects.** Its death resets the connections. On default clients this took
   go-redis's crash from 56 s to 0.13 s, node-redis's from 5.8 s to 0.27 s, and a pause from never to 5 s. It
   cannot help when the machine is gone, and it sets off the clients' own re-sends: one increment ran twice.
3. **Settings.** One-second timeouts gave 1 to 2.3 s for a pause or a silent loss, with no repeat seen. node-redis, Glide
   and phpredis also need the application to replace the client.

## The choice

The third is the advice, because only it covers a lost machine. The second is there for applications that cannot change.

## Two failures that were not the server's

- The BullMQ test hung in about one run of ten on two cores, which looked like a lost wake-up of a blocked `XREAD`. Its
  event listener connects lazily and reads from `$`, so a job could finish before that read was sent. Reading from
  id 0, which would still expose a lost wake-up, gave 105 clean runs out of 105.
- Debian's redis-py never recovered from any fault. It fails inside its own code when it reloads the map.

# Refusing forged and replayed datagrams without a clock

**The cluster's state:** Refuse replayed datagrams without a clock.

## Problem

The bus is UDP, and any node may have to reach any other at a moment's notice: a candidate asks all 180 voters, most
of which it has never spoken to. A tag under the cluster secret stops forgery. It does not stop someone from
recording a datagram and sending it again, to the same node, to another one, or to the same node after a restart.
The ballots tolerate repeats, but an old probe answer that is played back could keep a dead node looking alive.

## Options

These were reasoned about, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| A wall-clock stamp, accepted within a window | A clock step would cut a node off from the bus. No promise may rest on a clock, and the drills step clocks. |
| A counter for each sender, with a sliding window at the receiver | A restarted receiver has no window, so it accepts any recording. A datagram meant for one node is also fresh to every other. |
| A handshake for each pair, as in DTLS | The sender must queue datagrams and run timers for each of up to 1,500 peers, and start again when a peer restarts. |
| Name the receiver's run in each datagram, and bounce those that misname it | No queue and no timer. Chosen. |

## How it works

Each run draws a random 64-bit name. A datagram carries the sender's name, the name that it believes the receiver
has, a growing number and a 128-bit HMAC: 40 bytes in all. A receiver accepts a number once, and only under its own
name, so a recording is useless against another node or a later run.

A genuine datagram with the wrong name comes back whole, under the receiver's name. The sender learns the name and
sends the payload again. The payload travels in the bounce, so the sender keeps nothing, and a bounce is no larger
than what caused it.

The first draft had a hole: a recording played to a restarted node would bounce to its true sender, who would seal
the old payload afresh. So the number is the sender's monotonic time in microseconds, and a sender takes a bounce only
once, and only within 2 s of the original. That compares one machine's clock with itself.

One counter serves all of a sender's peers, so each receiver sees gaps, and a bitmap window would not do. The window
is the 32 highest numbers seen. A datagram that 32 later ones overtake is dropped, like any other loss.

## Cost

At first, the first datagram between two runs took one more round trip, and was sent three times in all. In a rack loss that is most datagrams,
since an heir has never spoken to most voters. A run's name is now its run id, which every map already holds, so only a seed or a
node that has just restarted still bounces.

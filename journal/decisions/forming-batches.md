# A round is sealed at once, or after 250 µs while another is in flight

**Replication and the request's path:** Seal a round at once, or soon after the one in flight.

## The problem

At Tollgate's 11,000 operations a second a shard, nearly every command gets a round of its own, and a round is
four messages and up to four wake-ups. The first side-by-side run showed it: 9,200 operations per CPU-second, level
with Valkey and WAIT, against 48,000 flat out, where rounds are shared. Fewer rounds cost less, and wait longer.

## Options

All were built behind variables in 8e7e3ad and 01c9610, and the losers were removed in e2aebe7.

| Option | Rule |
| --- | --- |
| at once | a round at the end of every turn that ran a command |
| one in flight | the next round waits for the last one's acknowledgements |
| gap | at once if none is in flight; otherwise 250 µs after the last, or at 16 KiB; eight in flight at most |
| linger | as gap, but never sooner than 250 µs after the last round |

`bench/compare customer-wait tollgate-wait --seconds 2 --keys 100000` at 10f59ce, with epoll, on an otherwise idle
32-core AMD EPYC virtual machine over loopback. Medians of three alternating runs, with the range.

| Option | 11,000/s: per CPU-second | p99, ms | Flat out: per CPU-second |
| --- | --- | --- | --- |
| at once | 9,635 (9,556-9,666) | 0.62 (0.61-0.66) | 67,500 (61,600-69,500) |
| one in flight | 10,129 (9,586-10,483) | 0.68 (0.62-0.70) | 71,600 (69,800-73,500) |
| gap | 10,070 (9,722-10,698) | 0.63 (0.61-0.68) | 72,600 (64,800-73,200) |
| linger | 12,400 (11,669-13,683) | 0.72 (0.70-0.77) | not run |
| Valkey 9.1 with WAIT 2 | 8,709 (8,462-8,762) | 1.76 (1.39-1.81) | |

An earlier set of three had shown a p99 of 1.1 to 1.2 ms for every option. That was the load generator, which
slept a whole millisecond once a tick. Seven options with one figure was the clue.

## The choice

Gap. On loopback it cannot be told from one in flight. It is chosen for what loopback does not show: with one in
flight, a command waits up to two round trips, and with the gap one round trip and 250 µs. That is arithmetic; the
two were not timed against each other on a slow network.

Linger saves a fifth of the CPU here, and was still turned down. It caps a client that sends one command at a
time at 4,000 a second, and it buys nothing once a round trip is longer than the gap.

The gap needs a timer only when rounds are slow. Setting one is dear in a virtual machine, so the primary keeps an
average of its round time and sets none while an acknowledgement will come first.

## The adaptive rule

Between Tollgate's rate and flat out, a round ends quickly and the next one leaves with few commands. So a round now lingers
out the gap if eight commands came while the last was in flight (6a12681). One client that waits for each reply never makes such a crowd.

Tollgate's traffic on 200 connections at e357666, against the same with `round_crowd` out of reach. Medians of six alternating
runs of 3 s, with the range, on a virtual machine whose host was busy.

| Offered, a second | Gap: thousands per CPU-second | Adaptive | Gap: p99, ms | Adaptive |
| --- | --- | --- | --- | --- |
| 30,000 | 22.1 (21.6-23.7) | 22.9 (22.3-24.6) | 2.5 (1.5-7.1) | 1.7 (1.0-4.7) |
| 45,000 | 34.8 (33.8-36.3) | 37.3 (36.3-38.4) | 2.9 (2.4-12) | 3.9 (2.2-5.5) |
| 60,000 | 50.0 (47.2-52.2) | 51.8 (51.1-53.7) | 13 (5.8-94) | 13 (5.9-59) |

It saves 4 to 7% there, and nothing flat out, where a turn is longer than the gap. These runs show no cost in the tail. Three sets on an
overloaded machine, at 50,000 a second, did: they saved 8 to 16%, with a median p99 of 11 to 32 ms against 3 to 9. That was not explained.

# A user's clients go in the order in which they came

**Gateways and clients:** A user's clients go in the order in which they came.

Since a gateway's clients have taken turns, `bench/gateway-peak` [had timeouts](gateway-take-over.md#the-peak-in-small) on nearly full cores.
A trace showed 1,000 clients in the thread's queue and 6,000 turns a second, so a round took 0.17 s, yet some clients waited 4.3 s. Short turns went first without limit, and a turn's length is a guess from the client's earlier turns.

| Option | Result |
| --- | --- |
| [Guess from the bytes that wait](../prototypes/turn-estimate.patch) | Tried earlier. It lowered the median, and not the timeouts |
| Cap a new client's guess at twice the mean | It was in place during that trace. It is now removed |
| No turns and no windows | 7,971 timeouts in one run on three busy cores, against 178,425 with them. It would give up all protection from floods |
| **The order of arrival, with turns under half as long overtaking for a quarter of the time** | Chosen. The longest wait for a turn was 0.23 s, and nothing timed out. The machine's other load varied between these three runs |

With it, the thread's queue gets at least as much of a round as the small reads that bypass it. That part was not measured alone.
In the scheduler's model, a client with a wrong guess among 1,000 waited 1.46 s before, and now waits under 0.1 s.

`bench/gateway-peak --shards 8 --racks 4 --hosts 2 --keys 100000 --connections 6000 --pipeline 32 --seconds 2 --repeats 1`, with folders on tmpfs, on eight cores of a 32-core EPYC.
Each cell is one run, and the builds ran in turn. "After" also has the changes to [the window](shedding-on-evidence.md#what-else-the-work-found).

| Operations a second | The slowest write, before | After | Timeouts, before | After |
| --- | --- | --- | --- | --- |
| 300,000 | 1.13 s | 0.49 s | 0 | 0 |
| 400,000 | 1.95 s | 1.22 s | 0 | 0 |
| 500,000, of which both builds carried 480,000 | 5.9 s | 3.8 s | 191,437 | 4,158 |

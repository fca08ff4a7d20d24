# A flood of unfinished requests made a full node refuse other clients' writes

**Found by** [a run on real machines](../../runs/real-machines-for-0.3.0.md) of 4 GiB. All 60 writes got `OOM` during a flood of 10,000 connections.

**Cause.** Other programs left the node a room of 90 to 250 MiB, and clients were always allowed 124 MiB for buffers. So the flood could exhaust the budget without being closed.

**Fix.** Clients give up as much as three quarters of that least allowance, if that leaves some room. [Smaller receive buffers](../memory/burst-fills-a-full-nodes-sockets.md) also slow such a flood.

**Cost.** A node with so little room closes its largest clients sooner. If even a quarter of their allowance does not fit, the node is out of memory, and refuses writes as before.

**Test.** `BudgetTest.AFloodIsClosedBeforeItExhaustsALittleRoom`. The run on real machines was not repeated.

# An emptied node forgot that it stood for a lost folder

The simulator showed it, once it no longer asked the node itself before excusing a shard. It is the rest of J10.

**How it showed.** A node started with an empty folder at its old address, and was stopped again early. Its shard then waited for ever for the old folder.

**Cause.** A later run kept the fact only if its saved map named the old node in a record. There might be no map yet, or one that was still behind.

**Fix.** A folder that has never had a map or a table counts as newly born. The fact is kept while the saved map shows any shard that is not whole, or another node at that address.

**Cost.** A node that has lost both files, and moves to the address of a node that is late, speaks for that node's folder, as an empty one would.

**Tests.** `Recovery.AnEmptiedNodeMayRestartAtAnyMoment`, and the simulator, whose excuse is gone. Its check for discarded data now also knows that a copy which starts anew under R5 keeps its log (seed 300001172).

# Messages that can gain fields

**The cluster's state:** Let messages and records gain fields.

## Problem

In 56c292e a struct was its fields in a row, and a decoder rejected left-over bytes. One new field in an acknowledgement or a
node's entry would have ended rolling upgrades, and the map and log used the same encoding. The cost showed in the code: four facts were
packed into other fields, such as "CREATE wrote this" in a version being odd.

## The encoding

These were weighed on paper. Only the last was built.

| Option | Verdict |
| --- | --- |
| A tag on each field, as in Protocol Buffers | A node's entry has over 20 fields, most of one byte, so tags would add about a quarter to it. Fields could be removed, which nothing needs |
| A version on each message, with a decoder for each | Every change leaves a copy of the old code behind, and an earlier node cannot read a later message at all |
| Only the outermost struct may grow, as its end is known | Free, but the structs most likely to grow, `Record` and `NodeEntry`, are always inside another |
| A length on each struct | Chosen. One byte each, and the list of fields stays the only description |

A frame's payload used to be its last field, which left no room for a new one. It is now simply the rest of the frame.

Nodes pass on records and entries. They could keep the bytes that they do not understand, but each struct would then own a string, and
equality and digests would have to allow for it. A new field in those waits for the protocol level instead.

In a simulated rack kill at 540 nodes (`simulate --lose-rack kill --nodes 540 --capacity 100000 --latency 1200`, one run each), 56c292e sent 52,498
datagrams, with a peak of 324 KB/s for one node. 2a6789a sent 54,661, with 325 KB/s, and the worst outage was 35 ms in both. That commit has the lengths, packets of
1,280 bytes in place of 1,500, and many other changes, so it bounds their cost only roughly.

## Old files

A ring has no version, and a block's version does not reach the code that decodes its records. One log can also hold both forms, since a
new run continues the old one's. So each value says which it is. Every old value begins with a varint, and no writer ever gave a varint a needless
second byte, so `80 00` marks the new form.

Frozen copies of the old structs, with conversions, would have been about 20 more types. Each struct says instead how many fields it had,
and the same decoder reads both. The risk is that someone reorders a field. The fixtures guard that: the released executable wrote them before any format
changed, with a reshard, a failover and a tombstone in the map, and with rings that hold acknowledged writes which no log has.

## Testing an upgrade with one source tree

The old test needed the earlier release's executable, so CI skipped it. A setting that caps the level would be easy to test, but such a node still
decodes everything, so the test would prove little. `quorate_next` is the same objects with two functions replaced at link time: it knows a higher
level, and appends a field to every struct. The present release then really meets bytes that it does not know, on the bus, on links and in
its own folder after a step back. It costs one link.

Failed nodes hold the level back. Counting only live ones would let a node that was merely rebooting come back to a cluster that refuses it.

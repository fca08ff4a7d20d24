# Good backups were refused, and a damaged one was not

Model testers found these:

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| tools-backup-with-large-string-is-refused | A bitmap of 100 MB counted as 55 GB | The size check forgot its scratch keys every 64 MB, so each piece made the string anew. So did the node's trial of each request | The tool keeps a slot until its last entry. The node reads entries through without applying them |
| tools-backup-under-writes-is-refused | 287 MB counted as 815 MB | Overwrites of forgotten keys freed nothing | The same. The tool also sends only the final keys, so a node never holds more than the plan said |
| tools-restore-trusts-damaged-manifest | One flipped bit left 189 keys out, with exit 0 | The manifest had no checksum, and entries of unlisted slots were skipped | It has one, and its version is checked. A file with keys of unlisted slots is refused, which covers older backups |
| backup-sticks-to-a-cut-off-primary | A backup asked a deposed primary for 45 s | It always asked the same node for the map | Each try asks the next node |

**Cost.** A restore applies the backup twice in the tool, where it did once, and reads it three times. For a shard that took writes during its backup, it needs the shard's size in memory, up to an eighth of the machine's; beyond that it reads the file again for the remaining slots.

**Tests.** `tests/unit/tools/saved_part_test.cpp` for overwrites; and in `tests/cluster/test_backup.py`, those of a long string, of a damaged manifest and of a cut-off primary.

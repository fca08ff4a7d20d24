# Scripts filled disks that already counted as full

**Found by** a model tester.

**How it showed.** A shard refused plain writes for its disks. A script that ran `EXPIRE` and then `RPUSH` went on until the last byte was gone, and deletions stopped.

**Cause.** The rule that undoes a request which leaves the data larger held for a lack of memory, but not for a lack of disk.

**Fix.** While the disks are full, it holds for any request that runs a command which adds data.

**What failed.** A first version applied it to every request. It then refused a script that only renewed an expiry and popped.

**Cost.** Such a script now gets `OOM`, and changes nothing.

**Test.** `test_a_script_that_begins_with_a_harmless_write_adds_nothing_to_full_disks`.

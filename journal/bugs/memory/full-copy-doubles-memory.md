# A full copy over unlike data nearly doubled a replica's memory

A model tester filled a shard with 473 MB of small keys, stopped a replica, and replaced them with values of 20 KB. The replica loaded its old data, took a full copy, and peaked at 886 MB. A container's limit could have killed it at each try.

**Cause.** The old keys were freed as fast as new ones came, counted in bytes. But a slab goes back only when all of its blocks are free, and each slab holds keys of many slots. Values of another size could use none of the gaps.

| Option | Peak |
| --- | --- |
| Freeing in pace with the new data | 886 MB |
| Withholding acknowledgements while the loading threads have old data beside them | 912 MB. This was a wrong guess: a node with old data did not use those threads at all |
| Freeing all of the old data and giving its chunks back, before the first piece | 603 MB |

The last was chosen. The copy starts later, by the time that freeing takes, and then loads on threads, which it could not beside old data. The stream is logged and acknowledged meanwhile.

The first version crashed, because it unmapped chunks whose headers a defragmentation still held. Such a chunk now keeps its header.
`test_a_full_copy_frees_the_data_that_it_replaces_first` failed before the fix, and also caught that crash.

# A load that had paused for memory outlasted its shard's data

**Found by** a model tester.

**How it showed.** A replica of a shard of 200 MB restarted in a container of 128 MiB, and paused its load. The shard was then flushed, and the replica stayed out.

**Cause.** Only more memory could end the pause. The node did not even act on a primary's word that its files were of no use.

**Fix.** The primary's answer to a loading node now gives the size of its data, and a paused node keeps asking. Once the shard has less data than the node has already loaded, the node skims its log, shelves its files and takes a full copy. The skim's rules of safety are unchanged: the record does not name the node, and the primary's history has every write that the node holds as committed (R4).
Giving the files up at the first pause was rejected. A brief shortage on the machine would then cost a full copy, and a copy that cannot fit would burden the primary for nothing.

**Cost.** The frame `Reach` has one more field, which older nodes skip. Such a node also skims beside a lone primary. If that primary is lost before the full copy ends, the node needs more memory, as before, and may need `quorate recover` too.

**Test.** `test_a_copy_that_could_not_load_rejoins_once_the_data_fits`.

**Still open.** After a power cut, the shard and `recover` wait for such a node (`memory_paused_load_holds_up_a_restart`). Going on without its log would break F4, since the other folders may have been rolled back unseen. The node could skim its log and report only its position, but that changes a rule of safety, and has not been modelled or tried.

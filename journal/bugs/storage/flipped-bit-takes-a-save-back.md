# A flipped bit took back a vote, a map or a change of users

**Found by** a model tester, as a sibling of fault 7.

**How it showed.** One wrong bit in the newer of `votes.*`, `map.*` or `shared.*` made the value before it count, with no message. One in `node-id` gave another id, so the node disowned its map and votes, and a lone node lost its cluster.

**Cause.** A file with a bad checksum looked just like a save that a power cut had torn, and the id was stored once.

**Fix,** taken from the draft of 0.3.0. Each file holds its value twice, in different sectors, and either copy counts. Each also holds the id, from which a `node-id` with a few wrong digits is repaired. Any file that is not whole is named in the log.

**Cost.** A save writes twice the bytes, and 4 KiB more at most, still with one sync. Earlier releases read the first copy as before. A file that they wrote gains the second at its next save.

**Tests.** `FolderTest.ADamagedByteTakesNoVoteBack` and `ADamagedIdIsTakenFromTheMap`. `test_a_flipped_bit_in_a_small_file_loses_nothing` fails for all four files on 1ca9f06.
The test of a torn save now spoils both copies, since one is no longer a torn save.

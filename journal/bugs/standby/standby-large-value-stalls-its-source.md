# A value of 400 MiB stalls a standby's source

**Found by** a model. It is open.

**How it showed.** A small write waited 1.5 s and 1.6 s in two runs.

**Cause.** A feed's frame holds whole entries, and the node copies such an entry several times in one turn.

**Attempt.** Sending the encoded frame without its last copy left waits of 1.1 s and 1.2 s, and was not kept. A fix must read and send one entry in pieces.

**Test.** The expected failure `standby_large_value_stalls_its_source`.

# A renewal of the roll interrupted an election on slow disks

**Found by** the simulator, [in 8 of 400 seeds](../../decisions/rare-failures.md#two-heirs-outbid-each-other-for-good-on-slow-disks).

**Cause.** A driver waited for elections for eight of its own saves. One whose last save was quick took an election for stuck, and sealed the voters.

**Fix.** Each answer to a driver's `PreVote` says how long an election may take on that voter's disk, and the driver waits by the slowest.

**Cost.** A field in that answer. While an election cannot end, one voter with a slow disk delays the renewal by eight of its saves. A renewal that was sealed before the failure still goes first.

**Test.** `Renewals.WaitForAnElectionOnTheSlowestVotersDisk`.

# Small ways in which the tools misled

Model testers found these:

| Bug | How it showed | Cause and fix | Test |
| --- | --- | --- | --- |
| 39 | `backup` given a gateway spun for 60 s | A gateway's slot map names itself. The tools now learn the nodes from `STATUS` | `test_a_gateway_s_address_will_do` |
| 39 | `status` printed a JSON exception for an older node | The error now says that the releases differ, and what to do | `test_an_answer_of_another_release_is_explained` |
| 39 | The status page's rows of hand-overs ran together | The style covered only failovers | `test_status_page.py` |
| 39 | The scrape example failed against the documented deployment | It lacked TLS and the nodes' names | None |
| wait-passes-a-node-that-is-shut-out | `wait` passed a spare that had heard from no one | It answered from its saved map. Until it hears a node, it is not ready and says that it is isolated | `Status.ASpareThatHasHeardFromNoOneIsNotReady` |
| drain-gives-away-the-majority | `drain` called two of three voters safe to stop | Seats were ignored if under three nodes stayed. It now waits for two to hold seats, and refuses to leave one | `Survivors.ADrainLeavesAMajorityOfTheVoters` |
| stale-reshard-undoes-a-later-one | A resharding that was asked of a cut-off node began when the cut healed, and undid a later one | The node set the goal alone. It now calls the voters first. A cut in the moment between that call and the broadcast could still do it | `Moves.ANodeThatIsCutOffSetsNoGoal` |
| drain-fails-during-an-upgrade | `drain` failed against a node of the last release | The fix for FAIL nodes added a field to the answer, and the tool demanded it | `test_drain_takes_the_answer_of_the_last_release` |

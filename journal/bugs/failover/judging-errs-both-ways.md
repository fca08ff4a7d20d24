# Sick copies that stay, and healthy ones that are dropped

These bugs are open. Model testers, the simulator and runs on real machines found them. Four cures were built, and measured by the scorecard of health, with three or six seeds a row. Each only moved the error, so none was kept.

| Bug | Cure | Gain | Loss |
| --- | --- | --- | --- |
| A sick machine stays amid noise | Halve the spans of the tests for steady slowness | A stuttering replica left after 1.2 s, not 2.0, and a delayed one after 2.0 s, not 3.6 | Noise alone cost 18 copies, not 3 |
| Copies on stalling hosts are dropped again and again | Four times the probation, up to a minute | None: 50 drops either way | Shards lacked a copy for 9.8 s of 30, not 5.4 |
| A healthy primary gives way to its only replica, whose link is sick | Drop the replica, and stay | With blocked TCP at the replica, no healthy primary went, against six of six | With blocked TCP at the primary, all six healthy replicas went. A trickle stayed as it was |
| A rack that is cut off host by host drops healthy copies | Drop no copy for silence before `evict-after` | 1 healthy copy went, not 11 | A silent replica held up its shard for 336 ms, not 52, and one behind an MTU hole for 2 s, not 0.3 |

A shard of two copies needs a third node's evidence about streams, which no message carries yet. Nothing was built for tiny buffers, or for a lossy primary that drops a healthy replica.

**Tests.** Stories of `OpenBugs` show these: `AStutteringMachineLeaves...`, `AHostThatIsSlowInSpells...`, `ARackThatIsCutOff...` and `APrimaryThatLosesPackets...`. The last loses only large packets, amid noise; random loss on a calm network dropped no healthy replica in 150 seeds.
`trickle_holds_the_shard` shows the shard of two. `overload_fails_healthy_nodes` passed two more runs, with every promotion within 1.7 s, so its rare failure is still not traced.
The sick drills keep `only_noise_kept_nodes_in`, which turns just the first of these bugs into an expected failure.

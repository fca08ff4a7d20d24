# A shard stayed down beside two intact copies when its nodes had stopped in turn

It was a known issue, which the test of pods met. A replica was dropped just before all nodes stopped, and the primary never returned. F4 wanted two trusted logs that the record names, and only one came back.

By default the shard must still wait: this is the same picture as [two snapshots beside a slow copy](snapshots-outvote-a-slow-copy.md). With `restart-without-silent yes`, the dropped copy's trusted folder now serves as the second, and an eligible copy's as the proof. `models/sealed.pml` already showed that one trusted log is enough. An eligible copy is a named one there, since no write is acknowledged without it.

`CopiesThatStoppedInTurnDoWithoutTheirPrimary` shows it, and the switch `F4_proved` shows that dropped copies alone lose a write. If the primary lived long enough to take a logger, the shard still needs `recover`.

# The order of a gateway's requests behind OOM

**Gateways and clients:** The order of a gateway's requests behind OOM.

A model tester sent `SET k b; GET k; DEL k` through a gateway at `maxmemory`, and got `OOM`, the old value and 1. A node refuses all three, so that a retry keeps their order, and the promises say so. To a gateway, `OOM` was a final reply like any other, so the next write's `after` was satisfied. With one memory budget a large write can be refused where a small one fits, which makes this commoner.

| Option | Verdict |
| --- | --- |
| State the exception | A promise may not gain a condition |
| The node gives `OOM` to everything behind the stored reply | It no longer knows that write's keys, so deletions of other keys would fail, and those are the way out |
| The node refuses them as out of order, and the gateway decides | Chosen. A request that may pass costs one more round trip. A gateway of 0.2.1 simply sends them again |

The gateway uses a request's `last_word`, so one that is in doubt is cancelled first, and gets its real reply if it had run. A blocking command behind an `OOM` is refused whatever its keys are. `test_requests_behind_an_oom_get_what_a_node_gives` failed before.

## Requests that the gateway held back

That rule covered only the write's chain. The model tester then put `WAIT`, `PUBLISH`, `DBSIZE`, a blocking command, a watched transaction or 600 reads between the `SET` and the `DEL`. The gateway had not yet read the `DEL` when the `OOM` came, and it ran.

| Option | Verdict |
| --- | --- |
| Refuse all of the client's writes until it has seen the error, as is done for `PUBLISH` | It refuses other slots, and the deletions that make room |
| Let each refused request prolong the refusal | A loader whose input never runs dry would be refused for ever, even once there is room |
| Keep the refusal for the input that had arrived, by slot and key | Chosen, since it is a node's rule. One function now judges both the chain and that input |

A client has this state only after an `OOM`, so other clients pay one test of a pointer for each request. A client with such input is not passed to a new gateway, as after any failed write. An `EXEC` behind an `OOM` now gets `EXECABORT`, as it does when it meets the `OOM` itself.

`test_requests_that_a_gateway_holds_back_do_not_pass_an_oom` failed before. The simulator's scenario `pipeline_meets_a_full_shard` catches `N7_oom_chain` and `N7_oom_input`.
Of the model tester's 29 pipelines, 27 now leave the same data through a gateway as at a node. The other two delete keys of two slots at once, which a node refuses. A gateway deletes the key of the other slot, and says `INDOUBT`.

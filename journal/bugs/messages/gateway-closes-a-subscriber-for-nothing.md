# The simulator says that a gateway closes a subscriber for nothing

**Found by** the gateway's simulator. Changes of timing have moved it away from its first four seeds, which were never traced.

**What the traces show.** In the two seeds that were traced, the close is right, and the judge is wrong. It takes any node that has listened for a second for a spare that covers a crash.

- In seed 5419, the spare had begun to listen at a later place than the crashed primary had reached. No link had the messages in between.
- In seed 2763 of a replacement, the primary crashed at place 12 and the spare had begun at 16. The node that the judge counted was frozen.

**What is left.** Both seeds pass with [a more exact judge](../../prototypes/judge-of-spare-feeds.patch). That judge excuses more closes, so it needs a second reader before it replaces the present one.

Later changes of timing moved the close away from those two seeds as well. It now shows in seed 4834, for a shard channel, and in seed 1219 of a replacement. Neither has been traced, nor tried with the more exact judge.

**Test.** `tests/known/bugs/gateway_closes_a_subscriber_for_nothing.py`, which is expected to fail.

**End.** The cause was never traced, and the code has gone: a gateway now follows [one log and its roster](../../decisions/one-log-for-messages.md) on one link. The seeds pass, as `Gateways.CloseASubscriberOnlyForAGap`.

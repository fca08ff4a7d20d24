# No node led after a restart on a network with a round trip of 2.4 s

**Found by** a model tester, with a node timeout of 10 s. There were two causes, and only the second was known.

**The roll was never renewed.** A driver gave up its first step after 1 s, whatever the node timeout, and its next try ignored the answers to the last. Late probes stretch that wait, but with a long timeout no probe counts as late.
It is now the node timeout, if that is longer. `Recovery.ALongNodeTimeoutLetsARenewalFinishOnASlowNetwork` fails without the fix. With such a timeout, a driver whose wanted voter dies takes that long to choose another.

**No node can check its clock.** That stays. An answer shows the other clock at some moment of the round trip, and nothing shows which. A clock that is right, with 2.4 s on the way there, gives the same answers as one that is 2.4 s behind with 2.4 s on the way back.
So any guess is wrong by 1.2 s in one of the two, and a key's expiry is promised to a second. `quorate status` said only that the shard was electing. It now shows a `clock` problem for each such node, as the model tester's script showed.

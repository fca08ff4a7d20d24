# A gateway passed on messages that nodes of level 2 had reordered

**Found by** a model tester, who saw that the gateway's simulator no longer reordered messages at that level.

**Cause.** The gateway of 0.2.1 dropped a message whose number was not beyond its origin's last. That guard went when messages got places, although they have none during an upgrade from 0.2.1.

**Fix.** The gateway keeps each origin's last number in each lane, and closes the subscriber at a late message.

**Test.** `Gateways.KeepOrderThoughNodesOfTheSecondLevelLoseIt`.

# An old source accepted a subscriber that heard nothing

**Found by** a model tester.

**How it showed.** A subscriber that a promotion had closed came back to the old source, and stayed open there.

**Cause.** Subscriptions and messages pass no gate, so nothing looked at the role.

**Fix.** `Checks::check_role` refuses both at every node of a cluster that is not the source, unless the connection has sent `STALEREADS`. The same change of role closes the node's subscribers, so none slips in between.

**Test.** `test_standby_messages.py`.

**Cost.** A program that listens at both sides must send `STALEREADS` first, and cannot do so through a gateway of 0.3.0. A spare refuses until it hears of a promotion.

# An old source on 0.3.0 never stopped after an unpair

**Found by** a model tester.

**How it showed.** The new source was unpaired, or got another standby. The old source returned on 0.3.0, and took writes for good.

**Cause.** That release logs in only as `quorate-standby`, and heeds only a report that names it as the peer.

**Fix.** A node takes that login for `quorate-deposed` if the password is that user's, with only that user's rights. Its reports to that user name a deposed side as the peer. With several such sides, each report picks one at random.

**Test.** `test_an_old_source_of_the_earlier_release_stops_whatever_its_heir_has_done`.

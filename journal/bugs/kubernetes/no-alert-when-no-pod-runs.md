# No alert fired when no pod ran

**Found by** a model tester.

**How it showed.** All pods were `Pending`, and nothing fired in 100 s.

**Cause.** A pod with no address is no target, so `up` vanished and was never 0.

**Fix.** `QuorateClusterDown` fires for a job that had a target in the last day, and has none that is up.

**Test.** `test_each_alert_fires_when_it_should_and_is_explained`.

**Cost.** A cluster that is removed on purpose alerts for a day.

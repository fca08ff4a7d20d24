# Old shedding raised its alert again after a missed scrape

**Found by** a model tester.

**How it showed.** A node that had once shed was paused for 6 s. Two minutes later, `QuorateShedding` fired with an unchanged count.

**Cause.** The rule took a series that had been absent two minutes before for a new one.

**Fix.** A series is new only if its target was not down at that time.

**Test.** `test_each_alert_fires_when_it_should_and_is_explained`.

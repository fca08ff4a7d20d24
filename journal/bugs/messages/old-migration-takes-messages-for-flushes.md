# A migration of 0.2.1 never got ready after an upgrade

**How it showed.** A model tester upgraded the nodes under a running `migrate --follow` of 0.2.1. Each `PUBLISH` then restarted its copy.

**Cause.** From level 3 messages are in the stream, and that tool takes an unknown effect for a flush.

**Fix.** `EXPORT CHANGES` puts blanks of the same length in their places.

**Tests.** `test_the_stream_of_changes_has_blanks_for_messages`. The tester's script, with the real tool of 0.2.1, now cuts over.

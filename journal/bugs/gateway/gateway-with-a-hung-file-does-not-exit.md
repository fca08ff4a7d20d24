# A gateway whose password file hung did not exit

A model tester found it.

**How it showed.** The gateway served, and ignored SIGTERM.

**Cause.** It joined the thread that reads its files.

**Fix.** If a read is under way once the gateway has stopped, the process ends without that join.

**Test.** `test_a_gateway_stops_although_its_password_file_hangs`.

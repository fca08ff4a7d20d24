# A gateway that was given a password admitted anyone

Bug: guards-gateway-opens-cluster. A model tester found it.

**How it showed.** With `--bind 0.0.0.0 --password-file` in front of a cluster with no password, other machines could write with no login, or with a wrong password.

**Cause.** The guard tested that a password was given, not that the cluster demands one.

**Fix.** When the gateway checks a login of the default user, it also asks that node whether a connection needs a login at all. If not, a client from beyond loopback gets `DENIED`, and the log says why.
This is judged at each login, since the cluster's users can change after the gateway has started.

**Cost.** One more round trip in such a check.

**Test.** `test_a_client_from_beyond_loopback_needs_a_real_password`.

# Requests ran behind a withdrawn write

**Found by** two model testers.

**How it showed.** A client pipelined a slow script and a `PUBLISH` that announced it. Two primaries were killed in the script, so the gateway withdrew it. A subscriber still heard the message. A later write for the same key ran too.

**Cause.** A withdrawal wrote its own reply, and so skipped the rules of `Sender::give_up`. The next write was also sent right behind the script's cancel, before the gateway knew the script's fate.

**Fix.** A withdrawal goes through `Sender::give_up`, and holds back its slot with `TRYAGAIN`. No request is sent behind its cancel.

**Cost.** The requests behind a withdrawn one wait for one more round trip, and the client must send them again.

**Test.** `test_nothing_that_is_pipelined_behind_a_withdrawn_write_takes_effect` failed first.

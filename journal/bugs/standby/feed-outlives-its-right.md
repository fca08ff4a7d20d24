# A feed went on after its user had lost the right to it

**Found by** a model tester.

**How it showed.** `quorate user vendor -- '-@all resetkeys'` succeeded, and that user's following backup still got all 100 values that were written 5 s later.

**Cause.** Rights were checked when a command began. A feed is one command that is answered for as long as its connection lives.

**Fix.** `Dispatcher::defer` keeps the command, and checks its rights before every poll of its answer. That covers every command that answers late, and any later one. The connection is closed with no reply, since the command has begun and may be amid a frame.

**Test.** `test_a_feed_ends_with_its_right` in `tests/cluster/test_lasting_rights.py`.

**Cost.** A command that answers late, such as a `WAIT` that has to wait, copies its arguments. That was not timed.

# A gateway guessed where a script was

**Found by** model testers, and in part by reading.

| How it showed | The guess |
| --- | --- |
| A flushed script ran while the shard that had had it was silent. So could a banned `EVALSHA` | Silence is a yes |
| A flushed or banned script could run if its slot moved under the request, and a banned one behind its `EVAL` in a transaction | No question is needed there |
| `NOSCRIPT` after a flush elsewhere and a new `EVAL` | What a shard said before the `EVAL` still holds |
| Every second `EVALSHA` got `NOSCRIPT` at a full shard | A shard that ran a script has stored it |
| A transaction failed once after its user lost `EVAL` | The user may still send `EVAL` |
| `NOSCRIPT` after 16 MiB of other scripts | A script whose body was dropped is no longer needed |

**Fix.** The gateway sends its copy only after a shard has said yes to this very request, and only if the user has both rights. It stops asking about a shard only on that shard's own word, which must cover all its slots, and each new `EVAL` voids such words. The code that swapped a hash for a body during a resend is gone. A dropped body is fetched back with `SCRIPT SHOW`.
`SCRIPT LOAD` now treats a full shard as one that is down, so it no longer fails for the others.

**Wrong turn.** The first form still took a successful `EVAL` for proof. The test beside a full shard caught that.
A model tester then found that no shard vouched for a script whose `EVAL` had run at a full shard. That primary now keeps the hash in memory until a flush or the end of its tenure (`test_a_full_shard_vouches_for_a_script_that_it_has_run`).

**Cost.** The first `EVALSHA` at each shard after an `EVAL` waits for the client's earlier commands, and takes up to three more round trips. Below level 4 each such `EVALSHA` does. If the only shard with the script is down, the others give `NOSCRIPT`, and the client sends the body again. While that shard fails over, the call waits.

**Tests.** Seven in `tests/cluster/test_gateway_scripts.py`, from `test_a_flushed_script_does_not_run_while_the_shard_that_had_it_is_away` on.

# Some refusals of migrate did not say where

**How it showed.** A model tester met errors such as "the target: OOM", "the target holds 1 keys" and "the source's shards have changed". With millions of keys on hundreds of shards, none says where to look.

**Fix.** An error for one request names its key and slot, or its library. An obstacle that belongs to a shard names the slots. A target that is not empty, and another database with keys, each name one key.
That key is the first of a `SCAN`. `RANDOMKEY` would change the text at each inspection, and an obstacle is printed only once the same text has stood for 2.5 s.

An obstacle that is about a server, such as a second primary or a replica that lags, names that server as before.

**Tests.** `tests/migration/test_named_refusals.py` failed without the fix.

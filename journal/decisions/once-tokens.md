# A ONCE token is an ordinary string key

**Keys, memory and commands:** Store a token as an ordinary key.

## The problem

Five of eight stock clients send a write again after a lost connection. No server can recognise a repeated `INCR`, so the
application has to name the attempt, and the name has to survive whatever the write survives.

## Options

None was measured; they differ in what they guarantee.

1. **Sessions with sequence numbers, as in Raft.** Compact, but no stock client sends them, and a session's writes span
   shards.
2. **A table of tokens beside the keyspace.** It would need its own effects, expiry, snapshot, slot move and backup.
3. **A key in the command's slot.** All of those come free, and the token shares the command's entry, so no copy can
   have one without the other.

We chose the third. Its price is that `DEL` or `FLUSHALL` removes a token, and that tokens show in `SCAN`.

## Details that matter

- `COMMAND` reports only the token key, and no movable keys. Otherwise redis-py would ask `COMMAND GETKEYS` before each call.
- `EVAL` and `EVALSHA` of one script have one fingerprint. Clients fall back from one to the other by themselves, so
  the retry of a call often has the other form.
- A script's failure is stored, because it may have written first. An error that promises "did not happen" is not.
- The reply is stored as it was encoded, and converted if the repeat comes in the other protocol. A RESP2 repeat of a RESP3
  reply keeps RESP3's nesting where the two differ, as for `ZPOPMIN` with a count.
- A blocking command does not wait. Two copies of one request could otherwise both be parked before either had a token.

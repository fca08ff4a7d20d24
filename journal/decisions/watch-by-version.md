# WATCH as a version

**Gateways and clients:** Watch keys on the shared link.

## The problem

A node's watch belongs to a connection, so each `WATCH` through a gateway took a private link until its `EXEC`. A slower gateway has more watches open, and so dials more.
In [the draft](../prototypes/draft-0.3.0.patch), 6,000 connections with such transactions gave writes a p99 of 975 ms on 3,351 links, and 18 ms on 18 links with versions.

## Options

| Way | Outcome |
| --- | --- |
| A version in every key | Not built. It costs each key 8 bytes, and a missing key has nowhere to keep one |
| A fixed table of versions, by the key's hash | Not built. Writes to other keys would abort transactions |
| **The node lists a key from its first watch until it changes** | Chosen. Whatever the node forgets can only abort a transaction |

In `bench/gateway-peak`, a gateway with 8,573 clients, an eleventh of whose operations are such transactions, has 84 links to 36 nodes.

## What went wrong

- A node stopped listening for changes when no connection watched, which would have hidden every change from a version. `VersionTest` fails with that mistake.
- A model tester found that a transaction with a large reply always aborted. The shared link undoes such a request and the gateway sends it again, but the first run had taken the key off the list. The list now follows the undo log.

# Changing a network that is running

Firms share no administrator, so nobody can restart everyone at once. And 470 nodes share one machine in the main job, so
whatever serves an operator must cost nothing until it is used. All numbers here are from a machine that was very busy with
other work (load average 280 to 580 on 32 cores). Sizes can be trusted; no timing can.

## Status and metrics

Cores keep plain counts. A scrape takes one turn of the core, copies them, and builds a Prometheus registry that is then thrown
away. The usual way, with registered counters in the cores, was not built: it puts atomics and a library in code that the
simulator runs thousands of times in one process. The debug log is likewise outside the cores. Every step of a payment is a
message, so the shell logs those, for one check of the level in each round.

Idle anonymous memory of a process in the tiny network, two runs each: 7,510 and 7,433 KB before the endpoint, 7,524 and 7,607 KB with it.

## Reloading

The first version (b7f400c) gave a new directory to the links alone, so only a replica could move. Now the core gets the whole
configuration and may refuse it, and the links follow in the same turn. Reading the code for what a change could cross found:

- A proposal can cross a new price list. The wallet took the refusal as final, and with one route the payment failed. It now plans again.
- An escrow can cross a change of trust. A connector stands by what it agreed, and a receiver by its former trust for 5 s.
- Messages from a replaced key, already queued, would have passed for its successor's. The link now ends in the same turn.
- A connector that started before its account was opened saw a balance of zero for good. The guide's own order does that.

Following the guides from a fresh clone found one more gap: without a generated network there was no file of keys to verify a receipt with.

**A notary that leaves.** My first thought was that its committee should retire when it says so. But then one faulty member could
end a committee that has no successor. So its word only makes wallets prefer another, which they found while still using the
old one; the committee retires when the other operators remove it from their directories.

**Under load.** In the guides' test, eight payers make about 2,000 payments across every kind of change, and all must be paid.
With SIGHUP to all 33 nodes every second, tiny at 700,000 an hour had no breach in two runs, and 70% and 43% of payments within
a second; without, 86% and 75%. All four missed their marks, and the machine's other work may be the whole difference. One run
of Meridian with three rounds of SIGHUP failed outright, with 4,132 escrows held too long, but nothing was being paid before the
first signal either. That wants repeating on a quiet machine. Since then, a connector whose prices have not changed tells no wallet.

## Retention

| Option | Saves | Breaks |
|---|---|---|
| Forget old records | All | An old order, repeated, is paid again. Replicas must agree on what is forgotten, in the log and in snapshots. |
| Keep the slot, drop the note | Some more than below | A paid order, repeated, is answered as refused, and Open Payments could give its limit back. |
| **Drop what no command and no receipt reads** | 518 to 422 bytes a record (19%), over 21,273 records of tiny | Auditing old hops from the ledger alone |

Only the last was built. It saves less than I had guessed (a third), and does not bound storage. Bounding it needs keys that expire
by a rule which the sender's ledger can check, and that is a change to the protocol.

My first draft took a record with no pointer to a seal for the start of a new seal. That is false of history copied from a
replica that has already pruned, and pruning it again would have dropped the seal under a receipt. The test copies and prunes again.

## A disk that fills

[The manual](../docs/operations.md#a-disk-that-fills) has the floor, and what an operator does. These are the reasons for a committee's rules.

**A committee is *closed*** once a member is short, and fewer than 2f+1 are up and have space. Ledgers then refuse new escrows under it, and it decides those that are held.
Up to f members cannot close it, or liars could. So if wallets have no other committee, such a member goes on filing verdicts until its disk is full, and then stops, as one of the f faults.
A notary cannot tell made-up payments from real ones. So once a member of a closed committee is below its floor, each member takes up only one more payment for each 4 KiB of its own floor, shared among the callers.
A ledger is told what is left of its share, and divides that among its senders, so that one has a tenth at most. The escrows of a sender that has had its part wait until there is space.
A wallet divides its share likewise, so that one sender has a fifth at most. The other payments of that sender are refunded, though they were accepted in time.

# A double payment that was two payments

**The problem.** One run of `setbacks.py --only restore:B+C:2` in CI said that an order's sender was charged twice, and its receiver paid twice. Only the order's key was kept.

**The decision.** The check was wrong, and it is mended. It knew an order's escrows by their deadline, and kept the deadlines of its own orders apart. But wallets choose those of the sessions' payments, and one of these had the same microsecond.

This is the record of the one run in sixteen that repeated the breach. Times are in seconds from the shared deadline.

| Payment | Hop | Amount | Prepared | Executed |
|---|---|---|---|---|
| The order's | `B:21` to `K4` | 1,342 | -14.961 | -13.946 |
| The order's | `K4` to `C:21` | 1,298 | -14.813 | -13.964 |
| A session's | `C:41` to `K7` | 1,039 | put back | -18.424 |
| A session's | `K7` to `E:42` | 1,000 | -29.658 | -29.316 |

The second payment is between other accounts, and reached a ledger that was never restored 15 s before the order was made.

## CI's own run

Its record is gone, so its cause is inferred. The seed gives its order: 22 from `B:8` to `D:12`, with a deadline of 2 s.

- In two runs here, that order was made about 16 s after both ledgers had reopened, and was paid at its first attempt. Reconciling looks at nothing from over 10 s after a restore.
- Its deadline fell within 1.4 s of those of the sessions' two gifts, in both. Only about one order in twenty has its deadline there.
- Giving a gift that deadline in a kept record yields CI's two lines, word for word.

Against this, a collision should come only once in some 2,500 runs: there are 8 such payments, among about 50 deadlines a second. The deadlines show no clustering that would make it likelier, and we found no path from one payment's deadline to the other's. To see it twice in twenty runs was not to be expected, so the check now prints enough to settle the next case.

## The check

`paid_once` no longer counts a hop for its end at a session's account. It counts every other executed escrow with the deadline as before, so one that a wallet gave the wrong order's deadline still fails it. The other checks drop a session's escrows by deadline, and now spare those of an order's own attempts.
A breach prints the order, the restore's times, and each of its slots and escrows.

## What the search found

We first guessed at a race between a repeat and a hop that is put back. There is one, which is [bug 3801](bugs/3801-an-attempt-follows-one-that-was-put-back.md). It needs three attempts across a restore, so it cannot have been this order's.

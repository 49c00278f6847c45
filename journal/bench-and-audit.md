# The driver and the audit

All figures are from a 32-core machine that was busy with other work, at load averages from 5 to 120.

## Whose word counts

A payment is paid when every hop has executed, and a wallet's "paid" speaks only of the first. So the driver watches
every ledger as its operator, and times each settlement on arrival. The ledgers' own timestamps would be cheaper, but
they are the system's word, and a skewed clock could improve a score. They are used only for the order of moves within
one ledger, and for expiry.

The verdict comes from the saved history and nothing else, so `relay audit` cannot differ from `relay bench`. Each
doctored history in the tests names exactly the checks that must fire, and keeps its books in balance where it can, so
that a check cannot hide behind conservation.

Where the rules leave room we chose:

- A window excuses a held escrow only if it opened before the escrow was overdue. Otherwise one late window would
  excuse everything that had ever stuck.
- A cheat's tampered escrow must be free by the row's own deadline plus `settle_ms`, like any other.
- A receiver has "signed too late" if it accepted after the deadline.
- A sender that is never answered, and was never charged, is a warning. The marks count it as unpaid.

## What the driver costs

| Run | Driver, ms per payment | Nodes |
|---|---|---|
| Meridian, 2 million/h, first version | 1.17 | 26.9 |
| 5 ledgers, 10 million/h, first version | 0.51 | 4.4 |
| 5 ledgers, 15 million/h, as it is now, with gzip | 0.26 | 2.3 |

The aim was 0.4. As with the nodes, wake-ups are the larger part, so the cost follows the rate per wallet and not the
total. Meridian at 20 million/h has 139 a second at each wallet. At that rate, on 5 ledgers, three versions ran in turn:

| Version | Driver, ms per payment | As a share of the nodes' |
|---|---|---|
| Decode each event, and encode it for the history | 0.92, 0.58, 0.96 | 8.6%, 7.9%, 8.5% |
| Skim it, and record its bytes (kept) | 0.71, 0.53, 1.14 | 7.6%, 7.0%, 9.2% |
| Also do HTTP on the caller's goroutine (8636520, removed) | 0.48, 0.62, 0.70 | 7.3%, 7.0%, 7.8% |

The noise is larger than the differences. Skimming stays, since the history then holds the very bytes that were sent. An
HTTP transport of our own did not earn its 70 lines. The aim is not met at that rate; letting orders wait a few ms for
company would help, but would be charged to the system as latency.

We guessed that reading PSS was nearly free. For Meridian's 5.7 GB it took 0.3 s a sweep, 13% of the driver's time, so
sweeps now slow down as memory grows.

For 258,335 payments on 5 ledgers the history was 606 MB gzipped, reading all replicas took 12 s, and the audit took
100 s of CPU and 1.4 GB. Both work ledger by ledger, so they gain from a larger network.

## A minute's freeze

One start took 60.3 s instead of 1: a replica had done nothing for exactly a minute before its first log line. That is
how long the Go runtime's monitor sleeps while the world is stopped. In Go 1.26.8 a thread that enters a system call
just as a stop begins can be missed, and every node began with a read, of its parent's pipe, that never returns.

It did not recur in 7,975 starts, or in 318,000 tries by a small program. With the runtime's window widened to 0.3 ms,
that program froze for 60.000 s after 252 tries and again after 372; with the pipe made non-blocking it did not in 5,236
and 5,755. That shows the mechanism, not that it was the cause, but the pipes now go through the poller (`local.Inherit`).

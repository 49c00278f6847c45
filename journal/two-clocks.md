# No final refusal by one clock

**The problem.** With its clock an hour slow, a wallet told the repeat of a paid order that its deadline was too far ([bug 3419](bugs/3419-a-wallets-clock-gives-a-final-refusal.md)). A refusal uses up its key, so each one that a wrong clock causes is a false answer for good. Earlier fixes had made sure only that a wrong clock locks no money for long, and did so by refusing.

**The decision.** Before it refuses an order for time, a wallet reads its ledger's time. If the two agree within 10 s, the refusal stands. If not, an order that nobody else knows of gets `unavailable`, and its key stays free. One that was taken waits for the clock to be mended, for as long as its deadline is a true one by the ledger's time. Otherwise it ends as `clocks_differ`.

| The answer | Whose clock gave it | Now |
|---|---|---|
| `too_much_time` for a deadline over an hour off, and `key_reused` for a check of such a repeat | The wallet's, if slow | A repeat is answered from its slot. A new order or a quote is judged by the ledger's time. |
| `too_little_time`, or the last obstacle of a waiting order | The wallet's, if fast | Both clocks |
| `too_much_time` or `expired` from the ledger, for a deadline that the wallet set or judged | The wallet's | Both clocks |
| `too_much_time` from a lone replica, for a timely key | The replica's, if slow | Both clocks |
| `quote_expired` | The wallet's, if fast | Both clocks |
| `too_much_time` for waiting orders when the clock goes back | The wallet's | Both clocks |
| `deadline_passed` for an attempt that came back early | The wallet's, if fast | Only if the ledger dated the refund near the deadline |
| No doubt that a universal receiver was unpaid | The wallet's, if slow | In doubt if either clock says that the deadline has passed |
| `too_little_time` from a connector or the receiver's wallet | Theirs, if fast | A passing obstacle, until it is true |
| `too_much_time` from one of them, against the limit that it published | Theirs, if slow | A passing obstacle, and at last `clocks_differ` |
| An escrow that is handed back as too far off | The receiver's wallet's, if slow | Judged by its ledger's date for it |

The test puts one of three clocks wrong by eight amounts, from 45 s to 25 hours either way, for orders of three kinds. Of those 72 cases, 44 failed before: 20 with the sender's wallet's clock, 21 with the connector's, and 3 with the receiver's wallet's. None does now.

## Options

Only the last was built.

- **Keep the ledger's time at hand,** from a field in every message of the stream, and take no order while it differs. That costs bytes for every payment, and a leap just before an order still gets through, so the check before refusing is needed as well.
- **Have the ledger refuse a `Void` that carries a wrong time.** It would cover every refusal with no list. But a `Void` that waits out an outage carries an old time, and a payment that has begun to close may never plan again.
- **Read the time before refusing.** Paid orders and ordinary refusals cost nothing more.

## What is left

A node with a wrong clock still fails payments, though their answers are true. A slow connector will not pay out for an escrow that seems to be from the future, and is named as having stalled. A fast receiver does not sign, and the deadline passes. Clocks within 10 s of each other count as agreeing, since a starved ledger's time lags by seconds.

## A wrong guess

When a clock went back, the wallet moved each order's last chance back with its timers. But that follows from the deadline, which stays. So when a slow clock was mended, waiting orders gave up early.

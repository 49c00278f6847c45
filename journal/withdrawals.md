# Calling a payment off

When a payment stops on the way, its sender asks the receiver to decline it. That brings the money back early, and makes another attempt safe.

**Problem.** The peak check on 12 cores (seed 622, on 7e50dbe) found a payment that was accepted 2.3 s before its deadline, and refunded.

| Second | |
|---|---|
| 55.8 | Two hops are prepared. The last connector is partly cut off. |
| 57.3 | The sender has withdrawn the payment, the receiver's wallet has declined it, and the two hops are refunded. |
| 58.4 | That wallet is killed, and gets an old disk. Its promise was only in its memory. |
| 58.5 | The last hop is prepared after all. |
| 63.3 | The wallet is back, and offers the payment. The receiver accepts, and the old verdict refunds it. |

No money was misplaced, but a receiver who ships on a timely accept would be wrong, and promise 4 says that it would not. In universal mode the late connector would have paid out and lost the amount.
We had a story for that, and had taken the loss for granted. We had also seen timely accepts refunded in [four experiments](starvation.md#round-the-core), and had guessed at a starved wallet. Their records are gone, so either may be right.

**Options.** Only the last was built; the others fail on paper.

- *Write the promise to the wallet's disk.* This very run gave it an old one.
- *Excuse it in the check,* as the receiver's own decline. The receiver knew nothing of it.
- *After a restart, decline whatever arrived meanwhile.* That fails good payments, and a connector can be late by any time up to the deadline.
- *Void a slot as a reminder, and look for it before each offer.* That needs no new command, but a read for every payment.
- **Have the ledger bar the payment, and decline only then** (ddc5c27). Replies follow changes, so either the wallet sees the escrow first and offers it, or no escrow can come.

**Cost.** A withdrawal takes one more commit, and waits while the receiver's ledger is down. A ledger that holds any bar hashes each escrow's terms once more. Two stories that ended in a refund now end paid.

**What our first version got wrong,** all found by a second reader:

- The wallet chose how long a bar lasted. It could refuse an honest connector's escrow, let the bar lapse, and have the connector blamed. Now a bar lasts by the payment's deadline, and a sender that has seen one blames nobody for the last hop.
- A sender that restarted had forgotten whom it blamed, and gave up, or even said that the receiver had declined. Now it learns of the bar from the ledger, and tries again. It may try the same connector once more.
- Withdrawals that were past their deadline freed their place at once, so a hostile wallet could queue bars without end. A refused bar was never asked for again.
- Our rewritten test no longer metered repeats of one withdrawal.

**Left.** Sixty-four hostile wallets together could use up a ledger's bars, and fewer if its wallet restarts, since that counts them only in memory. Stalled payments to it would then wait for their deadlines. That was [mended later](bugs/411-bars-used-up.md).

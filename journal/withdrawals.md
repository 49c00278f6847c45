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

## Whom a wallet blames

Numbers marked † are our wallet's policy.

- A connector that was not asked has promised nothing, and is not blamed for a no. It is asked first for the next 10 s†, and for twice as long each time that it says no again as soon as that ends.
- If its reason could be another party's doing, such as `price_too_low`, the wallet first asks the ledgers about the hops.
- If every hop is there and the receiver's wallet makes no offer, the wallet withdraws too. Nobody can prove which consent is missing. So the next attempt goes hop by hop, and none of that route's connectors is asked to lock early
  for payments to that ledger for 4 s†, which doubles each time. While that holds of a connector for three† ledgers, it holds for all.
- A connector's `key_reused` under terms with consents is treated in the same way, and nobody is blamed. Whoever knows a payment's terms can help another wallet to fill that connector's slot first.

Before it ends a refunded universal order with nobody to blame, the wallet asks the last ledger whether the receiver was paid. If so it answers `stalled`. After the deadline it does the same, with no name, if that ledger
has not shown the contrary in 4 s† and a round trip. So `deadline_passed` always rests on that ledger's word. A ledger that was restored under the attempt, and has that hop in doubt, shows nothing. A late answer does not prolong that wait.
The wallet names a connector only if both its ledgers show that it could have acted. For a claim, both must have served without a break for long enough that it could link to them again and claim.
For a missing hop, both must have done so for long enough before the incoming escrow was prepared that it could link again, which is 500 ms† and four† round trips unless it has carried one of this wallet's payments since, and the slot must not have been filled before the incoming ledger's service began, as it may be after a restore.
After a break the connector has that time and then its leeway again, so that a short pause costs it nothing. That must leave half the order's time, and eight† leeways, for another route.
Otherwise the attempt fails as `ledger_slow` or `key_reused` by that ledger, and routes avoid the hop. A ledger that is in touch with others cannot tell whose fault a broken link is, so a connector answers for its own links.

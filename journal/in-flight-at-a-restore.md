# A universal payment that is in flight when its middle ledgers are restored

**The problem.** [Bug 1001](bugs/1001-two-middle-ledgers-restored.md): the outside check once saw a connector keep a payment with no break, while an operator paid for it. Ordinary forwarding and reconciling both act on a lost hop, and they raced.

**The decision.** What a connector finds in a slot of a restored ledger does not show that the payment stopped there. So it keeps its incoming escrow until that is claimed or expires, and once it is paid it may always pay the restored ledger's hop.

The sweep plays one payment over four or five ledgers, with a deadline of 3 s. It has 11 sets and orders of lost ledgers, 14 outages from 0.2 to 40 s, two times for the receiver's answer, and restores that are together or 0.7 s apart.
These rows are of the 616 runs. They have A, B, C and D, and lose B and then C.

| Outage | Before | After |
|---|---|---|
| up to 2 s | paid on every hop | the same |
| 2.3 s, so that B opens at the deadline | paid on two hops of four; a connector keeps it in silence | paid on every hop |
| 2.6 to 18 s | in 13 runs of 14 the sender is refunded, and the operator pays | paid on every hop |
| 40 s, when the hop on A has expired | the sender is refunded, and the operator pays | the same |

The last row cannot be removed. A has lost nothing and must refund at the expiry, and the receiver has been paid on D. It is one `unpaid` break.

## The three rules

| Rule | Without it | In the model |
|---|---|---|
| A connector's universal escrow that was prepared and refunded in the new era can still be reinstated. | The bug as it was filed. | `N=4 UNIVERSAL ANEW_IS_FINAL` |
| No hand-back of an escrow that is older than the onward ledger's era. | The third row. | `HAND_BACK_IN_DOUBT` |
| A connector follows every universal escrow that was held when the era began, and lists a surplus even where it has no account. | The origin claims the first hop as the second expires on a sound ledger, and nothing says who has the money. | It has no surplus; a story covers it. |

The second rule has a price. A universal payment that was in flight at a restore, and that fails, is refunded at its expiry and no sooner.

## Options

- **Never prepare a lost hop again.** A connector without its disk cannot tell a lost hop from one that it never made, so every payment that met the outage would fail. It would still need the second rule.
- **Keep each restored ledger shut until the others have reconciled.** That does not help when the receiver answers after they have all opened.
- **Have the origin claim from the last hop backward,** and stop at a final refund. It needs no surplus, but one ledger that is still down would let the first hop expire.

## Wrong guesses

- The model had missed the bug for two reasons. It lacked the origin's claims, and it asked for every hop only of a payment that was confirmed before the restore. It now asks that of any payment none of whose hops has expired.
  It holds for four ledgers and two restores (7.2 million states), and for three ledgers and three (5.7 million).
- The first fix put such a refund in doubt for its payee too. The sweep passed, and Spin refuted it in a second (`ANEW_IS_LOST`). For an hour after B's restore, a connector that a restore of C had stranded would have waited for B to ask, and listed nothing.
- The second rule first allowed for the skew of clocks. A payment that began just after a restore then stayed locked until its expiry. A restore takes far longer than any skew, so the allowance went.

## What to try next

The second rule also keeps a connector from finishing until those escrows expire, which is bug 1340. Two ideas, neither built nor modelled:

- A last connector could hand back at once, since no later hop can hold a signature.
- Another could do so on the origin's word that the last hop is closed for good. The origin's probes already tell it that.

It is not enough to stop watching such an escrow. The origin's claim could land after the connector's last look, and it would keep the money in silence.

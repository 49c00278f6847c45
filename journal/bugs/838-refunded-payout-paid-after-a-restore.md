# 838. If a restore holds a refunded universal payout again and it is accepted, the connector loses the money

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a developer of the connector
- Tests: `TestARefundedPayoutThatARestoreHoldsAgainCostsNothing`

**The fix.** A universal escrow that a backup holds is frozen. It can be claimed again only after its payer has said that its incoming escrow still stands, and is otherwise refunded. See [reconciling](../reconciling.md). The rest of this page is from before it.

**How it shows.** A universal payout is refunded before its expiry, as when its receiver declines, and the connector hands back the incoming escrow. The outgoing ledger is then restored from a backup that holds the payout, and the receiver accepts it before it expires.
The receiver is paid and the sender is not charged. The last release does the same, and logs nothing: on real processes three such payouts cost it 3,000, and its earnings showed none.

**Promises broken.** The brief's, that an honest connector never loses money. The silence broke P49.

**Cause.** The connector hands back on the word of a ledger that then takes that word back. It cannot withdraw an escrow that it has prepared, and the sender has its money by then.

**Only the silence is fixed.** The connector remembers such a payout among its latest ([bug 833](833-log-has-an-operator-pay-twice.md)). After a setback it reads the slot, once the incoming escrow's expiry has passed and no claim can succeed.
If the payout has executed it is booked, and logged as `lost money` unless a restore of the incoming ledger let the connector claim. Its pair counts it as refunded too.
Nothing is logged if the connector has restarted since the refund, or has made 2,048 to 4,096 later payouts on that ledger before the restore, declined ones included.

On real processes the same three were logged, also with the connector paused during the restore, and none was if the incoming ledger was restored too and paid for them.
In four runs under load that restored both ledgers there were 18 such lines. Each was a true loss, no loss went unlogged, and the earnings matched both accounts. Two such runs before the change left three losses unlogged, and their earnings were wrong.

**Why it is open.** The loss is prevented only if the incoming escrow stays held while the payout could come back. Two ways were built, and neither was kept, because both make payments fail with no restore at all.

| Attempt | Result |
|---|---|
| Hand back nothing if the payout was refunded before its expiry. | On real processes the connector claimed all three and lost nothing, but senders of declined payments were not refunded at once. Seven of the simulator's stories failed. In `cheats`, a universal payment that met a cheating connector was refunded and no longer paid by another route, against P33. |
| The same, only where the payee is not a connector. | Five stories failed. In `refusals` and `standing-consent`, a universal payment that the receiver's wallet turned back was refunded and no longer paid at the second attempt. |

Attempts never overlap, so a wallet cannot try again while its escrow is held. Handing back at the payout's expiry was not built: that is no earlier than the deadline, so it is too late for another attempt as well.

**The tests.** The first shows the loss. The second fails without the logging. The others check that nothing else is reported, and that a payment is booked once.

# 838. If a restore holds a refunded universal payout again and it is accepted, the connector loses the money and logs nothing

- State: open
- Class: A
- Takes: an operator's act
- Found by: a developer of the connector
- Tests: `TestARefundedPayoutThatARestoreHasPaidIsALoss`

**How it shows.** A universal payout is refunded before its expiry, as when its receiver declines, and the connector hands back the incoming escrow. The outgoing ledger is then restored from a backup that holds the payout, and the receiver accepts it before it expires.
The receiver is paid and the sender is not charged. The connector logs no loss, and its earnings leave the payout out.
On real processes it happened to 3 orders of about 2,400, in four runs that restored both ledgers while receivers accepted and declined at random. The test needs only one restore. The last release has not been tried.

**Promises broken.** P2 and P49.

**Cause.** The connector forgets a forward once its payout is refunded. When that executes after all, there is nothing to claim, and nothing ties it to an incoming escrow.

**Why it is open.** No fix has been tried. The money has gone back to the sender by then, and the connector cannot take back an escrow that it has prepared. It could log the loss, if it remembered refunded payouts until their expiry.

# 5200. A rebalance pays a frozen treasury account, or its next holder

- State: fixed
- Class: A
- Takes: a provider that freezes or closes the receiving treasury account
- Found by: an independent trial (G20)
- Tests: `TestARebalanceGoesOnlyToAnAccountThatCanBeSwept`

**How it showed.** `relay desk pay` to the connector's own name paid 200,000 to a stranger who had been given the name of its closed treasury account. With that account frozen, each rebalance was paid and stuck there. The desk was warning of both at the time.

**Cause.** It took the account for its own if a token file for it could be read. The fix of [3972](3972-a-payout-strands-money-in-a-frozen-treasury-account.md) looked only at the paying account.

**The fix.** Before a new order or a quote, the desk reads the receiving account with its token, and requires it to be active. That holds whether the receiver is written with `-treasury` or without. A repeat of a paid key is answered first.
We turned down the sweep's last warning as the test, since that is empty after a takeover.

**Cost.** One more call for a rebalance, which now also needs the other provider's API to be up. A freeze that comes after the check still holds that payment, as in [6330](6330-a-freeze-in-mid-call-holds-a-payouts-money.md).

**Why it was missed.** The simulator and `lab/check` have no treasury. `lab/life` freezes the connector's own account and never its treasury account, and to the audit it is an ordinary payment.

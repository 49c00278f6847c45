# 3417. No customer can pay into a connector's account

- State: fixed
- Class: E
- Takes: plain use
- Found by: an independent trial
- Tests: `TestACustomerCanFundAConnector`

**How it showed.** With the account opened as the connector's guide says, a payment to it is refused as `not_authorized`. So is `relay transfer`, with the wallet's key or the operator's. Only `relay issue` can refill it.

**Cause.** A wallet takes payments only for accounts that it watches. An account has one watcher, which cannot be changed, and the guide gives that to the connector's standby.

**The fix.** Any account can pay a connector that has [a treasury account](../treasury.md), and its desk can send an ordinary payment to another ledger. A payment to the connector's own account is still refused, and the refusal names the treasury account.

**The test** paid the connector's own account. It now pays the treasury account, and also checks that the money reaches the connector's own, once.

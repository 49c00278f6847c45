# 3417. No customer can pay into a connector's account

- State: open
- Class: E
- Takes: plain use
- Found by: an independent trial
- Tests: `TestACustomerCanFundAConnector`

**How it shows.** With the account opened as the connector's guide says, a payment to it is refused as `not_authorized`. So is `relay transfer`, with the wallet's key or the operator's. Only `relay issue` can refill it.

**Cause.** A wallet takes payments only for accounts that it watches. An account has one watcher, which cannot be changed, and the guide gives that to the connector's standby.

**What would end it.** Any account can pay a connector, and its desk can send an ordinary payment to another ledger.

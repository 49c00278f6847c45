# A connector's treasury, and an operator's book

A corridor flows one way. A connector that had drained could be refilled only by minting, since a wallet takes payments only for accounts that it watches, and a connector's one watcher is its standby. Its operator could neither read the book nor stop an account. Nothing that ends this may add work to a payment that does not use it.

## The treasury is a customer's account

We gave the connector a second, ordinary account with each provider. Its desk is that wallet's client, and sweeps the money into its own account by a plain transfer.

| Option | On a payment's path | Must be written again | Whom the connector must trust |
|---|---|---|---|
| The wallet watches the connector's own account. | Every hop is streamed to the wallet too. | Telling a hop from a payment, in both roles and after a restore | The provider sees all its trades. |
| The connector has a wallet's sender and receiver in it. | Nothing | Orders, receipts, screening and reconciling | Nobody new |
| **A treasury account** | Nothing | Nothing | The provider, for the second that money is there |

The desk saves nothing. A payout's key is the wallet's, and all else moves money between the connector's two accounts. At first that went by their present balances, which [trusted the provider](bugs/5190-a-provider-has-the-desk-bring-all-its-money.md). So a kill, a takeover, a restore or a repeat can at worst leave money in the treasury account, from which the next sweep brings it.
`TestATreasurersLife` deals among such faults on real processes, and then accounts for the money.

That life first ran on one seed. Of six more, two found that payouts could keep an account from accepting payments ([bug 4280](bugs/4280-payouts-keep-a-treasury-account-from-accepting.md)). One then found a fault in the life itself: its treasurer waited for the breaks to clear before it repeated the payouts of the disaster's own day, which is what clears them. `lab/life/bugs/check` plants a payout that is paid twice and a list that is not kept, and the first seed catches both.

A review of the rules against that life found six that it lacked, and each now stands through every mishap and restore.

| Rule | How the life holds it |
|---|---|
| A refused transit ledger | A third ledger has the cheapest routes, as a quote shows before the list is set. No paid order may cross it. |
| A connector's list of wallets | It refuses one provider for a whole chapter, on both its nodes. |
| Required data, and an operator's freeze that the provider cannot lift | An account of each kind tries to pay beside each mishap, and after it. |
| Screening | Cash beyond a limit is refused with its reason, and each paid route must have been shown. |
| A read-only token | It tries to pay and to withdraw, and must find each paid order by its ID and by a filter. |
| A freeze never stops reconciling | The backup has the connector frozen, and what it carried since must be put back. |

A try beside a mishap may be refused for any reason. The one after it is repeated until it gets its own, so a busy machine changes no verdict. Twenty runs on nine seeds passed, five at once on two cores, and found nothing. Three more planted faults were each caught by the first seed.

We had guessed wrong twice. A rebalancing was first routed through the connector itself, which was the cheapest, and moved nothing. And a restored ledger calls a key `unavailable` while it waits to put that payment back, for which it may need the very money that the desk was holding back until it had an answer.

A decimal price must name both assets. A bare number can be either way up, and a pair with no reverse has no other check.

## The book is read through the operator's key

Reports could have been an endpoint of each replica. That would have put long reads in the process that commits, and needed a second kind of credential. Instead the operator reads pages over its usual link, and works back from the present balances. The ledger stores nothing more, and a report's time grows with the payments since its cut-off. [The timings](support.md#reports) show what that costs.

The operator's freeze sets the same standing as a provider's, so a payment makes no new check. The book only remembers apart what the provider had said. Each order fills a slot of the mint's, so that account's history is the whole journal, and a repeat does nothing.

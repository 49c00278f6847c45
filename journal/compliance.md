# Counterparties and the travel rule

A provider could not keep its payments from a connector or a country, and party data came from whoever made the order.

**The lists are applied to the graph of routes,** when a list or a listing changes. Quotes, retries and fallbacks all draw on that graph, so none can go round a list, and a payment does no more work. A firm quote names its own route, and is checked when it is used. Filtering each found route instead would have cost every payment, and could have hidden an allowed route behind cheaper ones that are not.

| What is kept | Where | Why not elsewhere |
|---|---|---|
| A provider's lists and verified data | Its rows on the ledger | A file would differ between its two nodes, and a lost disk would lift the lists. |
| A connector's list | `wallets.json`, beside its configuration | It has no one ledger that is always up. In its data folder, a lost disk would have it serve everybody. |

A connector's listing is the same for all wallets, so it tells one that it does not serve by that wallet's own `Limits`. It also refuses the payment itself.

**Verified data is attached in the sender's core,** where every kind of order passes. So a path that is added later cannot miss it. A repeat is compared with what the customer sent, and not with what was attached, or a change of the data would turn a safe repeat into `key_reused`.

A screening service's reason is a short code and not free text, since it reaches a customer's screen.

The lists cover only what a provider sends.

**What the sender paid goes with the party data.** A receiver's wallet sees only the last hop, so its export lacked that amount and the earlier connectors. They are now in the letter's annex, which only a payment with party data has. In every letter they would have added bytes to every hop of every payment, and asking the sender's wallet at the time of the export would have made a regulator's report depend on another firm being up. The route's ledgers were in every letter already. The amount is not signed for, since the terms cannot change and a retry may cost another amount.

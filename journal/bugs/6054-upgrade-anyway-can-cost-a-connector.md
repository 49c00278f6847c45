# 6054. An upgrade with `--upgrade-anyway` can cost a connector a universal payment

- State: open
- Class: A
- Takes: the operator's word while a payment is under way, and another firm that upgrades after its hop has expired
- Found by: a review (K5)
- Tests: `TestAnUpgradeOnTheOperatorsWordCostsNoConnectorAPayment`

**How it shows.** In the test a network of the last release has stopped with a payment halfway. One ledger is started with the flag, and the rest follow an hour later. The connector logs `lost money` for 12,601, and the sender is refunded though its receiver was paid.
A plain stop for as long loses as much, which is [bug 2406](2406-a-starved-connector-loses.md). The flag adds that the ledger cannot go back to the old program, so that the stop lasts until every firm has upgraded.

**Cause.** Two releases do not link to each other, so a connector cannot claim while its ledgers are on different ones. Its incoming escrow expires meanwhile.

**What to try.** Let an upgrade be undone until the ledger has taken a new command, so that the old program can finish such payments. Or do not count the time of an upgrade towards the expiry of the escrows that were held through it.

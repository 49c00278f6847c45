# 6054. An upgrade with `--upgrade-anyway` can cost a connector a universal payment

- State: open
- Class: A
- Takes: the operator's word while a payment is under way, and another firm that upgrades after its hop has expired
- Found by: a review (K5)
- Tests: `TestAnUpgradeOnTheOperatorsWordCostsNoConnectorAPayment`

**How it shows.** In the test a network of the last release has stopped with a payment halfway. One ledger is started with the flag, and the rest follow an hour later. The connector logs `lost money` for 12,601, and the sender is refunded though its receiver was paid.
A plain stop for as long loses as much, which is [bug 2406](2406-a-starved-connector-loses.md). The flag adds that the ledger cannot go back to the old program, so that the stop lasts until every firm has upgraded.

**Cause.** Two releases do not link to each other, so a connector cannot claim while its ledgers are on different ones. Its incoming escrow expires meanwhile.

**No fix was built.** The test stops every ledger for an hour, and its connector would lose as much if the flag had been refused. So only a rule for long stops can pass it, and [2406](2406-a-starved-connector-loses.md) has two that would narrow those.
Nor can the new program keep a ledger that still runs the old one from refunding.

**What to try.** To take the flag away would be worse, since a ledger that must follow the others could then only wait for its connectors to lose. Let it hold only on evidence instead: the replica would change nothing until some other replica, or every connector with an escrow at stake, answers in the new release. That needs a link before the folder is opened.

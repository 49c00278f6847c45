# 2423. One dead ledger keeps every restored ledger shut until a waiver

- State: open
- Class: D
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestARestoredLedgerOpensThoughAnUnrelatedOneIsDown`, `TestAWaiverOpensARestoredLedgerThoughAnotherIsDown`, `TestARepeatAfterAWaiverWaitsForTheConnectorAndPaysOnce`, `TestAPayoutOnAForgottenLedgerIsFound`

**How it shows.** This is item K23 of a review. With ledger C down, a restored ledger A stays shut, waiting for the connector from B to C. Since the fix of [2411](2411-reconciling-misses-hops.md), that holds even if nobody trades on C, once any connector has restarted.
It was proposed as a limit, and stays open. An independent review found that the argument holds for a dead ledger that the connector has paired with A. For an unrelated one it rules out a record in the signed entry only as inconvenient, and not as unsafe.

**Why it must wait.** Take two histories that share A's backup, and in which K is the connector from B to C.

1. In the lost window K opens an account on A, lists a pair from A to C, and pays out on C for an order from A. Its pair is then removed, and it restarts on an older disk.
2. K only restarts.

In both, A is then restored and C is down. The payment touched only A and C, so every node that is up has the same state in both, and A must act alike. For a C on which nobody trades now, let K be any connector.

| If A | Then in the first history |
|---|---|
| opens | A repeat of the order pays its receiver again. |
| opens for new keys alone | The sender can spend the money that the restore gave back, and the honest connector is unpaid. That is what a waiver risks, and only an operator can take it on. |

**The alarm.** `RelayLedgerAwaitsConnectors` pages after a minute. It and `relay ledger breaks` say that a ledger which is down has this effect, and the connector's log names that ledger. The status has the whole command as `waiver`, and that is [safe for keys](2404-a-waiver-lets-a-key-pay-again.md).
To expel C ends the wait too.

**What the argument assumes** is that a connector leaves no record of its pairs outside its own disk and those two ledgers. Such a record would shorten the wait, though not end it when the dead ledger is one that K has paired with A. We looked at three, and built none.

| Record | Why not |
|---|---|
| In its signed entry, as an independent review proposed | Only the offline identity signs an entry, and a pair is added with a reload. An entry has room for 32 features. |
| Its account in A's backup | That can have been opened in the lost window. |
| A row on each ledger that it already uses, which we had called the fix to build | It is unsound. A connector that loses its disk, and starts with the pair A to C alone, writes only there. Back on its old pairs, it finds rows that do not name C. It would have to write to a majority of all ledgers before each new pair. |

None could speak for trades from before an upgrade.

# 6010. A restore loses the deposits, withdrawals, transfers and payments within one ledger that came after its backup

- State: open
- Class: A
- Takes: a restore from a backup
- Found by: a review (K1)
- Tests: `TestCashAndPaymentsWithinOneLedgerOutlastARestore`

**How it shows.** Whatever was confirmed after the backup, and left no hop on another ledger, is gone. So is the party data that was recorded in that time. In the test a deposit of 500, a withdrawal of 300 and a payment of 100 are confirmed, and all four balances are as before them after the restore.
The restore names the lost window, and the wallet halts until its provider has [repeated what it can](../../docs/guides/provider.md#after-the-ledger-is-restored) from its own records.

**Cause.** Only the ledger's own disks hold these changes. Reconciling brings a payment back from its other hops, and these have none.

## Why no fix ends it

Suppose that a design saves each change at some set of machines before it confirms it. Destroy those, and restore from a backup. Every machine that is left is the same whether or not the change was made, so none can bring it back. A further copy only makes that set larger, and more voters at more sites already do that, with no new code. A payment across ledgers is different, since its other hops are copies that cost nothing.

Three parties know something of the lost time, and none can stand in for the log:

| Who | What it has | Why it is not replayed |
|---|---|---|
| The wallet | Rows in memory, and signatures on its disk. It keeps no cash and no one-ledger payment. | To sync each there first is one more replica, which has no vote and no checks. |
| A connector's desk | Its own transfers, by key | It repeats them under those keys, and knows no customer's. |
| A bank's core | One end of each pooled payment | To charge the other end on that word [was built, and moved money wrongly](../settling-lost-postings.md). |

**The loss is never silent.** The restore and `relay ledger breaks` name the window. The wallet ends every customer's token and lets no money leave until its provider has confirmed, and an export refuses a lost cursor.
**Nothing pays twice.** A lost change is gone from both of its accounts, so its repeat is made once. If a core has posted it, the repeat is refused.

## A review

The argument holds. Every copy of these changes is destroyed, the loss is named, and nothing pays twice. More voters at more sites already give any number of copies.

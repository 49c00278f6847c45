# 2410. A payment that a restore loses for good stays posted in a bank's core

- State: open
- Class: A
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestAPaymentThatTheCoreHasPostedIsChargedAfterARestore`, `TestEveryPostingThatARestoreLosesIsListedAndMadeOnce`, `TestTheCoreNamesJustThePostingsThatARestoreLosesForGood`, `TestAPaymentThatARestoreLosesForGoodIsReportedWhileOthersGoOn`

**How it shows.** This is item K10. A restore loses a payment between an account on the ledger and a pooled one. The core keeps its end and the ledger has lost the other, so the mirror differs from the pool until the bank corrects one of them. Between two pooled accounts, the core has both ends, and nothing is wrong.

**What is fixed.** Such a payment was named only if its key was repeated. Each commit now has its cursor, and one that is put back comes again with a greater one. So those whose cursors stay in the lost range are the lost ones, and the reference core lists them. Nor is one paid again or called unpaid ([2329](2329-payroll-pays-twice-after-restore.md), [2330](2330-credited-twice-after-restore.md)).
Cursors alone miss a commit of an earlier release, one that only the sweep had sent, and one whose cursor another leader's log used too. So the list goes by time too, and says which rows must be checked against the export.

## Why it is hard to fix

The case needs a restore that loses confirmed changes, and so the loss of a majority of the ledger's disks. The payment had one hop, on that ledger. Its escrow, its receipt, and the deposits that funded it may all be gone, and the wallet's disk with them.

What is left is the core's posting, and that does not say what the ledger should now do. Take two histories with one backup and one posting, of a payment from an account on the ledger to a pooled one. In the first, the account's holder paid. In the second, the account changed hands in the lost time, and its next holder paid from a deposit that is lost too.
Every node and the core end in the same state. To charge the account is right in the first history, and takes a stranger's money in the second. To reverse the posting takes back a confirmed payment in both. So with only what is kept today, no rule can make the pool equal the mirror, and be right, without the bank's own records.

**What the user sees.** The wallet reports the difference, and `RelayBankDiffers` fires. The core lists each such posting. A repeat of the order is refused, so nothing is paid twice.

**What to do.** [List the postings](../../docs/guides/bank.md#finding-lost-postings), and correct the core or the pool for each.

**Why it should not be done unasked.**

| Way | Why not |
|---|---|
| Reverse the posting | It destroys the only surviving record of a confirmed payment. Nor can anybody tell that it is lost for good: a waived connector may report later, and an operator may repeat a transfer. The core would take that commit for a repeat, and its customer would have nothing. |
| Make the payment again on the ledger | That charges a customer on the core's word, with no receipt, from a balance whose deposits may be lost too. The contract also gives the wallet no list of postings. |

**Cost.** One more field in a commit, which a core may ignore, and one column in the reference core.

**Another design, not built.** The core could serve as the surviving hop. Each commit would carry the payment's stub and proof, and a new call would list those of a lost window. The wallet would put them back while the ledger is shut, as it does for a connector.
That keeps the ID, the receipt and the `webhook-id`, makes a sender without money a `blocked` break, and comes before any correction by hand. It needs every bank to change its core, and does not cover plain transfers.

**What was tried.** The call was then built, with commands to list and to settle. [A trial found](../settling-lost-postings.md#what-the-trial-found) that it moved money wrongly, and it is undone.

## What is left to do

**What to try.** The argument assumes that the core keeps only its posting. Have it keep each stub and proof, and serve as the surviving hop. The attempt at that was undone for its own bugs, which show nothing against the design.

**The tests.** In the marked test the core has posted 70 to the receiver, and the sender has paid nothing. The unmarked tests pass, and keep the harm from growing.

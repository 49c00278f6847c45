# 2410. A payment that a restore loses for good stays posted in a bank's core

- State: open
- Class: A
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestThePoolEqualsItsMirrorAfterAPaymentIsLostForGood`, `TestTheCoreNamesJustThePostingsThatARestoreLosesForGood`

**How it shows.** This is item K10. A restore loses a payment between an account on the ledger and a pooled one. The core keeps its end and the ledger has lost the other, so the mirror differs from the pool until the bank corrects one of them. Between two pooled accounts, the core has both ends, and nothing is wrong.

**What is fixed.** Such a payment was named only if its key was repeated. Each commit now has its cursor, and one that is put back comes again with a greater one. So those whose cursors stay in the lost range are the lost ones, and the reference core lists them. Nor is one paid again or called unpaid ([2329](2329-payroll-pays-twice-after-restore.md), [2330](2330-credited-twice-after-restore.md)).
The list lacks a commit of an earlier release, one that only the sweep had sent, and one whose cursor another leader's log used too.

**A fix is possible, and needs a new call in the contract.** Two histories in which different accounts paid the same sum leave a restored wallet with the same ledger, the same mirror and the same list of reservations. It can ask the core only for an ID that it knows, and the IDs are digests of what is lost. So with today's contract it cannot tell whom to charge.
With a call that lists the postings between two cursors, it could list each as a break once reconciling has finished, for the operator to put back or dismiss. That was not built. It must not repeat what a bank has corrected by hand, or a deposit that the provider repeats, and must be announced under the payment's own `webhook-id`.

**Why it should not be done unasked.**

| Way | Why not |
|---|---|
| Reverse the posting | It destroys the only surviving record of a confirmed payment. Nor can anybody tell that it is lost for good: a waived connector may report later, and an operator may repeat a transfer. The core would take that commit for a repeat, and its customer would have nothing. |
| Make the payment again on the ledger | That charges a customer on the core's word, with no receipt, from a balance whose deposits may be lost too. The contract also gives the wallet no list of postings. |

**Cost.** One more field in a commit, which a core may ignore, and one column in the reference core.

**Another design, not built.** The core could serve as the surviving hop. Each commit would carry the payment's stub and proof, and a new call would list those of a lost window. The wallet would put them back while the ledger is shut, as it does for a connector.
That keeps the ID, the receipt and the `webhook-id`, makes a sender without money a `blocked` break, and comes before any correction by hand. It needs every bank to change its core, and does not cover plain transfers.

**What was tried.** The call was then built, with commands to list and to settle. [A trial found](../settling-lost-postings.md#what-the-trial-found) that it moved money wrongly, and it is undone.

# 2763. An order that ended unpaid in a restore's lost window can end otherwise when it is repeated

- State: open
- Class: B
- Takes: a restore, and a repeat of an order that has had its final answer
- Found by: a review
- Tests: `TestAnOrderThatEndedUnpaidIsNotPaidAfterARestore`

**How it shows.** This is what remains of [bug 2409](2409-refunded-turns-into-refused.md). The repeat is a new order, so it may be paid, once. One that was `refused` may be told `refunded`, and the reverse if neither its key nor a past deadline dates it before the restore.

**Why no fix exists for the first.** A refusal is saved on the sender's ledger alone, and may reach no other node. Take two histories, in which a client did and did not send the order in the lost window. After the restore every node has the same state in both, since a wallet keeps nothing of its own.
The order then comes, and must not be paid in the first history. So it is not paid in the second, and the same holds for every order whose key has no time, for good.

For a key with a time from before the restore, the wallet could refuse both. That would also refuse the repeats of lost payments within one ledger, which is how those are made again, so it would change `paid` in place of `refused`.
To save every refusal on another firm's ledger would tell the two apart, and would tie every answer to that firm.

**A second reading** confirmed the argument, with one premise made plain: the wallet has lost its disk too, which promise 7 allows. A wallet that noted each refusal there would narrow the bug, and not end it.
An answer of "in doubt" does not help. Nothing ever ends that doubt, so it too would refuse every key with no time for good, as those of payrolls are. An order with a pooled end is not paid, [since the core remembers it](2933-an-unpaid-pooled-repeat-is-told-key-reused.md).

**An independent review** found the argument sound for an order that was refused before any other firm heard of it. The way out that [2761](2761-an-earlier-release-left-no-trace.md) had does not apply: what survives is an answer in the client's hands, which cannot be reversed.
It does not cover a *refunded* order whose hop survives on another ledger, since that hop tells the two histories apart. Reconciling sends only the stubs of hops that stand. To send the others too could narrow the bug, and was not built.

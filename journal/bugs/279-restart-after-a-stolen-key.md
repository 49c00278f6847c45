# 279. Waiting offers are lost at a restart if their sender's wallet has since reported its key stolen

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 53
- Tests: `TestARestartDoesNotDecideAnOfferUnderAStolenKey`, `TestAfterARestartOnlyARecordedOfferStandsDespiteAChange`, `TestAnOfferCannotBeWithdrawnWhileItsRecordIsRead`

**How it showed.** Offers waited for their customers, and the sender's wallet changed its key with `--stolen`. They stayed listed, and were paid if they were accepted. But if the receiver's wallet restarted first, every accept got `not_found`.
On real processes 20 universal payments were offered again under new IDs, and 20 atomic ones stayed pending with their money locked. No money was lost.

**Promise broken.** guides/keys.md: "Payments under way still settle". A restart may cost time, but never a right answer.

**Cause.** A restarted wallet judged every held escrow afresh, and refused a revoked key. It could not tell an offer that it had shown before the revocation from one that the thief made afterwards.

**The fix.** An offer is shown only once the ledger has the wallet's record of it: see [bug 52](052-history-rewritten.md). Before a restarted wallet turns away an older escrow it reads that record, and offers the escrow again if the record names it (`recollect` in `receive/records.go`).
Until the answer comes, an accept is told to try again, and the sender cannot withdraw the payment. An escrow that has no record is judged as a new one, so the thief gains nothing.
The same now holds if the origin has been expelled, the wallet's own key is revoked, or the committee is compromised. A running wallet kept its offers in all those cases.

**What it costs.** What bug 52's fix does. After a restart, each held escrow also costs a repeat of its record's command, or a read if it would be turned away.
An offer that an earlier release showed has no record until the new one has read it once, so do not upgrade a wallet between a revocation and the end of the offers under that key.

**The tests.** The simulator's test failed without the fix, and passes with it. The other two were written with the fix; the first tries five kinds of change, each with and without an earlier offer.
On real processes, 40 offers outlasted the revocation, a restart, and another with a lost disk, and all were paid. That was one run with the sender's wallet's key stolen, and one with the receiver's.

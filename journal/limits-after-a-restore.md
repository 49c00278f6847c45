# Limits after a restore

**Problem.** A restore loses an Open Payments payment together with the rows that count it. Reconciling brings the payment back, and the wallet counts it then.
Five bugs (2405, 2651 to 2654) used a limit, a bill or the lack of a row in between.

**Decision.** An account is *in arrears* until nothing more of its can come back, and all that has is counted. Meanwhile whatever rests on the count gets 503, and offers to its old bills are declined.

| It is in arrears while | Since |
|---|---|
| The ledger is shut, or any connector has not finished, waived or not. | That one may have the only hop that is left. |
| It is the payer or payee of an open break. | The hop executes when the break mends. The ledger now shows its own wallet every break. |
| It has an order with no row, or an offer from before the restore, under way. | That may yet be paid. |
| For its bills, another ledger's wallet has not checked its payments. | A hop before the last may be blocked on another restored ledger. |

The wallet asks until no account is in arrears, and then notes that in a row, so later starts do not wait. An account that was paid from the suspense account got a transfer with no memo, so its old bills with an amount stay in doubt.

**Options.**

1. *Refuse the confirmation.* It is the smallest change. But one blocked account would fail `relay confirm --all` for everybody, and it does nothing for a read or a repeat under a new grant.
2. *Count a payment under way against every grant that could have made it.* It would answer 403 where we answer 503, for at most the payment's life, and needs a list of grants to give the amount back to.
3. *Wait where the money moves.* Chosen.

At first those offers were kept waiting. But a sender's wallet checks its payments only once all from around the restore have ended, so one such offer kept every bill in arrears until its deadline.
`TestGrantsAndBillsCountWhatReconcilingPutsBack` showed that. A confirmation of bills now waits up to 5 s for the checks, so that as a rule no offer meets the arrears.

**A bank's core** keeps the payments within its ledger, and answers only for an ID. A read or a repeat has one. A limit has none, so it counts as used up.
Marks by account and span of time, as for returns, could show that most accounts made no such payment in the window. They would add twenty calls to the core for each payment, to save a new consent after a rare disaster, and were not built.

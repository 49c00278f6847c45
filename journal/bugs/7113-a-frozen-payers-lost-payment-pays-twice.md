# 7113. A frozen payer's lost payment can only be dismissed, and its key then pays again

- State: fixed
- Class: A
- Takes: a restore of two ledgers on a route, and an operator's freeze of the sender. No release had it.
- Found by: an independent trial
- Tests: `TestATrueHopThatNobodyWitnessesGoesBackAfterTheFreeze`, `TestADismissedHopOfAFrozenPayerKeepsItsKeyFromPaying`

**How it showed.** An order was paid over three ledgers, and the first two were restored. The first one's backup had a freeze of the sender, which had been lifted in the lost time. The operator lifted it again, but `settle` refused the first hop. So the operator dismissed it, as the guide said. The order was then `not_found`, and its repeat paid the receiver again.

**Cause.** The fix of 5500 asked for a second member's report even after the freeze had ended, and nobody can give one if the next hop is lost too. And a dismissal freed the key.

**The fix** holds from format 4.4.

- The end of a freeze puts back the hops that the wallet brought before all had finished. The ledger takes its wallet's word in that time for every other account too.
- Any other hop that met a freeze still outlasts it. Once the freeze has ended, the operator can settle it by name with no witness, as any break of its kind.
- A dismissed hop of the wallet's keeps its key `unavailable` for good, if it met a freeze, came after reconciling had ended, or lacked its money. The last case freed a paid key in earlier releases too.

**What we turned down.** *Put every hop back when the freeze ends.* A thief of a connector's key could then leave hops at any time after a restore, and have them paid later. *Fill a dismissed hop's slot with a refund.* A paid order would be told `refunded`, and its sender would pay another way.

**Cost.** A connector's true hop, or a late one of the wallet's, needs the operator to name it. A dismissed order has no answer. A thief who has the wallet's key while the ledger reconciles can leave a frozen customer's hop, which the operator must dismiss before lifting the freeze.

**Why it was missed.** The simulator's restores, lab/life and lab/check make no freeze that a backup holds, and the model takes a frozen payer for a cheat. The tests of 5500 gave every true hop a witness. Each ledger's books balance, so the audit sees two good payments.

**Tests that changed.** `TestAFrozenPayerMovesNothingOnItsOwnWordAfterARestore` demanded that nothing move after the freeze, even by name, which is this bug. It now demands exactly the hops above and those of 7112, and that `--all` takes no other.

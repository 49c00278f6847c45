# 630. While a third ledger is down or lies, a restarted connector drops payments between two healthy ledgers, and is blamed

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestAThirdLedgerCannotKeepAnOlderEscrowFromBeingForwarded`, `TestThePaymentsOwnLedgersDecideThoughAThirdIsSilent`, `TestAnOlderEscrowWaitsForItsOwnLedger`

**How it showed.** A connector traded between A and B, and between C and B. C was down or paused. The connector was killed before it forwarded an escrow from A to B, and was back within a second. It never forwarded that escrow. The payment was refunded as `stalled` by the connector, in universal mode after 43 s. It showed in 3 runs of 3 on real processes. No money was lost.

**Promises broken.** P55: a ledger cannot cost a connector a payment between two others. P33: no other connector is blamed.

**Cause.** The connector forwarded an older escrow only once every one of its ledgers had said that the onward slot was empty. It waited for ever, and believed any that said otherwise.

**Why the wait is not needed.** It was added together with the letters' commitment, when one letter could open under two keys and name two ledgers. By [the first invariant](../../docs/protocol.md#a-connectors-invariants), no run forwards an escrow on any ledger but the one that its letter names. These are the ways in which the slot could be filled elsewhere:

| Way | Why forwarding is safe |
|---|---|
| The letter had another meaning, under another key | It has one at most (`TestALetterThatOpensUnderTwoKeys`). If it no longer opens, the escrow is not forwarded at all. |
| A `Lock` carried another letter | That escrow needs a consent to its own link. The connector consents only to the link in the real escrow's letter. |
| A run that could not read the letter voided the slot, and an earlier release then handed back ([bug 2](002-woken-connector-hands-back.md)) | That slot is on the incoming ledger, whose answer is still awaited without limit. |
| The incoming ledger was restored from a backup, and gave a lost escrow's ID to another | The first payment was lost with its escrow. The second is paid for by its own. |

**The fix.** The connector still asks every ledger, and claims on any answer, however late. But it waits only 0.2 s for a third ledger, and stops for one only if that shows an escrow with the very same terms. The question does not reveal those. The short wait is a second line of defence, which `TestAForwardedEscrowIsClaimedWhateverChangedMeanwhile` tests with a letter that is rewritten.

**What it costs.** That second line no longer holds while the third ledger is slow, so safety then rests on the letter's commitment alone. A resumed payment takes 0.2 s longer beside a silent ledger than beside a healthy one. A ledger that has the terms, from an earlier hop or from the sender, can still have the payment dropped, as those could anyway. No format changed.

**The tests.** The first failed without the fix, for a silent ledger and for two lies, and passes with it. The others hold the fix to its limits: nothing is forwarded twice, or without the incoming ledger's answer. The case that first showed it was rerun on real processes, with C down and paused and in both modes, and all four payments were paid.

# 652. A connector pays out for an escrow that it has seen a restore lose

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the ledger
- Tests: `TestAWaitingPrepareIsNotSentForAnEscrowThatIsGone`, `TestAConsentIsNotRepeatedForAnEscrowThatIsGone`

**How it showed.** A `Prepare` waited for an outgoing ledger that was down. The incoming ledger was restored without the escrow, and the connector read it again. When the outgoing ledger came back it was sent the `Prepare`, and the connector lost 50,000, in 3 runs of 3 on real processes.
By reading, it would also repeat its consent for such an escrow.

**Cause.** Nothing could withdraw a request, and a consent lasted as long as its forward.

**The fix.** While a forward is unshown by [the rule of bug 650](650-standby-remembers-a-lost-escrow.md), a `Void` of the slot goes in place of its `Prepare`, whenever that is to be sent or repeated. If an earlier copy has filled the slot, the answer shows that escrow, and the forward goes on.
The consent is forgotten, and is given again when the escrow is shown.

**What it costs.** A sound payment fails with `ledger_slow` if its `Prepare` leaves between a setback and its escrow's being shown again.

**What no fix can save.** A `Prepare` or a consent that has left before the connector can know of the restore still takes effect.

**The tests.** Both fail without the fix. The case that first showed it was rerun once, and nothing was paid out.

# 381. A connector counts a payment that it has lost as earned

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestAPaymentIsEarnedOnlyOnceItIsClaimed`

**How it showed.** The incoming ledger was down until a universal escrow had expired. The connector had paid out 10 for it, and its claim of 11 was refused. `relay liquidity` showed 11 received and a margin of 1, beside an empty account, and did not mention the loss. `relay_connector_margin` is the same number.

**Cause.** Both sides of a payment were booked when its outgoing escrow executed.

**The fix.** What was paid is booked then. What is received, and the margin, are booked when the claim is answered, and a refusal takes the worth of what was paid from the margin. An atomic payment is booked at once as before, since its verdict makes the incoming escrow ours. `relay liquidity` also prints the number of losses.

**What it costs.** `received` trails `paid` by a claim. A loss that no claim of this run met, such as one from before its start, is counted under `losses` and is not in the margin.

**The tests.** It failed without the fix, and passes with it. The case above was rerun once on real processes: nothing received, and a margin of −10.

# 105. One unanswered payment of 38% of a connector's account shuts its corridor to newcomers, even for a cent

- State: fixed
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestOneUnansweredPaymentDoesNotCloseACorridor`, `TestAFewHeavyPaymentsLeaveRoomForLightOnes`

**How it showed.** One customer ordered one payment with a deadline of nine minutes, and its receiver never answered. Until then, payments on that corridor failed if they were of the same class and their parties had no record, even for a cent.

**Cause.** The room between the limit for heavy parties and that for newcomers is meant for small payments. But the first payment in an idle corridor may take 60% of what is free, and every limit then falls with the free money. So heavy payments could hold more than a newcomer's whole limit. Two could do it without that exemption, if the second was of another class.

**The fix.** Each bucket counts what it holds for heavy parties. Whatever that is, a corridor's light newcomers may hold 1/16 of the free money, as long as the light holdings alone are within each limit. The largest payment is as large as before.

**What it costs.** A griefer with endless new accounts can have that sixteenth too. Escrows that a connector finds at its start count as heavy, so a restart in a siege can give it that once more.

**The tests.** Without the fix neither payment of a cent was paid, with 62,000 of 100,000 free. With it both are paid. That test is the case that first showed it, in the simulator. `TestRecordsOutliveARestart` used this bug to fill its corridor, and now asks for an amount that is not light.

# 105. One unanswered payment of 38% of a connector's account shuts its corridor to newcomers, even for a cent

- State: fixed
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestOneUnansweredPaymentDoesNotCloseACorridor`, `TestAFewHeavyPaymentsLeaveRoomForLightOnes`

**How it showed.** One customer ordered one payment with a deadline of nine minutes, and its receiver never answered. Until then, payments on that corridor failed if they were of the same class and their parties had no record, even for a cent.

**Cause.** The room between the limit for heavy parties and that for newcomers is meant for small payments. But the first payment in an idle corridor may take 60% of what is free, and every limit then falls with the free money. So heavy payments could hold more than a newcomer's whole limit. Two could do it without that exemption, if the second was of another class.

**The fix.** Each bucket counts what it holds for heavy parties. Whatever that is, a corridor's light newcomers may hold 1/16 of the free money, as long as the light holdings alone are within each limit. The largest payment is as large as before.

**What it costs.** A griefer with endless new accounts can have that sixteenth too. At first each restart gave it that again: see [bug 484](484-light-room-grows.md).

**The tests.** Without the fix neither payment of a cent was paid, with 62,000 of 100,000 free. With it both are paid. That test is the case that first showed it, in the simulator. `TestRecordsOutliveARestart` used this bug to fill its corridor, and now asks for an amount that is not light.

**The sieges** were run with the fixes of bugs 103 to 107 and at ccfae1d, once each, on the same eight cores of a shared machine. The rate was 200,000 an hour, a tenth of the usual, and `grief` was shortened to 150 s. All six runs met every mark, with no breach.

| Workload | Code | Honest and besieged, paid within 1 s | Slow, paid | Median | p99 | CPU a payment |
|---|---|---|---|---|---|---|
| `grief` | ccfae1d | 8,008 of 8,011 | 167 of 167 | 8 ms | 25 ms | 48 ms |
| `grief` | fixed | 8,007 of 8,011 | 167 of 167 | 12 ms | 100 ms | 64 ms |
| `fresh` | ccfae1d | 1,604 of 1,604 | 22 of 22 | 18 ms | 301 ms | 106 ms |
| `fresh` | fixed | 1,604 of 1,604 | 22 of 22 | 9 ms | 138 ms | 80 ms |
| `fresh-wide` | ccfae1d | 1,601 of 1,604 | 22 of 22 | 13 ms | 362 ms | 160 ms |
| `fresh-wide` | fixed | 1,604 of 1,604 | 22 of 22 | 15 ms | 351 ms | 172 ms |

The times differ in both directions. The machine's other load varied, and the two versions differ by other fixes too, so they show neither a cost nor its absence.

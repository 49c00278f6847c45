# 6140. CI once reported a double payment after a restore of two ledgers, and its record is lost

- State: open
- Class: A
- Takes: a restore of two ledgers under load; it was seen once, may have been the check's mistake, and has not come again
- Found by: CI (K14)
- Tests: `lab/check/setbacks.py --seed 4 --seconds 1 --rate 30 --only restore:B+C:2`

**How it showed.** One run of that job said that an order's sender was charged twice, and its receiver paid twice. [A repeat of it was traced](../a-false-double-payment.md) to the check, which took two payments with one deadline for the same. That CI's own run had that cause is only inferred, and such a collision should be far rarer than it was.

**What was tried.** We ran the job again, two or three at a time on three busy cores, ready to keep any failure's whole record.

| Program | Runs | Failed |
|---|---|---|
| Before the fixes of 5460 to 5510 | 40 | 0 |
| With them | 34 | 0 |

So there was nothing to trace. If one run in twenty still failed, 74 would all pass about one time in 45. These runs have the mended check, which no longer counts a collision, so they cannot show how often one happens. They only weigh against a true double payment at that rate.
The job waives and expels nobody, so neither [5460](5460-an-expulsion-lets-a-key-pay-twice.md) nor [5470](5470-paid-turns-refunded-when-a-waived-connector-returns.md) was the cause.

**What remains.** No test shows it, so none is marked. CI runs the job, and a breach now prints the order with all its slots and escrows.

The job failed once more, with no double payment, while a soak overloaded its cores. The checker had stalled for 68 s, and said that it could not judge. It listed one refund that was 5.8 s late, just after the restored ledgers had started, and five nodes as not back. Four of those were ready by the status in its own record, and the fifth's log shows it at work. We kept that record, and count the late refund under [4040](4040-a-starved-network-is-late-with-refunds.md).

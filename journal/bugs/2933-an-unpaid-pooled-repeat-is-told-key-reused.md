# 2933. After a restore, the repeat of a pooled order that ended unpaid is told `key_reused`

- State: fixed
- Class: B
- Takes: a restore that loses an unpaid order with a pooled end, and a repeat
- Found by: an independent trial
- Tests: `TestALostOrderThatEndedUnpaidIsNotToldThatItsKeyIsAnothers`, `TestALostUnpaidOrderIsNotToldThatItsKeyIsAnothers`

**How it showed.** The very same order was told that its key was "used for a different order". It was also called `refused`, though it had been `refunded`.

**Cause.** The core had released the order's ID. The wallet took that for a reused key, and trusted the slot to give the true answer. The restore had lost the slot.

**The fix.** Such an order ends with the new code `already_ended`. It is `refunded`, which is true whatever was lost. A payroll goes on to its next key, as before.

**Cost.** One that had been `refused` is now told `refunded`, as in [bug 2409](2409-refunded-turns-into-refused.md).

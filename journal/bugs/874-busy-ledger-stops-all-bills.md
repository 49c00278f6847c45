# 874. On a busy ledger that is not near, every payment to an Open Payments bill is refunded

- State: open
- Class: D
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestABillIsPaidOnALedgerThatOutrunsItsReader`

**How it shows.** The receiver's ledger carried 600 payments a second with 30 ms each way among its replicas and wallet, or 200 a second with 60 ms. All 10 payments to bills were refunded at their deadlines, in 5 runs of 5, while plain payments to the same account took 0.2 s at most.
One customer's unaffordable orders, at 880 a second and 60 ms, do the same. At 30 ms and 200 a second, or 60 ms and 100, all were paid. After a restart under such load, a bill's URL still answered 503 after a minute. No money is lost. The last two releases do the same.

**Promise broken.** Bills can be paid, one party's flood slows nobody else, and a wallet recovers by being started again (P25, P35, P36, P38, P52).

**Cause.** `receive` answers no offer until `countEnded` has reached the end of the whole ledger's history, and a start waits for the same. That reads 200 slots at a time, one page after another. Once the ledger grows faster, it never ends.

**Why it is open.** No fix has been tried. Merely bounding the loop would leave bills' amounts and rooms ever further behind. A fix could count the ends from the events that `Notify` already gets, and use the history only to move the cursor.
It must still keep a restart from overpaying a bill ([bug 772](772-bill-overpaid-on-an-old-disk.md)), which rests on a count that reaches the present.

**The test.** Its ledger always has another page, and an offer to a new bill gets no answer in 30 simulated seconds.

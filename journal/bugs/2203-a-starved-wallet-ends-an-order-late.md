# 2203. On a starved machine, a universal order ended just over 5 s after its refund

- State: open
- Class: E
- Family: overload
- Takes: a machine that is far short of CPU, and a wallet that has just taken over
- Found by: the outside check
- Tests: `TestAnOrderEndsSoonAfterItsRefund`

**How it showed.** `lab/check/run.py --seed 2201 --seconds 60 --standbys` at fc7a29c5, with 53 nodes on three shared cores, breached `every_payment_ends` for one order of 3,898. Messages were beyond their bounds for 92 s of the run. The order was refunded, and both customers were told so.

**Cause.** Not proved. The wallet had taken over 7 s before the order ended, and its deadline had passed. Such an order waits up to 4 s for the last ledger's word, which leaves only a second for a starved wallet to see the refund and commit the void.

**Since then.** Its test has been run once, on three cores, and passed. Nothing was changed for it, so it stays open.

**With credits that follow the beat.** It showed once more, after 6 s, with the whole outside check on one core.

**Since then** its test has passed once more, on three cores. Nothing was changed for it, and its cause is still not proved, so it stays open.

**At the last check.** It is not shown to be closed. Its test passed a third time, on six shared cores, but nothing was changed for it.

**Seen again** in `lab/check/known.py --seed 2 --blackout`, which ran while a soak overloaded its cores: two orders were still pending 5 s after their refunds. The checker itself said that it had stalled too long to judge.

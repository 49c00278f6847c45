# 760. A universal order stays pending for over 5 s after its refund, while the receiver's ledger is down

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the promises, and a tester of the core
- Tests: `TestAnOrderEndsWithin5sOfItsRefundThoughTheLastLedgerIsSilent`

**How it showed.** `lab/check` failed `every_payment_ends`, which allows 5 s from a refund to the final answer. `run.py --seed 16021 --seconds 70 --distance 30 --cheat` had two orders that took 5.3 and 5.9 s, while their receiver's ledger had no majority.
With a lone replica paused for 32 s there were twenty. The sender had its money, and every order ended. CI runs that check, so it could have failed now and then.

**Promise broken.** P19, as `lab/check` holds it.

**Cause.** The fix of [bug 520](520-paid-receivers-ledger-down.md) waited for the last ledger six times, each for a second and a round trip.

**The fix.** The wallet waits four times, and counts the round trip once. The check is unchanged.

**What it costs.** If the last ledger is silent for 4 to 6 s, an order that nobody signed is `stalled` with no name, where it was `deadline_passed`. Both are true, but the first says less.

**The test.** Without the fix the order is still pending 5 s after its refund.

# 1001. If two middle ledgers are restored under a universal payment in flight, its hops there may not be put back, and the operator pays

- State: open
- Class: A
- Takes: a restore of two neighbouring ledgers at once, while a universal payment is in flight across both
- Found by: the outside check, in CI
- Tests: `lab/check/setbacks.py --seed 4 --seconds 1 --rate 30 --only restore:B+C:2`

**How it showed.** A universal payment went from D by C and B to A. Its receiver was paid on A at about the time that B and C died, and both were restored from before it.
The sender was told `paid` just after the restore, 30 ms before the deadline. The middle hops did not all come back: the last connector listed an `unpaid` break, which B's suspense account paid,
and another connector kept the money with no break to say so. The rules `paid_stays_paid` and `breaks_match_accounts` each failed for two payments of 400. Sender and receiver were both right.

It failed once, at e3140f2b. The same command passed in CI at two earlier commits, so it needs a race.

**Cause.** Not traced. In the end the first hop had executed on D, the second was refunded on C, B had none, and the last had executed on A.
The guess is that the first connector put its payout back as held, the second handed that back because it knew of no onward hop, and the origin claimed the first hop on the last connector's `Replay` without that refund being undone.

**What was tried.** Nothing. The command was one of CI's jobs. Like the test of any open bug it now runs in `lab/long`, unchanged, and should go back with the fix.

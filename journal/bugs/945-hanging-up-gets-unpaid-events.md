# 945. A customer that hangs up on its streams stalls its wallet for seconds

- State: fixed
- Class: E
- Takes: a hostile customer
- Found by: CI, in `TestOneCustomerCannotSlowTheOthers`
- Tests: `TestHangingUpGetsNoEventsThatAreNotPaidFor`

**How it showed.** `TestOneCustomerCannotSlowTheOthers` failed once in CI, and its output was lost. With five copies of its first two attacks on eight cores, it failed in 4 runs of 30.
Each time the wallet stood still for 1 to 2 s, just as the second attack closed its 50 unread streams. bd3c8e13 has the bug too.

**Promises broken.** P51 and P52.

**Cause.** A stream takes its backlog, waits until its token has paid for it, and then encodes it. The wait also ended when the customer hung up, and the stream went on to encode all the same.
So 50 backlogs, which should have taken their turns at 10,000 events a second, were encoded at once, for nobody. On a crowded machine a wallet has one thread, which its core then shared with those 50.

**Why the test mostly passed.** The wallet learns of such a hang-up at the stream's next heartbeat, and the attack lasts a whole number of those.
So the stall usually came between two attacks, when nobody was paying. A little earlier or later, it held up the last payments of one attack, or dozens of the next.

**The fix.** A stream that ends while it waits encodes nothing. That costs nothing: its cursor has not moved, so a client that resumes misses no outcome.

| Runs that failed, five or six at once on eight cores | bd3c8e13 | 8d96715b | Fixed |
|---|---|---|---|
| The first two attacks | 0 of 30, with one payment of 1.4 s | 4 of 30 | 0 of 40 |
| The first three, each lengthened to 6.1 s | 6 of 6 | 3 of 6 | 0 of 6 |
| The whole test | not run | not run | 0 of 24 |

In those 24 runs the slowest payment took 0.6 s.

**The test** hangs up on 60 streams, and counts the events that the wallet writes against the token's allowance. It failed in 10 runs of 10 without the fix.

**It is not proved that this is what CI met.** CI's run ended after 51 s, and the four failures of the whole test that we provoked at 8d96715b, in 16 runs under load, took 53 to 57 s.
The difference fits only if both connectors happened to stop at once at the end, as they did in 2 runs of 32. A second tester looked for another cause and found none: with the fix, 111 runs of 111 passed, three to eight at a time on eight cores.
That tester also resumed streams after hang-ups and kills, missed no outcome in 22 runs, and found a sibling, [bug 946](946-replay-gets-unpaid-events.md).

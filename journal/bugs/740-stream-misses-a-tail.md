# 740. A stream that had gone beyond the end of a survivor's log misses the outcomes in its tail

- State: fixed
- Class: B
- Takes: an operator's act, after a cut and the loss of a majority of disks
- Found by: a tester of the fix of bug 530
- Tests: `TestAReaderGetsEveryChangeThatItMayLackOnceFromAnyCursor`, `TestAStreamGetsThroughATailAnEventAtATime`, `TestAnOpenStreamGoesOnIntoANewEra`

**How it showed.** This is the part of [bug 662](662-tail-of-a-former-leader.md) that first showed it. A leader was cut off with an uncommitted issue in its log, and died. The other two went on to cursor 63, lost their disks, and were replaced.
The issue then committed, at cursor 5. Neither a stream that was resumed after 63 nor one that was open told of it.

**Promise broken.** P30.

**Cause.** The tail commits before the skip, under cursors that such a stream has passed.

**The fix.** With its record of a skip ([bug 667](667-wrong-cursor-inside-a-skip.md)), the ledger notes the cursor of a minute before its last settled escrow. It finds that once, by bisection.
A stream whose cursor lies early in the skip goes on from there. So does every open stream, if the furthest cursor that the wallet had seen does.
This is an ordinary replay: it reads the customer's own history, is charged by the page, passes offers on meanwhile, and ends with its call. Those were the faults of [the first attempt](666-streams-stall-after-a-skip.md).

**What it costs.** After any loss of changes, such a stream repeats up to a minute of outcomes, under new cursors, and its new outcomes wait for those. An open stream does so even if it had asked for no past events.

**The tests.** The first three fail without the fix, and pass with it. The last holds either way, and guards against bug 666.
On real processes, with a leader cut off and the other two replaced, the open stream and the resumed one lacked the issue before the fix, and had it after (one run each).
It was the same after the wallet had lost its disk, with one event for each call, and after every node had restarted. After two true vouches, streams repeated nothing.

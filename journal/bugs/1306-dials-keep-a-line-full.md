# 1306. Dials keep a slow line full, so that none is answered in time, and a connector loses its claim

- State: fixed
- Class: A
- Takes: a line of 56 kbit/s to two ledgers of three replicas, and a batch of ordinary payments
- Found by: a tester of claims on a line
- Tests: `TestALinkIsMadeThoughEveryAnswerIsLaterThanADialWaits`

**How it showed.** The batch made a queue of about a second each way, and the watchdog ended some links. Both ends of each then dialled, with an attempt every 250 ms, and gave up after 2 s.
The round trip stayed above that, and dials were still timing out twelve seconds later, when the logs end. The connector lost its claim in four runs of six, on busy cores.

**Promise broken.** A claim waits behind a bounded time, and an honest connector loses nothing.

**Cause.** No attempt lived long enough to be answered. By arithmetic the attempts of twelve dials, with the kernel's repeats, their answers and their resets, are more than the line carries.

**The fix.** A dial still gives up after 2 s, but leaves its first attempt, which lasts 10 s, to the next dial. Its other attempts end before the kernel would repeat them.
The same six runs then lost nothing. The claim is still slow: see [bug 1304](1304-shared-slow-line.md).

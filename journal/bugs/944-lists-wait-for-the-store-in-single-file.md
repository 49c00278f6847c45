# 944. While a stranger keeps the store busy, everybody's lists wait for it one after another, and take seconds

- State: fixed
- Class: E
- Takes: a stranger, and a wallet that is short of CPU
- Found by: a tester of the fix of bug 941
- Tests: `TestAReaderOfPagesDoesNotWaitForAnothersFlood`

**How it showed.** A stranger keeps 128 signed reads of one long bill under way, with a long grant, as in [bug 942](942-long-records-slow-open-payments.md). Sixty apps, each at its own address, list one short bill once a second. All share two cores.

| | Median list | Slowest list | Slowest read of one bill |
|---|---|---|---|
| With the fix of [bug 941](941-long-lists-stop-open-payments.md), three runs | 1.4 to 4.2 s | 4.7 to 8.0 s | 0.27 s |
| Before it, two runs | 0.3 s | 0.5 s | 0.37 s |
| The last release | 0.01 s | 0.16 s | 0.06 s |
| With the fix, and no flood | under 0.01 s | 0.01 s | under 0.01 s |

All got 200, but the official client gives up after 5 s. With ten apps the slowest list took 0.5 s.

**Promise broken.** P52: a stranger that floods a wallet slows nobody else.

**Cause,** as the code then was. `readPage` holds `paging` while it waits for `mu`. So readers of pages no longer wait for the store side by side, and the whole wallet reads one page for each round of the store's queue.

**The fix.** A reader waits for the store like any other request, and only takes a snapshot in its turn. It then waits for `paging`, and reads from the snapshot. So nobody holds both locks, and a waiting reader holds no copy of its page.
In three runs the median list took 0.3 s and the slowest 0.5 s, as before the fix of bug 941. That is what the read of one bill takes too, which is bug 942.

**Cost.** Until a waiting page is read, the store keeps the old versions of what has changed, and closing it waits.

**The test** shows only that a reader has both locks.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).

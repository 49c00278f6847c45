# 625. A snapshot is never whole if its sources have many damaged pages

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 620, by reading
- Tests: `TestARestoreGoesOnWhileShortPiecesBringPages`

**How it showed.** Only in the test. Each of three sources lacks every third page, so two of them have each page. The fourth member never caught up, and with one more member down the committee would decide nothing.

**Cause.** A damaged page cuts a piece short, and a short piece counted as a failure. After more than 2n in a row the restore gave up. The next began from the last page again, and stopped at the same place.

**The fix.** A piece that brings a page sets the count of failures back to zero. A short one still ends that source's turn, so a liar cannot send a page at a time.

**What it costs.** Nothing.

**The tests.** The test fails without the fix. It was not run on real processes.

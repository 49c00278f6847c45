# 1524. An export goes on from a cursor that a restore has lost, and does not open as the last one closed

- State: fixed
- Class: B
- Takes: an export in a restore's lost window
- Found by: a tester
- Tests: `TestAnExportDoesNotGoOnFromACursorThatARestoreHasLost`

**Cause.** Any cursor below the present one was taken. A payment that was put back was then in two exports, and one that was lost stayed in the first.

**The fix.** The export refuses a lost cursor, and names the last that was kept.

# 2786. A restore calls a log cut short, though `--accept-damage` cannot open it

- State: fixed
- Class: E
- Takes: a restore, and a disk fault
- Found by: an independent trial
- Tests: `TestACopyThatDoesNotOpenIsNotCalledCutShort`

**How it showed.** It came with the fix of [2551](2551-restore-drops-a-damaged-log-unasked.md). With a log's first record damaged, or its file gone, a restore printed "Its log is cut short". For that the guide says to add `--accept-damage`, which failed too.

**Cause.** The log was judged before the copy was opened, and that finding was printed whether or not it opened.

**The fix.** A copy that does not open is only said to be one that "cannot be restored", and the damage to its log is given as the reason.

**Cost.** None.

# 613. Two `relay directory add` at once lose an entry if one names the file through a link

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestAnAddThroughALinkWaitsForItsTurnAtTheTarget`

**How it showed.** One command named the directory, and the other a link to it from another folder. Both exited 0, and an entry was lost in 26 runs of 100.

**Cause.** The fix of [bug 608](608-linked-key-file.md) writes a link's target, but the command still took its turn at the link's folder.

**The fix.** It takes its turn at the target's folder.

**What it costs.** Nothing.

**The tests.** The test fails without the fix. The first case then lost no entry in 100 runs.

# 648. After a restart, the quotes of an account with many grants stall and time out

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the fixes
- Tests: `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack`

**How it showed.** An account had 3,000 grants, and its wallet was restarted. Each of 24 clients that paid a quote got 504 twice, and was paid after 11.7 s. The release before took 0.14 s. No money or total was wrong.

**Promise broken.** Open Payments works (P35).

**Cause.** Since the fix of bug 556, a request to pay a quote after a start first reads its account's grants. Each request made a pass of its own, and kept no progress when its 4 s ran out. Together they also slowed the pass in the background that would have ended the wait.

**The fix.** There is one pass for each account. Requests and the background take turns at it, each goes on from the last grant that was read, and once it is done nobody repeats it. Lists of grants and of outgoing payments share it too.
A quote still waits for the whole pass, so bug 556 stays fixed.

**What it costs.** A few words of memory for each account with grants. The wait for one pass remains, and grows with the account's grants.

**The tests.** The test fails without the fix, and passes with it. The test of bug 556 still passes. On real processes and one core, 24 clients of an account with 3,000 grants were all paid in 2.3 s with no 504, against 16 s and four each without the fix (one run each).

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).

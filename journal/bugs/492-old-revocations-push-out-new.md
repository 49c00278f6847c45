# 492. Joining an old copy of an entry pushes out later revocations

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestJoiningAnOldCopyPushesOutNoLaterRevocation`

**How it showed.** In a unit test, after a tester had read the code. An entry holds 64 revocations, and signing leaves out the first. A full entry was joined with an old copy, and lost its own latest revocations.

**Cause.** The join added whatever the entry lacked at its end, including the revocations that it had left out for their age.

**The fix.** Those that come before the first that both have go at the start. If the two share none, only the older one's last 16 count as new, which is as many as one theft makes.

`--stolen` revokes up to 16 keys at once, and so fills an entry sooner than one key at a time would. That was left as it is: each of those keys took an entry of its own to make, and what they push out is neither listed nor granted.

**What it costs.** Nothing.

**The test.** It fails without the fix.

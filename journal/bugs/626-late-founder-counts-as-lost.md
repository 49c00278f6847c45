# 626. A member that was killed during the founding counts as a lost disk, so one real lost disk stops the committee

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 620
- Tests: `TestAMemberThatWasDownSinceTheFoundingHasLostNothing`, `TestBeingAskedToFoundAgainDoesNotHideALostDisk`

**How it showed.** One notary of four was killed just after it had signed the founding. Later a second lost its disk, a third was down, and the first came back. No engine started, and an escrow stayed locked
until the third was back. That showed in 3 runs of 6 on real processes, and in none on the last release, so it was a regression from [bug 620](620-notaries-begin-their-log-again.md).

**Cause.** Whoever took a seat on a chartered committee was unfilled, even if it had never had a block to lose.

**The fix.** A notary signs a founding only when every other member has answered its roll call, which would have given it the seat if the committee were not new. It syncs a note of that before the signature leaves.
A store with the note is older than the log, and is not unfilled when it takes its seat. A note of the signature alone would be unsafe: any wallet can ask wiped members to sign again, and they would then begin the log again.

**What it costs.** A founding takes one more sync, and one more round trip for a member that has yet to hear from another. The store has a new table, which an older release ignores. No message changed.
A member gets no note for a signature that an older release made, or if another member has shown it a seat that it could not take. It is then unfilled if it comes late, as before.

**The tests.** The first cuts a member's power as its signature leaves, and fails without the fix. The second fails if a member signs, and makes its note, before all have answered.
The case that first showed it was rerun six times on real processes, and missed the moment each time. With more delay on the links, so that the kill always lands in it, the escrow stayed locked in 3 runs of 3 without the fix, and in 0 of 6 with it.

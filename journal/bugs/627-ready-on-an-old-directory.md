# 627. A wiped notary with an old directory file says that it is ready too soon, and replacing disks in turn then stops the committee for good

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the fix of bug 621
- Tests: `TestOnlyAnExpulsionShowsThatAMemberHasLeft`, `TestAWipedNotaryWaitsForADirectoryThatDiffers`

**How it showed.** Two of a committee's four members had joined after a notary's `directory.json` was written. With a new disk it got its seat one round trip before it got their entries, and for that time it was ready at height 0.
A script that replaced three disks in turn, each after `relay admin wait`, left all three unfilled and an escrow locked, in 3 runs of 4.
If the file listed none of the other members, the notary was ready with no seat at all, in 10 starts of 10.

**Cause.** A member that the directory lacked counted as gone, and since [bug 621](621-unready-after-two-keys.md) it did so while the charter lasted. And the roll call was complete once the notaries of the old file had answered.

**The fix.**

- A member counts as gone only if the directory has its expulsion. An unfilled notary may have lost a readmission too, so for it the charter must also have ended, and it must have had the seat for 2 s.
- A notary with no seat is unready for 2 s from when one that it is waiting for first shows a different directory. The entries that it gets in that time join the roll call.

The rest of the fix of bug 621 stays, since a revocation is never undone.

**What it costs.** After more than f of a committee have been expelled, a wiped member is unready until the charter ends, which is two hours at most, and until its own file has the expulsions.
A new notary whose directory differs from the others' is ready 2 s after it has met them. No format changed. [Bug 628](628-ready-before-any-directory.md) is what remained.

**The tests.** Both fail without the fix. On real processes the notary was ready too soon in 0 starts of 10 with either old file, and the script that replaces disks left nothing locked in 2 runs.

# 621. After two members' keys are replaced, a notary that restarts is unready for two hours

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the core
- Tests: `TestAMemberDoesNotWaitForACommitteeThatHasLostTwoKeys`

**How it showed.** Two notaries of four got new keys and empty disks, one after the other, and a successor committee took the payments. A third then restarted. It decided payments, but said that it had not caught up with the first committee,
which could never have a quorum again. So `relay admin wait` failed, and a rolling upgrade would have stopped there.

**Cause.** A member gave up on a committee only once its charter had ended, since those that deny having a seat may only have lost their disks.

**The fix.** A member that denies the seat counts as gone at once if its key is revoked. So does one that has been expelled: at first any that the directory lacked did, which was [bug 627](627-ready-on-an-old-directory.md). The others still count only when the charter has ended.

**What it costs.** Nothing.

**The tests.** The test fails without the fix, and has a control in which no key is revoked. On real processes the notary was still unready after 10 s without the fix, and ready within a second with it, in one run each.

# 2540. Disks that are lost in turn revive a wound-up committee, which gives a payment a second verdict

- State: fixed
- Class: A
- Takes: a winding up, disks lost in turn, and a ledger that is away
- Found by: an independent trial
- Tests: `TestOldDisksInTurnDoNotReviveAWoundUpCommittee`, `TestWipedMembersDoNotCatchUpFromAFrozenMembersLog`, `TestANotaryThatLosesItsDiskAfterAWindingUpCopiesTheClosingsAndIsReadyOnItsOperatorsWord`

**How it showed.** A payment executed on one ledger while the other was away. Four members wound the committee up, and then lost their disks one at a time, each when all were ready. The wiped members caught up with each other, and the second ledger refunded the sender.

**Cause.** A member catches up once 2f others have flushed their votes into the log. Frozen members flush nothing, but their logs ran on. So wiped members could join, and the third made a quorum whose flushes were all empty.
The first fix of [2314](2314-lost-disk-after-wind-up.md) called each of them ready meanwhile, and so dropped the wait that had kept the losses from adding up.

**The fix** has three parts.

- A frozen member stops its log. Once a quorum is frozen, a wiped member cannot find the f+1 logs that it needs to start its own.
- A deserted seat neither flushes nor catches up. That covers old disks, which do not know that they have lost anything.
- A deserted seat that has not caught up makes its notary unready again. The status names the command that ends the wait, `relay admin wind-up`.

**Why it waits.** Ready means that the member is no longer one of the f faults. After a winding up nothing gives it back its votes, and it cannot tell an old disk from its latest. Only its operator can. On that word an empty store testifies that it is lost, and more than f of those lock a payment instead of deciding it wrongly ([2413](2413-escrows-of-a-wound-up-committee.md)).

| Option | Why not |
|---|---|
| Only bring the wait back | Disks fail whether or not anybody is ready, and the third would still revive the log. |
| No member flushes until it has caught up | A committee of seven could then not recover from f+1 stores. |
| A wiped member freezes itself | It would be ready while the committee has no store to spare. |

**Cost.** Bug 2314 is open again. A member that is not wound up needs the command after any restart, even with a sound disk.

# 370. After a notary's fourth key no committee is founded for its next, so replacing two notaries in turn strands money

- State: fixed
- Class: A
- Takes: plain use
- Found by: a tester of the operator's tools
- Tests: `TestANotarysFifthKeyGetsASeat`, `TestRoutineChangesOfKeyLeaveRoomToReplaceALostOne`, `TestOneMembersChangesOfKeyDoNotKeepAnotherFromReplacingALostOne`, `TestAMemberCannotUseUpSeatsByRevokingItsKeysAndTheOperatorIsTold`

**How it showed.** A notary made three routine changes of key, and its machine was then replaced with `keygen --replace`. It got no seat, all four members said that they were `willing`, and no log had a warning.
Payments went on under the committee with its lost key. When a second member was replaced, an accepted payment could never have a verdict. This is [bug 201](201-no-successor-committee.md) by another road.

**Cause.** A seat is for good, so members sit with only `max_committees` ÷ 4 keys of any one notary. Routine changes used up that allowance, though a committee can do without their successors. Nothing was left for the one that it cannot do without.
The same refusal met a member that had never changed its key, if the successor had to name another member's fifth. Routine changes by several members could also use up the wallets' shares of the seats.

**The fix.** A founding *mends* if its members already sit together, but only with some key that is revoked (`succession.go`).

- One that mends may bring twice as many keys of each member.
- A successor that does not mend must leave a quarter of the seats free.
- A seat with a revoked key and no running successor shows `lost_key`, whatever the cause, and `RelayCommitteeLostKey` alerts on it. The guide says to look for that before replacing another member.
- A member that has no room for a mending founding logs a warning and shows `willing` as false, at which the guide already said to raise `max_committees`.

**What it costs.** A faulty notary that keeps revoking its keys can take half of a member's seats, where it could take a quarter. Routine changes stop getting successors a little sooner. The status and the metrics have one more field.

Seats are still finite. With the default limit, a notary's ninth key gets none until the others raise it, and the old committee goes on meanwhile with one fault fewer to spare.
We did not end such a committee instead, since one faulty notary could then stop atomic payments by revoking its keys.

**The tests.** The first is the case on real processes, which the tester saw fail. The other three failed with the old limits put back. All pass with the fix.

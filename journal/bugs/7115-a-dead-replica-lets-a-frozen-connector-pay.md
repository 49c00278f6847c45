# 7115. With a replica dead at the upgrade, a frozen connector still empties its account

- State: fixed
- Class: C
- Takes: a restore by an earlier release, a replica that is away since the upgrade, a freeze, and the key that owns the frozen account
- Found by: an independent trial
- Tests: `TestAFrozenPayersHopIsHeldBackWhileADeadReplicaKeepsAnEarlierFormat`, `TestALogOfFormat43StillPutsAFrozenPayersHopBack`

**How it showed.** As 5500 did, on an upgraded ledger that one dead replica kept at format 4.3.

**Cause.** The fix of 5500 changes what a command does, so it holds only from format 4.4. Nothing stood in for it until then.

**The fix.** Until the switch, the leader does not log a `Reinstate` from an account that the operator has frozen, unless the book holds that escrow or has executed it. A log replays as before. The answer is `busy`, so that an honest member repeats it. A final refusal would list no break, and so would leave a paid key free.

**Cost.** A member with such a true hop does not finish reconciling until the freeze ends or the format switches. A restore by this release switches it at once.

**What it cannot reach** is 7116.

# 2315. A damaged volume that is taken out, as the guide says, is not fetched again

- State: fixed
- Class: E
- Takes: a disk fault
- Found by: an independent trial
- Tests: `TestAVolumeThatIsTakenOutIsFetchedOnceAReadNeedsIt`, `TestADamagedVolumeCanBeReplacedTwice`

**How it showed.** This is finding F15. An operator took a damaged volume out, as the guide says. Its payments stayed `archived`, though both peers had them.

**Cause.** A replica cannot tell that from a volume that was moved away on purpose. It fetched only one whose damage a read had met, and that was still there.

**The fix.** When a read finds no volume for a cursor, the replica asks its peers for it once, two seconds later, and raises no alarm if none has it. A second repair of one volume also no longer fails on the name `.damaged`.

We rejected fetching every absent volume. An operator could then move none away without declaring it.

**Cost.** A volume that was moved away from the leader alone comes back when somebody reads it. A follower that has lost one unseen fetches it only once it leads, or when `.through` is removed. That is [bug 2784](2784-follower-misses-no-volume.md).

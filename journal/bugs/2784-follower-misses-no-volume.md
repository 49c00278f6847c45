# 2784. A follower does not fetch a volume that is taken out of its archive until it leads

- State: open
- Class: E
- Family: faults
- Takes: a disk fault
- Found by: a review
- Tests: `TestAFollowerFetchesAVolumeThatIsTakenOut`

**How it shows.** It is what remains of [2315](2315-volume-not-fetched.md). The ledger has one copy fewer of that volume, and no status says so. No answer is wrong.

**Cause.** Only a read shows that a volume is wanted, and followers get none. A replica cannot tell a lost volume from one that its operator has moved away.

**The way out** is in the guide: remove `.through`, and restart the replica.

**A way to fix it,** not built. An operator would declare what has been moved away, as a notary's does with `moved_through`. Until each had done so after the upgrade, every replica would fetch its moved volumes back or raise an alarm.

# 3701. An earlier release's volumes that come back to a follower are never read

- State: fixed
- Class: D
- Takes: a ledger from before format 4.2, whose first volumes were away from every replica at the upgrade
- Found by: an independent trial
- Tests: `TestNamelessVolumesThatComeBackToAFollowerAreLent`, `TestOneVouchCoversAllTheNamelessVolumesThatHaveComeBack`

**How it showed.** On real processes the leader's status said to bring the first volumes back "to any replica's archive". With all of them back at a follower, orders whose keys were not UUIDv7s were still `unavailable` 30 s later, and old history was `archived`.
`relay archive adopt` said that no volume waited. The only way out that the status named was the waiver, under which an old key may pay again.

**Cause.** A replica looked at a volume only if its own reads had missed it, and a follower makes none. It lends only what is proven.
Where a read did miss one, only that volume was listed. So behind a gap the operator had to vouch once for each volume.

**The fix.** A peer's request that meets an unproven volume counts as a read that missed it. A look that finds one volume in doubt then lists all that are. It has read every seal by then in any case, to follow the chain.

# 2921. One damaged volume keeps a replica from fetching any later one

- State: fixed
- Class: E
- Takes: a bad bit in the only copy of a volume, and a new replica
- Found by: an independent trial
- Tests: `TestADamagedVolumeDoesNotKeepLaterOnesFromBeingFetched`

**How it showed.** A lone replica with a bad bit in its oldest volume grew to three. The newcomers fetched none of its seven sound volumes, and a repeat of a deposit in one of those got `too_old`. They showed `archive_lacks`, but the replica with the damage showed and logged nothing. With that volume taken out beforehand, they fetched the rest.

**Cause.** `lend` always offers the first volume that has some of what is lacking, and checks only its seal. The receiver refuses it, and asks for the same spans again.

**The fix.** A request names the peer's volumes that have proved damaged or unreadable, and the peer offers the next. To leave out their spans would have missed a sound volume that overlaps one.

**Cost.** One field in that request.

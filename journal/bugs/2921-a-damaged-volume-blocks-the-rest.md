# 2921. One damaged volume keeps a replica from fetching any later one

- State: open
- Class: E
- Takes: a bad bit in the only copy of a volume, and a new replica
- Found by: an independent trial
- Tests: `TestADamagedVolumeDoesNotKeepLaterOnesFromBeingFetched`

**How it shows.** A lone replica with a bad bit in its oldest volume grew to three. The newcomers fetched none of its seven sound volumes, and a repeat of a deposit in one of those got `too_old`. They showed `archive_lacks`, but the replica with the damage showed and logged nothing. With that volume taken out beforehand, they fetched the rest.

**Cause.** `lend` always offers the first volume that has some of what is lacking, and checks only its seal. The receiver refuses it, and asks for the same spans again.

**A way to fix it,** not tried. Leave a refused volume's span out of the next request to that peer.

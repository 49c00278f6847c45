# 2533. The systemd unit cannot write an archive on another disk

- State: fixed
- Class: E
- Takes: plain use
- Found by: a review
- Tests: `TestTheSystemdUnitCanWriteTheArchiveOfTheGuide`

**How it would show.** Under `deploy/relay@.service`, no volume or closing would leave for an archive on another disk, so the data disk would fill. It was found by reading.

**Cause.** `ProtectSystem=strict` leaves only the state folder writable.

**The fix.** The unit allows `/mnt/cold`, where the guide puts archives, and both say how to allow another place. The test holds the two files to each other. We have not run the unit under systemd with this line.

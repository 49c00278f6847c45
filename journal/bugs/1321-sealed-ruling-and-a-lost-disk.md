# 1321. After a ruling has its seal, one lost disk leaves the payment half done for good

- State: fixed
- Class: A
- Takes: one member away, and later one lost disk, in a committee that is wound up
- Found by: an independent tester of winding up and the lone replica's clock
- Tests: `TestARulingThatHasASealOutlivesALostDisk`

**How it shows.** Three members rule that a payment executes, and one ledger acts on it. One of them loses its disk, and with it one of the two yeses. It and the fourth then rule abort, so no other ledger can get a seal.

**Cause.** Testimony told of pages and observations, and not of rulings.

**The fix.** A member that has ruled testifies as if it had filed that verdict. A ruling with a seal is on f+1 sound disks, so every later one follows it.

# 2506. A lone replica deletes its ledger if the disk is mounted just after it starts

- State: fixed
- Class: A
- Takes: a late mount
- Found by: an independent trial
- Tests: `TestADiskThatArrivesAfterAStartOnAnEmptyFolderIsLeftAsItIs`

**How it showed.** A lone replica started before its data disk was mounted, and the disk arrived within the second. The replica exited, and had deleted the ledger's only copy. No release had this.

**Cause.** The first fix of [bug 2318](2318-old-image-serves-alone.md) made an empty store while it asked about its entry, and removed that by its path afterwards.

**The fix.** Such a start runs in memory, and opens the real folder only once it knows of peers. It removes nothing.

**Cost.** None.

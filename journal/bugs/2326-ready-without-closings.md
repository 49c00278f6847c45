# 2326. A notary is ready before it has any closing, so disks lost in turn leave an atomic payment half done

- State: open
- Class: A
- Takes: four disks lost in turn, and a ledger that is away
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F26, on the unchanged programs of 4ac16274. A notary is ready before it has any closing, so disks lost in turn lose every copy. An atomic payment stays half done.

**What was tried.** No fix has been tried yet.

# 2327. A notary that lost only its archive disk never copies its closings again, and says that it is ready

- State: open
- Class: A
- Takes: four archive disks lost in turn, and a ledger that is away
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F27, on the unchanged programs of 4ac16274. A notary that lost only its archive disk never copies its closings again, and says that it is ready.

**What was tried.** No fix has been tried yet.

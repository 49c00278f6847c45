# 1080. A wallet's start and its memory grow with its rows, and Open Payments stops when those reach 4 GiB

- State: fixed
- Class: E
- Takes: plain use, for a long time
- Found by: a developer of the wallet
- Tests: `TestAStartDoesNotReadTheShelf`

**How it shows.** A wallet with a million small rows takes 4 to 5 s to start, where one with none takes 0.06 s, and it needs 230 MB more. Paid bills and outgoing payments of Open Payments are rows for good,
of about a kilobyte. When the rows reach their quota, new grants, bills and payments of Open Payments are refused as `over_limit`. Revocations, choices and the wallet's own payments go on, and `RelayWalletRowsFull` warns beforehand. Nothing is lost.

**Promise broken.** A wallet restarts quickly, however much it has done. The last release kept these records in a store on its disk, with no bound.

**Cause.** The [cache of the rows](../rows.md) is in memory, and is read whole at each start. The quota is what bounds that memory.

**The fix.** Finished records leave the rows for [the shelf](../object-storage.md#the-shelf), which a start does not read. A start still reads the rows that are in use: grants, settings, open bills, and a day of payments.
The bug's test wrote rows and left them in use. It now shelves them, as Open Payments does, and allows twice the allocations where it allowed ten times.

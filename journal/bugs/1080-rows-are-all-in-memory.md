# 1080. A wallet's start and its memory grow with its rows, and Open Payments stops when those reach 4 GiB

- State: open
- Class: E
- Takes: plain use, for a long time
- Found by: a developer of the wallet
- Tests: `TestAStartDoesNotReadEveryRowIntoMemory`

**How it shows.** A wallet with a million small rows takes 4 to 5 s to start, where one with none takes 0.06 s, and it needs 230 MB more. Paid bills and outgoing payments of Open Payments are rows for good,
of about a kilobyte. When the rows reach their quota, new grants, bills and payments of Open Payments are refused as `over_limit`. Revocations, choices and the wallet's own payments go on, and `RelayWalletRowsFull` warns beforehand. Nothing is lost.

**Promise broken.** A wallet restarts quickly, however much it has done. The last release kept these records in a store on its disk, with no bound.

**Cause.** The [cache of the rows](../rows.md) is in memory, and is read whole at each start. The quota is what bounds that memory.

**What would fix it.** Either of these:

- Give settled records of Open Payments a horizon, and serve older ones from an archive. Rows can expire already.
- Keep the cache in Pebble, under the present tree as an overlay, marked with the era and the sequence that it has reached. A killed process is always a few writes behind, so `List` must learn to give what has changed since a sequence.
  Each replica can keep the keys of its last few thousand writes in memory for that, and a wallet that is further behind reads everything. A read that fails must stop the wallet before its round's effects leave, as in a replica. A standby needs the same `List`.

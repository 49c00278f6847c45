# 4202. A closing or a volume stays on its node's disk if the store has broken its key

- State: fixed
- Class: E
- Takes: a store that is killed in the middle of a write, and does not recover from that
- Found by: CI
- Tests: `TestAnObjectWhoseNameIsBrokenTakesTheNext`, `TestAClosingIsStoredThoughItsKeyIsBroken`, `TestArchivesOutliveKillsOfNodesAndOfTheirStore`

**How it showed.** `TestArchivesOutliveKillsOfNodesAndOfTheirStore` gave up waiting for a notary to ship its archive. In a later run a notary was seen in that state.
SeaweedFS 4.18 had been killed while it wrote a closing to a bucket with versions. It then answered each conditional write of that key with an internal error: "no version metadata in .versions directory".
Nothing was lost. The node kept its own copy, served it, and raised its alarm.

**Cause.** A closing had one key, and a volume tried its others only if the store had other bytes under the first. The same could befall a backup's manifest, a guide, or the probe without which nothing is deleted.

**The fix.** A bucket gives the object [its key's next name](../object-storage.md#a-name-that-the-store-has-broken), for every kind of object.

**A test was replaced.** `TestAClosingIsStoredThoughItsKeyIsBroken` had a mock that took the write, listed the object and failed to read it, which is not what the server does. It now breaks a key of a real server.
An object that is listed and cannot be read still keeps its node's copy on the disk, with an alarm, until somebody deletes it.

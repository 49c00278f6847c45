# 7202. A notary whose disk fails a write may hang where it should stop

- State: fixed
- Class: D
- Takes: a failed write
- Found by: a review
- Tests: `TestAFailedWriteStopsTheNodeThoughItsStoreNeverCloses`

**How it showed.** We read it in Pebble's source, and then failed the writes to a store's log while rows were being written without a sync. The store reported its failure, and `Close` had not returned 3 s later. A notary waits for that, so it would neither say why it had stopped serving, nor be restarted.

**Cause.** Pebble writes its log in the background, and the next commit after a failure panics while it holds the lock of the commit pipeline. We recover from the panic, but the lock stays held. `Close` needs it, and so does any write that had already begun.

**The fix.** Once its store has failed, a notary waits 10 s for its parts to end, and then ends without them. Nothing leaves it meanwhile, as before.

**Other ways.** A lock of our own around each commit would keep later callers out of Pebble, with no timer. But by Pebble's source, a write that is stalled for a flush also waits for ever if that flush keeps failing, and no lock of ours frees it.

**Cost.** None while the disk works. The test holds up `Close` by other means, since two writes cannot be made to meet the failure at will in a whole notary.

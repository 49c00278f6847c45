# 1865. A replica that starts from a checkpoint with a halt does not log why it has stopped

- State: fixed
- Class: E
- Takes: a ledger that has stopped because it has gone back, a checkpoint, and a restart
- Found by: `lab/check/setbacks.py`, with a horizon of 3 s
- Tests: `TestAReplicaWhoseCheckpointHasAHaltSaysSoWhenItStarts`

**How it shows.** The ledger stays stopped, and `/readyz` says why, but the log does not.

**Cause.** The halt was logged only as its entry was applied. A short horizon makes checkpoints so often that the restart did not apply it again.

**The fix.** Each process logs a halt once, however it has come by it.

# 2318. One old disk of three leads alone, loses a confirmed transfer, and halts the two sound replicas

- State: fixed
- Class: A
- Takes: a ledger that grew from one replica, and a pause
- Found by: an independent trial
- Tests: `TestAnImageFromBeforeTheLedgerGrewWaitsForItsEntry`, `TestAnEmptyFolderWithADirectoryFromBeforeTheLedgerGrewIsFilled`, `TestALoneReplicaServesOnceOthersHaveConfirmedItsEntry`

**How it showed.** This is finding F18. A ledger had grown from one replica to three, and its first machine came back from an earlier image while the others were paused. It led at once, and confirmed an issue that was then lost. Its wallet showed its signed head to the real leader, and both sound replicas halted.
With an empty folder and the old `directory.json`, it exited and advised a restore.

**Cause.** Only the directory tells a lone replica whom to survey, and the later entry was on the disk that went back.

**The fix.** A lone replica ends its survey only when other members have shown that they have no later entry for its ledger. f+1 notaries are enough. Failing that, it asks the connectors too, and takes the word of any other firm once all have had time to answer.
Its own wallet and operator can bring a later entry, but cannot confirm the old one, since they may be from the same image. An empty folder asks in the same way before it exits. A first start, a restore and `--vouch` ask nobody.

We rejected a plain timeout, after which the old image would serve behind any longer cut. We also left heads as they are: a branch that has confirmed something should halt the ledger, so the cure is that it never serves.

**What it rests on.** Some member that answers has heard of the growth. In a network with no notary and no connector, only the wallet can have.

**Cost.** A lone replica that restarts while no other firm's node can be reached now waits, and says so, until one can or its operator adds `--vouch`. Only payments within its own ledger could have been made meanwhile. Otherwise a start takes one more link's round trips, which we did not time. While too few notaries answer it also waits a third of the published failover. At first that was eight message bounds, or 2.1 s with the defaults, which a trial showed to be beyond the failover.

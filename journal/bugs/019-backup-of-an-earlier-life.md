# 19. One replica restored from a backup of its ledger's trial run erases confirmed transfers and mints money

- State: open
- Class: A
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestABackupOfAnEarlierLifeDoesNotReplaceTheLedger`

**Seen at ccfae1d** (real processes): "the ledger confirmed 500 in A:1 and nothing in A:4, and now answers 400 and 1000000"; with a higher term, "has not answered for 20 s"; both in 6 of 6 runs; 50 s. The control passes.

**How it shows.** After a trial, the operator empties all three data folders and goes live with the same keys. Later one replica is restored from a backup of the trial. It rejoins without a word. When it next leads, a deposit is gone and the play money is real. If the trial reached a higher term, it unseats the sound leader and the ledger hangs.

**Promise broken.** promises.md 8: a node "catches up before it votes or answers, whether its disk is old, empty or corrupt". Only the deliberate reset is outside the assumptions. Nothing warns of it.

**Cause.** `digestGenesis` (replica.go) covers only names and settings, so both lives share it. Terms and indexes start again at 1. `hearStretch` (copy.go) and Raft then take two different entries at one position for the same.

**A way to fix it.** Give each life a random ID, keep it on disk, and send it in `Standing`. A replica whose ID is not its peers' stops. Tried roughly: this test passes. The ID is best agreed in the first entry. Restoring all replicas from one backup also forks the history (not tested), and needs a command that renews the ID.

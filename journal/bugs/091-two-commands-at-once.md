# 91. Two of an operator's commands at once cut each other off until both time out, though both have moved money

- State: open
- Class: D
- Takes: plain use
- Found by: the opening review
- Tests: `TestTwoOfAnOperatorsCommandsAtOnceAreBothAnswered`

**Seen at ccfae1d** (real processes): "after 20.02s, and with 100 in A:1 … unavailable: A did not answer, and may or may not have done it", for both commands; 4 of 4 runs failed; 22 s. One after the other, each takes 80 ms.

**How it shows.** The replicas are 50 ms apart, there and back. Two `relay issue` commands start together. Both are committed, and neither is answered before its timeout, a minute by default. Both exit 1 and blame the ledger. With replicas 20 ms apart they got through. No answer was ever wrong, and no key paid twice.

**Promise broken.** running.md offers these commands to scripts, and no document says to run one at a time. A healthy ledger is called `unavailable`.

**Cause.** Each command links as `LEDGER/operator`. `Mesh.Handle` (link/mesh.go) ends a member's link when it dials again, and `leader.forget` drops its replies. The loser dials again within 20 ms, and repeats its command, which needs a new commit. So each ends the other's link before its reply. `operator.load` (cli/operator.go) guards against this only for a node's key.

**A way to fix it.** Have `operator.do` wait for a lock on the key file. Tried: this test passes. That covers one machine. For several, add a random pause that grows with each lost link.

# 26. One hostile ledger can use up a connector's allowance for detours, so its claims to another ledger stop

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestOneLedgerCannotStopTheDetoursToAnother`

**Seen at ccfae1d** (real nodes in one process): "none of C's claims reached L/0 for 3.8s"; 4 of 4 runs, with silences of 3.1 to 9 s; 30 s. The control's longest is 0.13 s.

**How it shows.** Connector C is cut off from one replica of ledger L, and goes round by another. Ledger H, with which C need have no business, floods it with relayed `Seek`s. C's claims to L are then dropped for seconds. That can exceed a gap of 4.8 s and cost a universal payment, though the test moves no money.

**Promise broken.** promises.md, "Not promised": messages go round a cut if "some replica can talk both ways with the leader and with whoever is cut off".

**Cause.** `path.post` (`path.go`) charges each relayed message to `p.outsider`. At a replica that is the peer. At the outsider it is the node itself, so all its ledgers share one allowance. `sought` answers every `Seek` from it.

**A way to fix it.** At an outsider, keep one allowance for each ledger, as the replicas that enforce it do. Tried in a rough trial: the test and the package's pass.

# 30. One faulty notary of four keeps every honest entry out of the log for good, so no verdict comes

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestOneFaultyMemberCannotKeepEveryHonestEntryOutOfTheLog`, `TestOneFaultyMemberCannotHoldUpAHeightByHidingLocks`

**Seen at ccfae1d** (simulator): "no honest entry is in the log after 1m0s: all 146 blocks since were the faulty member's"; second test: "reached the log after 6.42s"; 5 of 5 runs each, 2.5 s; controls pass.

**How it shows.** Real logs run on a simulated clock. Packets take 1 or 3 ms, and none is lost. The faulty member shows its prevotes to one member at a time, so honest members lock on different blocks and all their rounds fail. In its own turn it has an empty block decided, and begins again. If it also withholds its fast votes, every escrow stays locked.

**Promise broken.** threat-model.md: up to f notaries cannot "contradict, forge or prevent" a verdict. notary.md: "refunded within 2 s".

**Cause.** Tendermint's liveness needs all honest members to see promptly what one has seen. Here `tap.WriteSync` (`engine.go`) sends only a member's own votes. `Log.repeat` (`gossip.go`) passes on others' votes only after 300 ms in one step, which failing rounds do not reach for a long time. So a quorum that a faulty vote completes stays private, and so does its lock.

**A way to fix it.** Every member sends each quorum that it acts on to all, at once. Tried in a rough trial: both tests pass. It costs traffic. Mend the whole family together.

# 30. One faulty notary of four keeps every honest entry out of the log for good, so no verdict comes

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestOneFaultyMemberCannotKeepEveryHonestEntryOutOfTheLog`, `TestOneFaultyMemberCannotHoldUpAHeightByHidingLocks`, `TestAdversary`, `TestTheTimeoutsFitThePromisedBound`, `TestTwoFaultyProposersCannotHoldUpTheLog`

**How it showed.** Real logs run on a simulated clock. Packets take 1 or 3 ms, and none is lost. The faulty member shows its prevotes to one member at a time, so honest members lock on different blocks and all their rounds fail. In its own turn it has an empty block decided, and begins again. If it also withholds its fast votes, every escrow stays locked. The promise was in threat-model.md: up to f notaries cannot "contradict, forge or prevent" a verdict. notary.md: "refunded within 2 s".

**Cause.** Tendermint makes progress only if all honest members soon see what one has seen. Ours sent only their own votes, and passed on others' after 300 ms in one step, which failing rounds did not reach for a long time. So a quorum that a faulty vote completed stayed private, and so did its lock.

**The fix.** Every member sends each quorum that it holds to all, at once (`passOn` in `spread.go`). Bugs 30 to 34 are one family, and share one rule: what moves one honest member must reach the others.

We then derived the [bound on a verdict](../../docs/notary.md#from-deadline-to-verdict) again, now counting the honest round that each faulty turn can spoil, and the fetching of a withheld block. With the old timeouts that sum is well over the promised 1.69 s, so the timeouts changed too:

| | Before | Now |
|---|---|---|
| Proposal | 250 ms | 150 ms, or up to 250 after a slow round; as before in a backlog |
| Last precommits | 5 ms | 20 ms, so that the next proposer hears of a late lock |
| Growth by 25 ms a round | From round 1 | From round 2f+1 |
| Stretching by the committee's tempo | Always | Only if votes take over 50 ms |

**What it costs.** More traffic: in the trial of this design, a height of seven members took 186 packets and 106 KB, up from 96 and 23 KB, and bytes grow as n³. A vote that the engine already has is dropped before any check. A member that is more than some 60 ms from a quorum of near ones now loses its turns to propose, where 100 ms was allowed: with two such members of seven, the longest simulated wait rose from 27 to 125 ms. No format changed, and members of the old and the new version can read each other's packets.

**The tests.** Without the fix: "no honest entry is in the log after 1m0s: all 146 blocks since were the faulty member's", and waits of 6.0 and 6.4 s in the second test. With it both pass, five runs of five. These scripts are defeated by more than one part of the family's fix, so they still pass if only this one is taken out. With this part alone removed (`bugs/private-quorums.patch`), the adversary's timed phase reported spoiled rounds in 7 of 60 schedules, and entries beyond the bound in 5. `TestTwoFaultyProposersCannotHoldUpTheLog` plays the three faulty turns that the bound allows for, and waits 0.8 s.

With the whole family's fix, 1,000 schedules passed. Their longest timed wait was 0.41 s for four members and 0.79 s for seven. `TestPlanner`'s was 0.8 s.

**On real processes,** the slow tests of `internal/notary` and the notary attacks of `lab/attacks` passed, with one exception. Before large blocks were [given time to arrive](032-stolen-fetch.md), on an overloaded machine, the flood "vouched for by their ledgers" once
took 1.44 s for a tenth of its payments, against a limit of 1 s. We then ran that flood with the old log and the new by turns, and every run passed:

| Log | Runs | Median payment, mean of the runs | Longest payment |
|---|---|---|---|
| Old | 12 | 0.47 s | 1.24 s |
| New | 11 | 0.51 s | 1.26 s |

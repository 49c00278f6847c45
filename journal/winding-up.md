# Winding up a committee

**The problem.** A committee whose log is lost certified only what a quorum had filed. Every other payment stayed locked, and one whose fast seal had reached some ledgers stayed half done ([bug 570](bugs/570-halted-committee-decides-nothing.md)).
Spin had refuted two ways to go on.

**The decision.** Do not go on. On their operators' word the members freeze for good, and decide each remaining payment from what their disks hold. A verdict that f+1 have filed stands. Otherwise it executes if f+1 have a yes, and aborts if not.
The result is an ordinary seal, so ledgers, connectors and verifiers are unchanged. [The notary's page](../docs/notary.md#winding-up) has the steps.

The rule went into `lab/models/fork.pml` before it was built. In every state it asks what the disks could then rule, with liars and lost disks saying anything, and compares that with the certificates that exist. All rows have four members and two blocks.

| Variant | Faults | Result | States |
|---|---|---|---|
| As built | a liar, and one member that restarts | holds | 223,806 |
| As built | one member that loses its disk | holds | 1,313,711 |
| As built | two that lose their disks in turn | holds | 21,775,466 |
| As built, where the fast seal is to abort | each of those | holds | the same |
| As built | a liar, and all restart | holds | 6,241,411 |
| A silent member counts as having nothing | a liar | fails | |
| Either verdict may be taken when both have f+1 holders | a liar | fails | |
| The threshold is 2f+1, or is 1 | a liar | fails | |

Two blocks is a small bound: the second refuted design needed four to fail. That failure came from a vote resting on a yes that a member had taken from the log and not saved.
Here the argument is that at most f yeses can be in an open tally, and at most f more members are faulty, which leaves f+1 of the 3f+1 that voted.
On the real code, `TestNoWindingUpContradictsACertificate` forks the log at random for 120 steps, freezes the members one by one, and adds up every signature that was ever sent.

## Options

- **Each member signs a statement of all its pages and observations, and a quorum signs the set.** This was the plan. A statement is as large as the archive, and the set needs agreement with no log.
  But a frozen disk does not change, so it can be asked about one payment at a time. And the set's only job was to stop a liar from getting two verdicts, which a synced ruling for each payment does too.
- **Wait for all the members.** Any 2f+1 are not enough, as the fourth row shows. But one dead member would then lock everything. So a member rules as soon as nothing that the silent ones hold could change the result.
  With one of four dead, that decides every payment but those for which just one of the others has a yes or a page.
- **Keep the order in `node.toml`.** It would outlive a lost disk. But a setting that is taken out again must not thaw the seat, so the store needs it anyway.

## Traps

- **Testimony must be true at one instant.** A member can testify, lose its disk, forget that it was frozen, catch up with those that are not yet, and endorse a page. This is the muster's trap again, and has the same answer: a word counts only from a life that was known to be frozen before the round began. It costs one round of a second.
- **Half a snapshot can overwrite the index** with a page of another branch. A member says nothing of such a payment.
- **An old disk can hold an observation that the log has overruled.** The member writes the log's word over it, but only once it has caught up: to do so at once gave [two certificates](attack-on-winding-up.md). The model has no such disk.
- **A wrong guess.** We expected the model to fail unless a filed execute also counts as a yes, since filing drops the observation. With two blocks it holds either way. The code counts it, by the argument above.

## What stays locked

| Case | Why no rule can decide it | Way out |
|---|---|---|
| More than f stores are lost | The rest look just as they would if the lost ones had sealed the other verdict. | Put stores back. |
| Each verdict is on f+1 disks | Either group may hold a liar, who gave the other its seal. | None. |
| A silent member's word would tip it | It may be the second holder of a sealed page, or the first holder may be lying. | Start it, with an empty disk if need be. |
| A liar tips it differently for different members | Each has signed, and neither side is a quorum. | None. The plan's set would have had the same fault, for every payment at once. |

Each is named in the status and the log, and raises an alert.

## Not done

A wound-up committee's charter is still shown to wallets, for up to two hours. Their payments under it abort at their deadlines until a member changes its key. No test on real processes has members that halted: the one there stops the log by killing two of four.

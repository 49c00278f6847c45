# 2422. A ledger with a sound majority waits for an operator if a voter dies before a demoted replica is back

- State: open
- Class: A
- Takes: two ordinary faults
- Found by: a review
- Tests: `TestASoundMajorityServesUnattendedThoughOneOfItWasDemoted`, `TestASoundMajorityThatMustWaitNamesTheCommandThatEndsIt`

**How it shows.** This is item K22 of a review. A ledger with a sound majority waits for an operator if a voter dies before a demoted replica is back. So does one that restarts before a demotion commits, or lacks a replica after a power cut of all. Universal claims lapse meanwhile.

**Cause.** The survivors cannot tell this from a run in which one of their disks is old.

**Why it waits.** The replicas are X, Y and Z. No commit may be lost while only one disk is old, and a disk cannot show that it is old.

*A restart before the demotion, or a power cut of all.* Z is silent, and Y starts and meets X. In one run Y's disk is its latest. In the other, X was cut off while Y and Z confirmed a transfer, and Y starts on a copy from before that.
X and Y read and hear the same in both, so if they serve in the first they lose the transfer in the second. This holds for any system whose commits need only two of three. The model loses a commit under `-DSKIP_ANY`.

*A voter dies before the demoted replica is back.* Z is demoted, and X falls silent. If Y and Z then confirmed a transfer, Y could restart on a copy from before that, meet X, and go on without it. Y and X would see just what they see after an ordinary restart beside a lost Z.
So a ledger can serve unattended in this case, or after that restart, and not in both. We keep the restart, which is far more common. [The journal](../demotion.md#what-no-rule-can-do) has the two runs, and the model loses a commit under `-DSWAP`.

**What the argument assumes** is that only replicas know how far the log has gone. An outside witness would end the wait, but each commit would have to reach it first, and it is then a further voter: five voters survive the second case today.
Callers' [heads](../../docs/ledger.md#eras-and-heads) are no such witness, since the one caller that saw the transfer may be down too. An independent review found, by reasoning, that the argument holds within that assumption.

**The alarm.** Within 3 s the replica's log and `/readyz` name the silent replica and `relay ledger --vouch`, and `RelayLedgerNeedsVouch` pages with that command. The silent replica's return ends the wait too.

## What is left to do

**What to try.** Save each entry's place in the log with outside witnesses, such as notaries, before confirming it, and ask them in place of the operator. That costs a round trip with each commit.

**The tests.** In the marked test two sound replicas of three are in touch for a minute, and a transfer gets no answer. The unmarked tests pass, and keep the harm from growing.

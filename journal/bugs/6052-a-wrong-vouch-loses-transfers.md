# 6052. A wrong `--vouch` loses confirmed transfers

- State: fixed
- Class: A
- Takes: one old disk, one replica that is down, and the operator's word for that disk
- Found by: a review (K5)
- Tests: `TestAWrongVouchLosesNoConfirmedTransfer`, `TestAVouchThatTheRegistrarsRefuteLeavesTheTransferToTheReplicaThatHasIt`, `TestARegistrarThatForgesAHeadStopsNothing`

**How it showed.** Two replicas of three confirmed a transfer. One of them was then down, as was the wallet, and the other started on an older copy of its disk. The operator vouched for the two that were up, and they served the balance from before the transfer.

**Cause.** A disk cannot show that it is old, and the operator's word was taken in place of a proof.

**The fix.** While a voter is out of touch, the leader sends every head to its [registrars](../registrars.md), in the same round as its replies. A vouched replica asks them first. If more than f have a head beyond the best log at hand, it drops the vouch, says so, and waits for the silent replica.
It also copies a better log before it votes, as any other start does.

**Turned down.** The registrars' heads would stop that ledger anyway, as for [2412](2412-a-ledger-that-went-back-serves-on.md). But to stop is to write in a later term, which erases the transfer from the replica that has it.

**Cost.** Up to seven more messages for each entry while a voter is away. A vouch waits for the registrars, for 1.5 s at most.

**Why it was missed.** No simulated operator gives a false word.

**What is left** is [7920](7920-a-loss-that-no-registrar-heard-of.md). If the registrars are down, or never heard of the transfer, the word is still taken.

# 7921. Two sound replicas wait for an operator if one of them restarts before the third has been demoted

- State: open
- Class: A
- Takes: a replica that never returns from a power cut of all, or a restart within 10 s of another replica's loss
- Found by: a review (K22)
- Tests: `TestASoundMajorityServesUnattendedThoughTheThirdNeverReturnsFromAPowerCut`, `TestASoundMajorityThatMustWaitNamesTheCommandThatEndsIt`

**How it shows.** This is what remains of [2422](2422-a-sound-majority-waits.md). The ledger waits for the silent replica or for `--vouch`, and universal claims lapse meanwhile. So it does if a voter is lost while a replica is demoted and the registrars are down, or there are none.
Within 3 s the replica's log and `/readyz` name the command, and `RelayLedgerNeedsVouch` pages with it. The registrars now refuse a vouch that they know to be wrong.

**Cause.** Z is silent, and Y starts and meets X. In one run Y's disk is its latest. In the other, Y and Z confirmed a transfer while X and the registrars were out of reach, and Y starts on a copy from before that.
X, Y and the registrars read and hear the same in both, so if the ledger serves in the first it loses the transfer in the second, with only one old disk. The model loses a commit under `-DSKIP_ANY`.

**The attempt.** The second run is ruled out only if no commit can do without both X and the registrars. We [made commits wait for them](../registrars.md#what-no-rule-can-do), and an honest connector then lost a universal payment when the notaries were killed.
To wait only while a voter is away has the same result for a ledger with one replica down, which the brief has go on by its majority.

**Turned down.** The registrars' heads could stand in for the operator's word as they are. That would end nearly every such wait, but one old disk could then lose a confirmed transfer with nobody's leave. The brief lets a fault cost time, and never a right answer.

## A review

The argument holds. One old disk is within the promises, so a start may skip Z only if every commit without X was first made known outside Y and Z. That stops a ledger with one replica down whenever its registrars are down too, which breaks the brief. Unlike in [7920](7920-a-loss-that-no-registrar-heard-of.md), a wait with an end does not help, since the start cannot tell whether it ran out.
Waiting loses no confirmed transfer. The money that is lost is that of universal claims in an outage beyond the published bounds, as in [2406](2406-a-starved-connector-loses.md).

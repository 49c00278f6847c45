# 6090. A flood on a starved ledger can still make a connector's claim late

- State: open
- Class: A
- Takes: dozens of hostile members, and a ledger that suddenly gets a twentieth of its processors
- Found by: a review (K9)
- Tests: `TestAFloodOnAStarvedLedgerCannotRobAConnector`

**How it shows.** A connector pays out a universal payment, and its claim comes after the incoming escrow has expired. Promise 2 says that this cannot happen however much others send.

Earlier runs came near it. With a twentieth of a core, a flooded leader took 4.7 s of a gap of 7 over one claim, and the fix of [bug 3641](3641-a-flooded-ledger-on-a-full-machine-is-late-with-a-claim.md) rests on two full floods. [With 400 members](../reserved-claims.md) on eight cores, a claim took 4.5 s of 5.8.
The test lets the incoming ledger's replicas run for 5 ms in each 100, for 12 s, once the escrows are in. These are single runs on two cores, which the attackers share. The connector has 5.8 s.

| Hostile members | Other escrows | The ledger | The connector's claim |
|---|---|---|---|
| 160 | 2,000 | is not starved | 4.3 s |
| 256 | 2,000 | is not starved | 3.4 s |
| 256 | 8,000 | is not starved | 5.1 s |
| none but the thief | 8,000 | is starved | 1.4 s |
| 64 | 8,000 | is starved | **It is lost.** |

With 400 members the attack could not be set up on two cores. In the last row the refund was dated 47 s after the payout, and so over 30 s after the starving had ended. **We have not traced why the ledger took so long to recover.**

**Cause,** by reading. A ledger admits 10,240 claims for each two seconds, on the assumption that it can take 10,000 a second. A starved one cannot, and it has admitted them already. Hostile members fill that room.

**What to try.** Trace the slow recovery first. Pressing claims have a connection of their own already. A ledger could admit by its measured speed, but that would not help one that slows afterwards, as in [6100](6100-a-slow-line-loses-claims.md). No fix was built.
Meanwhile, give a ledger's replicas processors that its peers cannot use, or publish a longer `commit`.

The review also said that a lying ledger can spend a claim's reservation. That was mended earlier, as `TestALiarCannotWasteAReservedClaimThroughAStandbyOrAStart` shows.

**Why it was missed.** The simulator has no faults under load, and the attack in `lab/long` has 64 members.

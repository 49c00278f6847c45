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

With 400 members the attack could not be set up on two cores. In the last row the refund was dated 47 s after the payout, and so over 30 s after the starving had ended.

**The ledger was not slow to recover.** In two more runs that refund came after 66 and 48 s, but the ledger answered the connector within a second of the starving's end, in the run whose logs we read.
In the other, 5 s later, its leader had 0.8 of a core, checked 2,800 signatures a second and made 520 changes, with 36,000 of the attackers' escrows still held. By the code, expiries share one turn with the 48 members that flood it, and share that by payer. The late refund is the thief's own, behind its own thousands of cents.

**Cause,** by reading. A ledger admits 10,240 claims for each two seconds, on the assumption that it can take 10,000 a second. A starved one cannot, and it has admitted them already. Hostile members fill that room.

**The attempt.** The claims were admitted while the ledger was sound, so only a smaller bound can help. We built it with `MaxDue` at 512, for 8,192, and ran the test twice on four shared cores.

| `MaxDue` | The thief's 8,000 cents that were admitted | The connector's claim |
|---|---|---|
| 8,192 | 7,948 and 5,322 | It is lost in both. |
| 512 | 127 and 127 | It is paid, after 1.2 and 0.6 s. |

The test still failed, as too few cents were admitted for a fair attack, so that is weak evidence. We did not keep it: a ledger would admit at most 320 universal escrows a second to all its members, and one member got 127 in all here. It also only moves the boundary, since a deeper starving beats any bound.
Such a ledger is outside the bounds that it publishes, as in [2406](2406-a-starved-connector-loses.md). To admit by measured speed would not help one that slows afterwards, as in [6100](6100-a-slow-line-loses-claims.md). Nobody else has yet checked this argument.
Meanwhile, give a ledger's replicas processors that its peers cannot use, or publish a longer `commit`.

The review also said that a lying ledger can spend a claim's reservation. That was mended earlier, as `TestALiarCannotWasteAReservedClaimThroughAStandbyOrAStart` shows.

**Why it was missed.** The simulator has no faults under load, and the attack in `lab/long` has 64 members.

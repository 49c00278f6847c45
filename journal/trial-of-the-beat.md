# An independent trial of the beat, the fast path and the firms' features

**The problem.** The beat, lines of credit, gathered votes, new log entries, a hand-written HTTP path and the firms' features all came at once, and their authors had changed some tests. The independent check also runs too lightly to lengthen the beat, so it had never met the batching of a busy network.

**What we did.** Someone who wrote none of it read the changed tests, fixed the beat at its longest with `RELAY_CHECK_BEAT`, and tried the product on new seeds. It found one way to pay the wrong person, and two lesser bugs. No run lost or doubled money.

| Bug | Class | What | State |
|---|---|---|---|
| [3970](bugs/3970-a-closing-during-the-halt.md) | A | A break paid the holder who came during a restore's halt. It had been counted under a limit that does not cover it. | Fixed |
| 3971 | E | An empty line after a POST's body made the connection's next request fail with 400. | Fixed in ea1a61e6, before any release |
| [3972](bugs/3972-a-payout-strands-money-in-a-frozen-treasury-account.md) | E | A payout moved money into a frozen treasury account, and left it there. | Fixed |

The first came from reading a limit's argument against the case that was filed under it. A page that names a fix cannot also say that no system could do better.

## Runs

For these the machine had a load of over 100 on 32 cores, of which they shared three.

| Trial | Beat | Seeds | Result |
|---|---|---|---|
| `run.py --standbys`, and `--members --tickets` | Longest | 3971, 3974 | Passed. The slowest of 13 takeovers took 1.3 s. |
| `run.py --distance 30 --cheat` | Default | 3972 | Passed, with 119 hops locked early, of the 100 that it needs. |
| The same | Longest | 3972 | No breach, but it failed: no hop locked early. By the code, wallets count the beat as load, and then find that consents would save too little. |
| `setbacks.py`, restoring two ledgers | Longest, default | 3973, 3976 | Passed. |
| `operate.py` | Longest | 3975 | One breach, which is the checker's: see below. |
| The simulator, in nine modes that otherwise follow the load | Longest | 500 each, from 399000 | One failure, which is the audit's: see below. |
| The simulator, with each settled escrow's memory poisoned, against a build that reuses none | Both | 100 in each of six modes | The same digests, so nothing reads a recycled escrow there. |
| 221 raw HTTP exchanges, against f2ee2c13: framing, chunks, pipelines, sizes and odd JSON | Default | | 3971. The other 12 differences are `no_such_call`, and answers where the old server gave none or closed. |
| An upgrade from f2ee2c13, killed under load with payments held | Longest | | All 2,196 earlier answers, receipts and party data were unchanged. So were all 3,756, once every replica's and wallet's disk had been replaced. |
| A pair that only the active connector's file has, with the origin dead | Longest | | All 30 payments were claimed, through six orders of kills, pauses and restarts. |
| The firms' features, from their guides | Longest | | 3972. None of 1,195 payments went round a list while it changed, connectors hung and the wallet lost its disk. A freeze stopped no claim or refund. No token exceeded its scopes, no export had a formula, and payouts were made once through kills. |

These two were repeated at 3fe58005, with the beat at its longest, once the machine was quiet.

| Trial | Seed | Result |
|---|---|---|
| `run.py --standbys` | 3981 | Passed. The slowest of 14 takeovers took 1.3 s. |
| `brink --on small`, for 100 s at 300,000 an hour | 3977 | **Failed** with 13 `timely_unpaid`, all within 0.5 s of the wallets' restart. That is open [bug 1500](bugs/1500-restarted-wallet-misses-timely-accepts.md), which the beat may have made worse. |

**Not run:** `race`, `slow-ledger`, `chaos`, `blackout`, `lost-site`, `peak.py` and `ordeal.py`. No fault was aimed at a carrier or at a leader that was handing over, and parallel locking met the beat only in the simulator.

## Failures that were not the product's

- **`operate.py`, `standing_consent`.** The wallet's key had been declared stolen 0.2 s before the offer, which suspends automatic acceptance, as documented. The check does not know that, and still does not.
- **`sim --horizon`, seed 399141, at the longest beat.** An order that locked nothing was called `refunded`. The audit allows that for 20 s from when a restarted wallet's stream is live, but the wallet rightly counts from its new term, which a slow disk made half a second later.
- **`treachery --on small`, seed 3978, two `held_too_long`.** A cheat was the first of five connectors, so the sender's escrow expired 78 s after the deadline, and the workload allows 70. The gap of 15.25 s is that of f2ee2c13, and the refund came within 3 ms of the expiry.
- **`brink --on small`, seed 3977, 359 `timely_unpaid`.** Restarted wallets took 9.4 s to be ready on the starved machine, and all but 14 of these orders fell due meanwhile. The quiet run above left 13. `amnesia`, seed 3979, had no breach, and missed one mark after its last restart.

## The changed tests

Nearly all are as strict as before. These are looser, each because the product now does something else on purpose.

| Test | It no longer asks |
|---|---|
| `TestNothingIsLockedForAConnectorThatHasBeenSilentForASecond` | That the first atomic payment locks nothing. It must still be paid within 3 s. |
| `TestAWaitingNodeClaimsAtOnceOnAPairThatItsFileLacks` | That the node claims without having heard from its partner. |
| `TestANodeThatAilsIsReplacedOnlyByOneThatDoesNot` | That a slow node stays when its machine lags by 1 s. That case now has 3 s. |
| `TestACustomerCanFundAConnector` | That the connector's own account can be paid. Its treasury account can. |
| `TestAStandbyTakesOverFromANodeWhoseClockIsWrong` | That a connector with `standby_claims` pays before its two nodes have ever met. |
| The story of a carrier that votes only to the log, in `liars.txt` | Its time at any moment. It now starts just before that member's turn. |
| The upgrade's comparison of statements | That they have exactly the old ten columns. |

The receiver's case of the surge test passed before the beat, and is now [bug 3820](bugs/3820-a-swamped-receiver-is-left-idle.md). The notaries' budget of allocations rose to 41.5 when its counting changed. Counted that way, db295854 makes 30.4, so the rest was a real cost of the first changes. The budget has since been lowered.

[The double payment that was two payments](a-false-double-payment.md) holds for the record that was kept: the client was told of the other payment, with that deadline, 14.7 s before it made its order.
**CI's own breach stays untraced.** Among that record's 19,172 readings of the clock, 179 pairs agree to the microsecond within a second, where chance gives 184. So nothing makes such a collision likelier than one run in a thousand or two.

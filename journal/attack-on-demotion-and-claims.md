# An attack on demotion, bound disks and claims on a line

A tester who wrote none of it tried to break [demotion](demotion.md), [bound disks](bound-disks.md), [copies by offset](copy-by-offset.md) and [claims on a line](claims-on-a-line.md). It found nine bugs, of which five are fixed.

| Bug | What | Shown on | State |
|---|---|---|---|
| [1300](bugs/1300-old-machines-come-back.md) | Old machines make a second ledger, with no word from anybody | the seeded harness | fixed |
| [1301](bugs/1301-fragile-while-copying.md) | The longer failover ends while the third replica still copies | the seeded harness | fixed |
| [1302](bugs/1302-lone-leader-demotes.md) | A leader that is alone demotes the replica that comes back | the seeded harness | fixed |
| [1303](bugs/1303-nobody-knows-of-the-move.md) | As 1300, if the third disk is lost too | the seeded harness | open |
| [1304](bugs/1304-shared-slow-line.md) | A claim is lost on a shared line of 56 kbit/s | a shaped line | open |
| [1305](bugs/1305-line-collapses-in-use.md) | A claim is lost when a line collapses in use | a shaped line | open |
| [1306](bugs/1306-dials-keep-a-line-full.md) | Dials keep a slow line full | a shaped line | fixed |
| [1307](bugs/1307-long-gap-overfills-a-line.md) | A long gap overfills a line | the connector's harness | fixed |
| [1308](bugs/1308-status-hides-a-moved-disk.md) | `relay status` does not say why a moved replica waits | real processes | open |

## The weak points that the authors named

| Question | Answer |
|---|---|
| Does a second ledger take a false word, or a clone? | It did not: see 1300. The model has twins, but no replica that goes back to a place that it had left, and it was not extended. |
| Do heads stop a frozen pair that was replaced on a false word? | Yes, once a caller that saw the successors reaches it, and that caller gets no answer. A caller that never saw them is served until then. |
| Are universal payments paid while a ledger is fragile? | Yes. `TestALedgerOutlivesALostReplicaUnderLoad` paid 6,874 with three replicas and 6,096 with five, and failed none. The ledger served 0.25 to 0.88 s, and 1 to 70 ms, after each start. |
| Is an escrow from before the demotion lost in a restart? | Not in one run with an outage of 5 s, from 300 ms before its deadline (`TestAPaymentFromBeforeADemotionOutlastsARestart`). The rest of its gap covers that. With a failover of the other ledger as well it is beyond its bounds, as it is for a payment taken in the 2 s after a connector starts. |
| Does a moved folder say what to do? | `relay up` needs nothing. With `--only`, see 1308. |
| Do pages of history delay a claim? | A connector that was killed for 0.5 s, after 20 s of steady payments, was paid in 5.9 s at 56 kbit/s and 1.4 s at 200, in one run each. The first leaves no time for a failover. |
| Several ledgers on one line | It holds at 200 kbit/s, and at 1 Mbit/s with everybody on it. At 56 see 1304 and 1306. |
| A flooded leader, by a detour | **Not tried.** That attack needs eight cores, and the tester had four. |

## What held, by reading only

- A survey that goes by the latest roster in any answer. With five replicas and two old disks, one of those that must answer always has the next record.
- A copy that is resumed after the asker has been back in Raft, or after its source has restarted. A stream that has had no byte is never resumed, and stale entries cannot displace any.
- A vouch that overrules a demotion allows the loss that [the swap](demotion.md#what-no-rule-can-do) would. It takes a silent replica that was not off for good, which the guide rules out.

## After the fixes

Each of these was run once more, and passed: the load test with a lost replica (6,796 and 7,202 paid, none failed, serving within 0.96 s), the four shaped cases at 56 kbit/s with one ledger, two cases of the gauge,
the shared lines of 200 kbit/s and 1 Mbit/s, the partial cuts, and the guide's steps for disks. A first run of the last two was void, since the machine's disk was full.
The fixes of 1300 to 1302 were shown only in the seeded harness, and nobody independent has attacked any of the five.

## Wrong guesses

- We took the loss on a shared line for two windows' worth of queue. That is only 1.2 s. The logs showed that no link could be made again. On quiet cores five runs of five were paid, so one green run says little here.
- Our first test of a collapsing line slowed it after the load had ended, and passed with an empty router.
- The first fix of 1301 measured a voter against the end of the log. A test with slow acknowledgements then failed, since every follower seemed behind. It is now measured against the commits.
- The first fix of 1300 learnt places only in Raft, and missed a third replica that was cut off just after it had answered a successor.

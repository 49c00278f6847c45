# What became of the old record

**Problem.** At ccfae1d, the documents, this journal and the history admitted 51 things: failures that nobody had mended, limits that were written after a failure, checks that were loosened, and leads that nobody had followed.
The review that began [the list of bugs](bugs/README.md) collected them.

**Outcome.** Most became bugs, and most of those are fixed. The table says how each ended, with links to the bugs' pages. *Not settled* means that there is neither a fix nor a test that fails.
P18 and the like are in [the list of promises](../lab/check/PROMISES.md). The rows that only a run could decide were [run again](#the-runs).

| | What the record admitted | How it ended |
|---|---|---|
| 1 | A starved node takes 5 to 8 s to go round a cut link. | **Fixed:** [4](bugs/004-idle-connector-cut.md), [5](bugs/005-strained-node-ignores-cut.md). |
| 2 | A standby hears late that a ledger lost power. | **Fixed:** [8](bugs/008-standby-misses-power-cut.md). |
| 3 | Hostile members make a claim late at a ledger of one replica. | **Fixed:** [25](bugs/025-lone-replica-late-claim.md). |
| 4 | `relay init` publishes a failover that is too short. | **Fixed:** [9](bugs/009-gap-counts-one-message.md), [10](bugs/010-generated-failover-too-short.md). |
| 5 | A lone replica takes a damaged log for a good one. | **Fixed:** [15](bugs/015-damaged-log.md). |
| 6 | A starting connector misses a claim behind dust, or on a ledger that it has dropped. | **Fixed:** [24](bugs/024-skipped-escrow-never-claimed.md), [210](bugs/210-ledger-dropped-and-disk-lost.md). |
| 7 | Overload refunds payments that were accepted in time. | **Fixed:** [64](bugs/064-accept-answered-before-sent.md), [65](bugs/065-notary-stamps-late.md). **Open:** [453](bugs/453-starved-blackout.md), in which a starved wallet does not come to the accept at all. |
| 8 | Any customer can fill the disks, which stops the nodes. | **Fixed:** [350](bugs/350-full-disk-strands-money.md), [372](bugs/372-dust-uses-up-a-wallets-ration.md). **Open:** [444](bugs/444-one-customer-uses-up-the-space.md), in which others' new work is refused instead. |
| 9 | With one replica down, restarting a second stops the ledger. | **Open:** [312](bugs/312-restart-while-one-is-down.md), whose page shows that no fix is possible for three replicas; [438](bugs/438-five-replicas-one-down.md) for five. |
| 10 | Faulty notaries spoil honest rounds, beyond the bound on a verdict. | **Fixed:** [30](bugs/030-hidden-locks.md), [32](bugs/032-stolen-fetch.md), [34](bugs/034-late-lock.md). |
| 11 | A few wallets can take all of a notary's seats. | **Fixed** for two or three wallets: [113](bugs/113-two-wallets-take-every-seat.md), [307](bugs/307-seats-two-at-once.md). **Open** for five: [514](bugs/514-five-wallets-take-every-seat.md). |
| 12 | `peak.py` failed on eight slow cores, with late escrows and pending payments. | Neither came back in the two runs below. Both failed for other reasons. **Open:** [209](bugs/209-starved-wallet-sheds-quiet-customers.md). |
| 13 | Wallets do not notice a congested network. | **Open:** [412](bugs/412-congestion-unnoticed.md). It now [shows on one machine](#more-runs), where the audit found only lateness. |
| 14 | On two cores, a flood makes refunds seconds late. | **Open:** [414](bugs/414-flood-on-two-cores.md). |
| 15 | Some overloaded runs had breaches that nobody read. | The old records are gone, so those breaches cannot be read. Overloaded runs now have two kinds, and both are **open:** lateness, [453](bugs/453-starved-blackout.md), and on a starved core lost universal claims, [862](bugs/862-starved-connector-loses.md). In none did replicas disagree. |
| 16 | After the power cut of `amnesia`, escrows were late and too few were paid. | No escrow was late in the run below. It still pays too few, because the machine is slow to start the nodes. **Open:** [453](bugs/453-starved-blackout.md). |
| 17 | The power cut on 124 cores paid under 99%, and had one unexplained pause. | [On one machine](#more-runs) the same faults met every mark, with 100% where 99% had been missed, and no pause. Five escrows were late, since the nodes were slow to start. **Open:** [453](bugs/453-starved-blackout.md). We had no 124 cores, so that run's own pause is **not settled.** |
| 18 | A wallet's old disk undoes what customers had confirmed. | **Fixed** for automatic acceptance and paid bills: [56](bugs/056-auto-accept-lost-with-disk.md), [58](bugs/058-paid-bill-swept.md), [59](bugs/059-old-disk-answers.md). **Fixed** for Open Payments' withdrawn keys, and completed, overpaid and lost bills: [770](bugs/770-withdrawn-key-comes-back.md), [771](bugs/771-completed-bill-opens-again.md), [772](bugs/772-bill-overpaid-on-an-old-disk.md), [773](bugs/773-bills-lost-with-the-disk.md). **Open** for its newer grants, quotes, keys and metadata: [774](bugs/774-open-payments-state-lost-with-the-disk.md). |
| 19 | After a restart, an offer is lost, a refund never ends, or an order that locked nothing is called `refunded`. | **Fixed:** [74](bugs/074-offer-before-consents-are-stored.md), [76](bugs/076-refund-never-ends.md). The third is **no bug:** P18 allows it. |
| 20 | Griefers tie up a connector, a ledger's room or a wallet's window. | **Fixed:** [105](bugs/105-one-payment-closes-corridor.md), [106](bugs/106-one-lock-funds-a-route.md), [110](bugs/110-four-accounts-fill-window.md), [116](bugs/116-members-fill-due-room.md), [320](bugs/320-unfunded-lock-fills-a-smaller-connector.md). **Open:** [352](bugs/352-members-crowd-out-hops.md), [420](bugs/420-endless-new-accounts.md). |
| 21 | `relay verify` knows of no revocations. | **Fixed:** [230](bugs/230-verify-ignores-revocations.md). It warns; a thief's receipt still cannot be told from an honest one. |
| 22 | A stranger's connections delay a wallet's customers. | **Open:** [413](bugs/413-connection-flood.md). |
| 23 | No tool repairs a committee whose members have all halted. | **Open:** [570](bugs/570-halted-committee-decides-nothing.md), which is what is left of [410](bugs/410-all-members-halted.md). |
| 24 | `auto` goes universal if every wallet restarts while a connector is down. | **Fixed:** [340](bugs/340-auto-forgets-atomic-route.md). |
| 25 | The threat model's lesser delays. | **Fixed:** [411](bugs/411-bars-used-up.md), [417](bugs/417-room-for-votes.md), [418](bugs/418-receiver-frames-connector.md), [419](bugs/419-later-connector-spoils-consent.md). **Open:** [587](bugs/587-stall-beyond-the-next-hop.md), which is what is left of 419. The others are **no bug:** P51 leaves out hundreds of members, P46 allows a withheld vote, and a refund under dust [kept its 2 s](known-gaps.md#a-notary-that-leaves-a-verdict-out). |
| 26 | `storm` and `grief` had failed, and protocol 2 had had no soak. | `storm` fails on eight cores, with late refunds, as it did at ccfae1d. **Open:** [453](bugs/453-starved-blackout.md). `grief` has since [passed](cost-of-the-fixes.md). The soak is **not settled:** it needs eight cores for over half an hour, and was not run again. |
| 27 | The documents excused a starved node from the times for a failover, a detour and a signature. | The detour and the signature are **fixed:** [5](bugs/005-strained-node-ignores-cut.md), [64](bugs/064-accept-answered-before-sent.md), [65](bugs/065-notary-stamps-late.md), and promises.md has no such excuse. The failover is **open:** [861](bugs/861-starved-failover.md). ledger.md now calls it a bug. |
| 28 | The bound on a verdict gained conditions after tests had failed. | Withheld blocks are **fixed,** and no longer excepted: [32](bugs/032-stolen-fetch.md). promises.md still asks for "prompt touch", and its "within 2 s" links to conditions: a processor each, and a handful of attackers. The first of those is **open:** [414](bugs/414-flood-on-two-cores.md). |
| 29 | A split universal payment "may fall on a blameless connector". | **No bug.** promises.md says so only of delays beyond the published bounds. The known losses within them are fixed. |
| 30 | Overload was said to lose no money, but once cost connectors 28 hops. | **Open:** [862](bugs/862-starved-connector-loses.md). Starving lost nine hops again, and the page shows that no fix covers every stall. Orders alone [lost nothing](known-gaps.md#overload-and-connectors-money). |
| 31 | `refunded` may have only a void behind it, and `refused` needs a good clock. | **No bug:** it followed from the design, and is P18. |
| 32 | `lab/check` takes `refunded` for nearly any order that has only a void. | **Fixed** for `run.py --tap`, which sees each `Lock`. [Two runs](#more-runs) found no wrong answer. CI's runs have no tap, and keep the old rule. |
| 33 | Two attacks were skipped in silence on a small machine. | **Fixed** in 41f6b85: CI prints each skip. |
| 34 | A failing attack "by detours" had been taken out of its test. | **Fixed:** it is back in `TestManyMembersKeepAClaimFromBeingRead`, on eight cores or more. |
| 35 | CI never ran `lab/check`, a full workload or the planted bugs. | **Fixed** in 41f6b85 for `lab/check`. It still runs no full workload, and only applies the planted bugs. |
| 36 | CI's fault tests allow a minute or two to settle, and are blind to lateness. | **No bug** was hidden: all six [passed](#more-runs) with 5 s for an atomic escrow, in place of 60. Their limits are unchanged, since they share a machine under the race detector. CI checks lateness with `lab/check` (row 35). |
| 37 | A stall of the checker excused any lateness, and `peak.py` skips the 2 s refund. | **Fixed** in 41f6b85: a run fails if it stalls for over 5 s. `peak.py` now has the 2 s rule too, and [it held](#more-runs). |
| 38 | In `flood`, wallets may leave the committee of the flooding notaries. | **Not settled:** `flood-seated`, in which they cannot, was run once on eight cores and [had 58 late refunds](promises-checked.md#every-promise-at-797571f). That is probably [414](bugs/414-flood-on-two-cores.md), which was not proved. |
| 39 | A liar that pads blocks was given longer to propose. | **No bug:** the bound is the same, and the count is stricter. |
| 40 | A censor first votes honestly, and padding is timed without the race detector. | **No bug:** the review found both changes justified. |
| 41 | Four tests had failed now and then. | **Fixed** before the review. Each passed 10 runs of 10 again, which is too few to show a failure in 100. |
| 42 | A test of the commands and one of the log each failed once, and a refund was dated 0.08 s early. | The likely cause of the first is **fixed** (`TestTighterLimitsAreToldAtOnce`), and it passed 20 runs of 20. The date is **no bug:** a log's time [may lag](../docs/ledger.md#the-log), and with replicas 300 ms apart we saw entries dated 0.3 s before they were sent. The log's stall is **not settled:** its seed was not kept, and 400 new schedules had none. |
| 43 | The notaries' engine crashed under the race detector. | **No bug** of ours: it is Go's issue 78156, which b25e7e8 avoids. |
| 44 | Two seeds of the simulator's flood refunded late. | **Fixed** before the review. Nine new seeds passed. |
| 45 | Clients ignore a ledger that was restored from a backup. | **Fixed:** [239](bugs/239-restored-ledger-ignored.md). |
| 46 | A connector says that it has drained while it is still owed. | **Fixed:** [261](bugs/261-drained-before-paid.md). |
| 47 | operations.md said to "export first", and no command does that. | **Fixed:** it now says what to do, and that there is no command. |
| 48 | A wallet that loses its key file loses its received history. | **Fixed** as far as can be: [52](bugs/052-history-rewritten.md). IDs, amounts and states stay. Payers and memos were sealed to the lost key. |
| 49 | Never attacked: retention, `deploy/`, two live replicas with one key, and `init` or `up` run twice. | Two live replicas are **fixed:** [235](bugs/235-thawed-replica.md), [286](bugs/286-two-frozen.md), and **open:** [311](bugs/311-majority-started-from-copies.md), [313](bugs/313-cut-off-starting-twin.md). A second `init` or `up` is **no bug:** tried once each, both refused and did no harm. Retention [held](promises-checked.md#every-promise-at-797571f) in one attack. An attack on `deploy/`, with a loop in place of systemd, found two that are **fixed:** [762](bugs/762-restore-under-a-supervisor.md), [763](bugs/763-check-misses-a-replicas-lock.md). |
| 50 | `TestPromisesHoldWithACheatingCarrier` failed once in CI. | **Fixed:** [220](bugs/220-cheat-gets-no-turn.md). |
| 51 | One run of `flood` had three breaches, whose seed and kind were not kept. | **Not settled:** that was on 32 cores, and we had eight. There, the breaches of two runs below are all of lateness or of an attack that missed. **Open:** [414](bugs/414-flood-on-two-cores.md). |

## The runs

**No run split an atomic payment, lost a confirmed change or broke a rule of money, but every run of real processes that was judged failed.** Each had about 470 processes on a few cores of one busy machine, so they say little about a machine that is large enough.
`amnesia` and `peak.py` ran on 81d4b05, and the others on 1365c52 unless the table says otherwise.

| Row | Run | Cores | Paid | Result |
|---|---|---|---|---|
| 12 | `peak.py --seed 1475`, on `meridian` at 1 million an hour for 120 s | 8 | 31,581 | **Failed:** 252 `busy_only_for_the_busy`, and the checker stalled for 7 s |
| 12 | The same, with `--seed 1485` | 8 | 31,561 | **Failed:** 269 `busy_only_for_the_busy`, and it stalled for 8 s |
| 15 | `meridian`, seed 17, 3 million an hour for 15 s | 3 | 8% | **Failed** its marks, and 1 `timely_unpaid` |
| 15 | The same | 3 | 9% | **Failed** its marks, with no breach |
| 16 | `amnesia`, from `meridian` with seed 1 at 150,000 an hour for 150 s | 8 | 93% | **Failed** one mark, with no breach |
| 26 | `storm`, seed 1315, at its full 2 million an hour | 8 | 88% of the honest | **Failed** its marks, and 82,607 `held_too_long` |
| 26 | The same | 8 | 92% of the honest | **Failed** its marks, and 65,233 `held_too_long` |
| 26 | The same, on ccfae1d | 8 | 91% of the honest | **Failed** its marks, and 63,666 `held_too_long` |
| 51 | `flood`, seed 13201, at a quarter of its rate: 500,000 an hour | 8 | 95% | **Failed** its marks, 2,284 `held_too_long`, 62 `refund_late` and 1 `attack_missed` |
| 51 | The same, with seed 13202 | 8 | | Not judged. We stopped it after 25 s, to free the cores for `storm`. |
| 44 | `relay-lab sim --flood --seed 13201 --seeds 9` | 3 | | Passed |

**`peak.py`.** The one `busy` that we read in each run was a batch that a starved wallet had shed, which is bug [209](bugs/209-starved-wallet-sheds-quiet-customers.md). The stalls all came while the nodes were being killed and started again in the blackout.
We judged the second record again with the stalls taken out, and no other rule failed. Faults excused 493 and 750 late escrows, and 1 and 2 universal hops that connectors lost beyond their bounds. We did not try fewer cores.

**Overload.** The unpaid payment's accept was sent 3.1 s before its deadline. Its wallet was then silent from 2.8 s before the deadline until 1.4 s after it, and only then answered that batch. So nobody was told that it had been signed. That is bug [453](bugs/453-starved-blackout.md), with no power cut.

**`amnesia`.** From 110 s it paid 96.8%, where the mark asks for 99.5%. The power cut should have ended at 102.5 s, but starting the nodes took until 112.5 s. Of the 53 unpaid, 51 were ordered before 113 s, and the last before 116 s.
The run that first failed also had slower commits and some slow receivers, which this one lacked.

**`storm`.** Its 20,000 deadlines fall in one second. On the four hubs, the last refunds came 18 and 14 s after theirs. In the second run the cores were under 10% idle before the storm, and 1 to 2% during it.
So the machine was full, with no fault and no attacker. We did not trace it further, or try a lower rate.

**`flood`.** The attackers do not slow down with the rate. In seed 13201, the late refunds were the hops of some 30 payments, up to about 4.5 s after their deadlines, and all came while two notaries flooded. Ten notaries shared the cores with everybody else, as in bug [414](bugs/414-flood-on-two-cores.md).
The escrows that were held too long were all on the attacked ledger, while everybody attacked at once. The flooding connector's own dust was 1,945 of them, up to 36 s late, which P45 leaves out. The other 339 were tiny escrows of the honest connector that the attackers paid through, up to 8 s late.
The attack that missed was a theft which, in that phase, claimed nothing.

## More runs

These ran on bd3c8e13, on cores of a shared machine. Those with `--tap` needed the fix of [bug 863](bugs/863-peer-that-does-not-ask.md), which the first of them found.

| Row | Run | Cores | Paid | Result |
|---|---|---|---|---|
| 12, 37 | `peak.py --seed 1475`, as above | 8 | 27,548 | **Failed:** 830 `busy_only_for_the_busy`, and the checker stalled for 10 s |
| 12, 37 | The same, with `--seed 1485` and the 2 s rule | 8 | 27,600 | **Failed:** 915 `busy_only_for_the_busy`, and it stalled for 6 s. None of 2,909 refunds missed its 2 s. |
| 13 | `sites`, seed 18603, 300,000 an hour, under `congest 70` | 8 | 55% | **Failed** its mark, 1,623 `held_too_long` and 97 `timely_unpaid` |
| 17 | `outage`, from `meridian` with seed 18602 at 500,000 an hour for 180 s | 8 | 84% | Met all four marks. **Failed** 5 `held_too_long` |
| 26 | `storm`, seed 1315, at its full rate | 8 | 88% of the honest | **Failed** its marks, and 83,271 `held_too_long` |
| 51 | `flood`, seed 18601, at 500,000 an hour | 8 | 94% | **Failed** its marks, 326 `held_too_long`, 75 `refund_late` and 3 `attack_missed` |
| 15, 30 | `tiny`, made universal, under `starve 150`, three times | 1 | 8%, 10%, 11% | **Failed:** 9, 0 and 0 `connector_lost`; 107 to 154 `held_too_long`; 17 to 19 `timely_unpaid` |
| 32 | `run.py --seed 18604 --seconds 60 --rate 50 --distance 30 --tap` | 2 | 2,281 | Passed. Before the fix of bug 863 it **failed:** no wallet reached a connector. |
| 32 | The same with seed 18606, 90 s and `--cheat` | 2 | 3,321 | Passed |
| 36 | The six tests of `faults_test.go` that run faults, with a `settle_ms` of 5,000 for atomic escrows, and no race detector | 2 | | Passed, once each |
| 42 | `TestAdversary`, 400 schedules from seed 860001 | 1 | | Passed. A run of 2,000 before it met the time limit that we had given it, and printed no results. |

**`peak.py`.** With seed 1475, every such `busy` said that the wallet was overloaded, which is bug [209](bugs/209-starved-wallet-sheds-quiet-customers.md). Faults excused 523 late escrows, and 2 universal hops.
We judged the record's limits on time again with the stalls taken out. None of 2,829 refunds missed its 2 s. One universal order ended 5.5 s after its refund, where 5 s are allowed, and the machine had stalled for 1.2 s of that. We did not find what it had waited for until then.

**`outage`** has the faults and marks of [the test on many machines](many-machines.md#power-cuts-and-partitions), with the nodes dealt out to imagined machines. The last power cut should have ended at 125 s, but the driver took until 142 s to start the nodes.
All five escrows had been locked as the power failed. The latest was refunded 2.6 s after its ledger's last replica had started.

**`sites`.** All the late escrows had their deadlines while the network was throttled. The throttle also slows the driver, which it did not on many machines. [Bug 412](bugs/412-congestion-unnoticed.md) has the rest.

**`storm`.** All the late escrows had their deadlines between 40 and 52 s, in the storm or just behind it, and the last settled at 57 s.

**`flood`.** As before, the late refunds of real payments all came while the two notaries flooded ([bug 414](bugs/414-flood-on-two-cores.md)), and the escrows of a few units were late while a wallet or a connector did.
Two attacks missed because a flooding wallet got no answer to two kinds of its traffic. The third missed because wallets had left a notary's committee after its first flood, and were not back for its second.
That needs no shortage of CPU, so it may be what failed on 32 cores. Nothing proves it.

**The tap** saw the `Lock`s of 1,075 orders, none of which was called `refused`. Of 602 orders that were `refunded` on a void alone, 4 had a `Lock`, and a restarted wallet could have locked each of the others before, as P18 allows.

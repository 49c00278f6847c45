# Trials of the fixes since 4ac16274, and their cost

A fix that passed its own test and the script that first showed its bug was often still wrong. Each family of fixes went to an independent trial, and every such trial found something.
Several of those finds lost money, and were worse than the bugs whose fixes had caused them. Each find has [its page](bugs/README.md), or is told on the page of its fix.

| Trial | Of | Finds | Caused by a fix |
|---|---|---|---|
| A record under faults | 4ac16274 | 6 | |
| The operator's tools | 4ac16274 | 9 | |
| Clients and Open Payments | 4ac16274 | 12 | |
| Accounts, fees, repeats and payrolls | The fixes | 1 | 0 |
| Ledgers, notaries and backups | The fixes | 6 | 6 |
| Connectors and receiving | The fixes | 6 | 3 |
| Banks, webhooks and Open Payments | The fixes | 8 | 6 |
| The console, and the halt after a restore | The fixes | 7 | 2, and 4 in what the fixes added |
| Waivers, winding up and damaged copies | The fixes, and their own fixes | 4 | 1 |
| A record under faults, with standbys | c3be9a5a | 8 | 2 |
| Upgrades, keys and the directory | c3be9a5a | 8 | 4 |
| Clients, payrolls and the desk | c3be9a5a | 5 | 2 |
| Claims, firm prices and repeats after a restore | The fixes since c3be9a5a | 9 | 5 |
| Winding up, reconciling and heads | The same | 6 | 1 |
| Lost keys, names and currencies | The same | 5 | 3 |
| Overload, and final answers | The same | 5 | 0 |
| Spare signatures, and mixed releases | The same, and their own fixes | 3 | 3 |
| A record under faults, at up to 1,500 orders a second | 14199181 | 7 | 1 |
| Vouching, `may-stop` and archives | 14199181 | 7 | 1 |
| The fixes that had had no trial | 14199181 | 6 | 1, and 2 in what the fixes left |
| Heads, copies and holders | The fixes since 14199181 | 3 | 2 |
| Signatures, prices and quotes | The same | 4 | 2 |
| Winding up, twins and corrupt folders | The same | 2 | 1 |
| [Lost postings and reopenings](settling-lost-postings.md) | The same | 6 | 5, in fixes that are undone |
| A short record under kills and pauses, of 30,631 orders, against some promises | a838be55 | 0 | |
| A rolling upgrade with backups, and payrolls | a838be55 | 2 | 2 in what the fixes left |
| The desk and the commands, briefly | a838be55 | 2 | |
| Payrolls, quotes and old volumes | The fixes since a838be55 | 2 | 2 in what the fixes left |

## What went wrong in the fixes

- **The cure of a hang dropped a wait that safety needed.** A notary that could never become ready (2314) was let be ready with no verdicts, and four such gave one payment both. A restore that chose a damaged copy (2357) was let pass over it, and lost the longest log.
- **Two fixes met.** A theft now begins an era (1268), and other new code took every era for a restore.
- **A list was drawn from memory** before the wallet had read its rows, which is the mistake that [bug 2345](bugs/2345-cut-off-node-keeps-its-clients.md) had just removed elsewhere.
- **A test that fails now and then was believed to be about load.** [Bug 1009](bugs/1009-a-break-after-a-slow-restore.md) lost money in every run. Its test passed whenever it ended before the connector complained.
- **A report's datum was put in the record that reconciling needs.** To value a day's profit, a trail got a new version, which a partner on the earlier release could not read (2809). It was taken out again.
- **Arguments that no fix exists were too broad.** Second readers found a fix for part of 2406, and fixes to try for 2423 and 2684.
- **Two processes with one key cannot tell which should go.** Making the earlier one exit cost a connector money (2904), and ended a notary's successor (3085). Both cured lesser bugs, and both are undone.
- **A simulated test passed on its one seed.** The fix of 2140 failed four of six others.
- **Lists of words did not converge.** Each change to how a payroll names its currency let some file through or refused a clean one (2850).

## What the fixes cost

`meridian` costs the same CPU as before, and `universal` about 5% more. We did not time any fix by itself; the likely cause is that a ledger now signs its universal payouts (2403).

The two commits ran by turns on one machine of 32 cores (AMD EPYC) that ran nothing else, with seeds 51001 to 51004. No run had a breach. Each cell has the CPU of a payment, and the p99, in ms.

| Seed | `meridian`, 4ac16274 | `meridian`, de6535fb | `universal`, 4ac16274 | `universal`, de6535fb |
|---|---|---|---|---|
| 51001, on cold memory | 1.85; 1,999, which missed its marks | 1.83; 446 | 2.16; 343 | 2.40; 234 |
| 51002 | 1.91; 325 | 1.94; 339 | 2.29; 249 | 2.40; 212 |
| 51003 | 1.95; 262 | 1.97; 281 | 2.37; 213 | 2.44; 206 |
| 51004 | 1.94; 266 | 1.93; 326 | 2.30; 376 | 2.38; 227 |

    relay-lab bench meridian --rate 40000000 --seconds 20 --seed SEED --out r
    relay-lab bench universal --rate 30000000 --seconds 15 --seed SEED --out r

`meridian`'s p99 was higher in all three warm pairs. The top rate was not searched for again.

The later fixes changed that little. These runs of d092efd8 were made in the same way, and all passed.

| Seed | `meridian`, 4ac16274 | `meridian`, d092efd8 | `universal`, 4ac16274 | `universal`, d092efd8 |
|---|---|---|---|---|
| 54001, with the old code on cold memory | 1.87; 953 | 1.96; 344 | 2.12; 471 | 2.45; 263 |
| 54002 | 1.96; 299 | 1.97; 280 | 2.37; 214 | 2.43; 228 |
| 54003 | 1.99; 331 | 1.98; 280 | 2.41; 217 | 2.44; 235 |

These are of 28f9d769, in which wallets also keep signatures on disk (2720). All passed. `universal` now costs 4 to 6% more CPU, and its p99 is 8 to 13% higher.

| Seed | `meridian`, 4ac16274 | `meridian`, 28f9d769 | `universal`, 4ac16274 | `universal`, 28f9d769 |
|---|---|---|---|---|
| 55001 | 1.97; 560 | 1.96; 303 | 2.35; 216 | 2.46; 245 |
| 55002 | 1.95; 321 | 1.97; 285 | 2.36; 209 | 2.49; 229 |
| 55003 | 1.96; 281 | 1.98; 291 | 2.36; 210 | 2.45; 226 |

These are of 6bb9f2ed, and all passed with no breach. `meridian`'s CPU is from 3% less to 1% more, and `universal`'s 3 to 5% more. `chaos --seconds 50` passed on both with seed 57003.

| Seed | `meridian`, 4ac16274 | `meridian`, 6bb9f2ed | `universal`, 4ac16274 | `universal`, 6bb9f2ed |
|---|---|---|---|---|
| 57001 | 1.98; 680 | 1.93; 408 | 2.32; 306 | 2.39; 296 |
| 57002 | 1.93; 309 | 1.94; 305 | 2.31; 242 | 2.43; 227 |
| 57003 | 1.95; 298 | 1.96; 380 | 2.34; 216 | 2.45; 338 |

`chaos --seconds 50` passed by turns on both 4ac16274 and ded71355, with seeds 52001 to 52003 and no breach. Its p99 was 473, 489 and 474 ms before, and 505, 567 and 474 ms after.
It passed on b3ad5df9 too, with seeds 56001 to 56003. Its p99 was 569, 551 and 714 ms on 4ac16274, and 468, 600 and 750 ms after.
Three earlier runs of its full 300 s were cut off by a time limit of our own, and show nothing. A run that is interrupted says that its open escrows are overdue, which misled us at first.

## The long tests

| Part | Run at | Result |
|---|---|---|
| `seeds` | 14199181 | One seed failed, 2526 of `--keys`. The audit did not know that a robbed wallet cannot vouch for what its thief sent. A trial found our first correction too wide, and it is narrower now. |
| `planted` | 14199181 | Five planted bugs were missed. [Checks were added](loosened-checks.md) for them. |
| `timed` | d45b6259 | 63 of 65 passed, while other work shared the machine. |
| `planted` | a838be55 | 82 of 83 were caught. `fast-seal-of-a-quorum` escapes the first 1,500 seeds and the stories; seed 3708 and `TestReceipts` catch it. |
| `seeds` | d8bfab04 | Two seeds failed, which are bugs 3301 and 3302. |

Both timed failures were lateness alone, and neither is mended. In `TestMadeUpPaymentsDelayNobody` a refund took 2.3 s, as in bug 414.
`TestNotariesThatAreShortOfCPUCostOnlyTimeAndRefusals` had 4,645 escrows settle up to 6.4 s late, beside another test of overload. Four copies at once, each on eight cores of its own, all failed too, two of them without the change for 936. Alone it passed. So neighbours are enough to bring on bug 2740.

## Checks that changed

The trials read the changed tests, and found them as strict as before, with these exceptions. Each follows a change of behaviour that was meant.

- An order now waits for its only connector (2363). Two tests of the simulator still bound when its money is back, but no longer when the order ends.
- A quote is firm only up to the room that is sure (2161), so its test asks for 254 where it asked for 509.
- The simulator's waivers also waive keys, so its runs do not pass through the new doubt (2404).
- The test of 2486 no longer sees automatic acceptance come back after a confirmation. That of 2664 asks for less, as its page says.
- A starved leader on the usual ledger is paused for 1 s, where 1.5 s contradicted the published failover (861).
- The test of an order from before a term no longer covers a reload after the wallet's own term.

## Leads on connectors and receiving

- Bug 1004 does come back while only some wallets have been upgraded. That is bug 2802.
- A refusal at a connector's ceiling did say that it had too little money free. That was bug 2801.
- A refused page of the receiver's sweep is no bug. A ledger refuses one only as `busy`, which its client repeats (`TestASweepAsksAgainForAPageThatIsRefused`), or as `archived`, where the sweep is meant to end.

## Leads in the wallet that were followed

| Lead | What it came to |
|---|---|
| A false `key_reused`; `busy` in an outage; a deposit's key in its webhook; a provisional report; `keygen --replace` alone | Bugs 2768, 2764, 2765, 2766 and 2760 |
| A repeat of a withdrawal with `paid_out` got `insufficient_funds` | By reading, that is true if a lost payment had funded it. The provider's guide now says what to do. The trial's own case was not traced. |
| Short holders' rows; a pooled closing that cannot be repeated; a lost `already_posted` | Bugs 2872, 2960 and 2961 |
| A core with unlimited overdrafts keeps open the reserve that it must refuse | That breaks the contract. By reading, `relay bank check` fails such a core. |
| Open Payments takes orders during the halt | By reading, no bug. Such a payment is `pending`, and its order is not taken until the provider has confirmed. |

[Most of the loosened checks](loosened-checks.md) have since been narrowed or confirmed. These still need work.

- **Since 2773 a sender's wallet can claim for a connector, and so hide one that fails to.** Stories and two random seeds in five drop the spare signatures. Seeds with a restore, and tests on processes, do not.
- **`lab/life` would not find 2767, 2774 or 2778 again.** While 2597 is open, a holder whose reopening is lost makes no payment across ledgers.
- `TestTwoAccountsCannotFrameAConnector` rests on speed: with three copies to a core it failed 7 runs of 12. It has moved to `lab/long`, and CI has a twin on virtual time. A trial found that neither fails when the original fix is undone, so that fix has no guard.
- Trials have only read, or have not seen, the fixes 494, 686, 712, 973, 984, 1460, 2141, 2425, 2701, 2779, 2795, 2829, 3071 and 3072, or the refusals of 2794 and 2945. Their scripts for 3061 and 3062 passed on the old code too. No trial has reached the new branch of 2951's fix.

## The last trials' leads

The load that flagged some of these was run three more times, once with a log of why each decline went unexplained.

| Lead | What it came to |
|---|---|
| An old `replica.corrupt` counts as a log | Bug 3030, of class A |
| A backup into another replica's folder is called corrupt | Bug 3031. The test plants the file, since the trial's are gone. |
| Offers posted to a webhook after their answers | Bug 3032. One run had 19, and with the fix one, whose decline a restore had lost. |
| `over_limit` after a takeover | Bug 3033, shown in a test and not on processes |
| Two writers of `directory.new` | Bug 3034, likewise |
| `keygen ledger` marks a newcomer for a first run | Bug 3035 |
| The test that 2810 had loosened | It hid an estimate of the wrong sign. It is as strict as before, and that estimate is gone. |
| Repeats of cash refused after a restore | The script repeats no openings and no unfreezes, though the guide says to. That gives `unknown_account` and `frozen`, and `insufficient_funds` after a refused deposit. One `insufficient_funds` of the trial's, on a poor account, fits a lost payment, and a fourth refusal was never read. Their records are gone. |
| Declines told as `reason_unknown` | The word of the decline was lost, as a rule at a takeover. Of 38 orders with that code, declined or not, the receiver's restored ledger was still in doubt for 29, and 3 may have named a receiver or an original (2857). For 6 it gave no answer within 1 s: in the five that were looked at, it was being restored or had a deaf replica. So the answer was true. The earlier case with no fault on that ledger did not recur as such. |
| A refunded payment's event had no sender | Its account had changed hands, which is the rule of 2854. |
| An empty `first=` or `last=` in a desk's report | No bug. `client.Days` documents it as today, and the client of 4ac16274 sends just that. |
| An endpoint is not told of a payment that is lost for good | By reading, no bug. Nothing is left from which to tell it, promise 11 needs a surviving hop, and the guide calls its repeat a new order. |

## Flags of a checker, under many faults at once

Their records had not been kept, so we made three more runs, two of them with the same seeds.

| Flag | What it came to |
|---|---|
| Thirty accounts got `busy` at 23,563 open payments | Bug 3060, which is open. One wallet does carry 50,000. |
| Offers were posted after their answers | Bug 3032. Both that came again fell within a cut of one of that wallet's nodes. |
| An order ended long before its deadline | Bug 3061, for the one that came again with that seed. On starved cores 30 more ended 4 or 5 s early: by reading, the 2 s that an order keeps for its route grow with the time that routes take. |
| A decline was told as `deadline_passed` | No bug. In both cases the committee had no quorum from the decline until the deadline, and every hop came back after that. The sender was told what is true, and no ledger shows more. |
| A party with no fault was said not to answer | In all 26 of a new run, the sender's own lone wallet had just thawed beside its successor. The two take each other's links until the old one exits, so that party was indeed cut off from it. One order that the old process held ended as `withdrawn` with 7 s left, probably for that reason. |
| A revoked token's stream went on | New in these runs, and bug 3062. |

## Leads that nobody has followed

These were seen once. Their runs' records are not in the project.

- `GET /v1/audit` failed once after a restore, and a few networks did not start. Three more runs with restores read all its pages. Trials with fixed ports shared their machine with tests that take any below 32768, which may be all that it was.
- A payroll's column "Account currency" counts as stating the amounts' currency, and so skips the check of its title (2850). This one was seen twice.
- By reading, retention skips `.resealed` volumes, and `Archive.finish` lets an older seal replace a newer one (2951).
- By reading, the client does not take an answered `unavailable` for doubt, the cash commands then omit their key, and a reload that only removes `allow_loss` skips the check of prices.
- `lost-site` had 343 takeovers as it started on eight cores. Since 2407 a waiting node links to every replica, which may make that and 2100 worse.

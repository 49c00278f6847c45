# An independent check

The audit and the simulator share the nodes' encodings, and their authors' reading of the promises. So [`lab/check/`](../lab/check) was
written by someone who had read only the documents. It tests them too: its verifier and its ledger client, written from
protocol.md, worked at the first try. Only a receipt's JSON, which was then unspecified, broke it.

## Every run

The machine's 32 cores had a load of 200 to 560 from other work throughout, so up to half of the orders were refused, and no time
here says anything about speed. *Slow* is how long the machine could not pass a message within twice the published bound. In these
runs that excused lateness, so those with much of it test the time limits only weakly. It [no longer does](#a-second-reading). A commit is as it was before any rebase.

| Seed | Code | Paid, refunded, refused | Slow | Result |
|---|---|---|---|---|
| 1 | a21814e | not judged | | **A.** The checker then failed to read the replicas: its own two links with one key kept ending each other. |
| 2 | a21814e | 3,389, 1,325, 2,264 | | **B**, 4 times. |
| 3 | fea76e6 | 5,531, 2,152, 5,550 | | **B**, 10 times; **C**, twice; 27 escrows late (*i*). |
| 4 | ca3c946 | 3,657, 3,598, 6,342 | | **B**, 3 times; **D**, 5 escrows late. |
| 5 | c3fafb0 | 7,318, 1,661, 2,396 | 8 s | Passed. |
| 1 | 43f905f | 5,678, 1,757, 4,576 | 56 s | **E**, 6 times. The record passes the corrected check (*ii*). |
| 3 | cb99329 | 4,001, 1,682, 6,583 | 100 s | Passed. |
| 2 | b9d6392 | 4,050, 1,800, 6,536 | 75 s | One false alarm. The record passes the corrected check (*iii*). |
| 4 | b9d6392 | 4,465, 2,074, 5,793 | 92 s | Passed. |
| 7 | b9d6392 | 6,739, 1,585, 3,061 | 11 s | Passed. |

The first two had 60 s and 40 s of faults, and the rest 90 s. No run split an atomic payment, paid a key twice, lost a commit or
misplaced a unit of money. Connectors lost up to 16 universal hops in a run, each when faults had outlasted their stated downtime.

## What it found

| | | Fixed in |
|---|---|---|
| A | A notary whose store had lost a file exited at every start, and never set the store aside. | 928e2df |
| B | A payment within one ledger made two events with one cursor. A stream that broke between them never told the receiver. | b573821 |
| C | A wallet killed between a refund and its last record left the payment `pending` until someone read it, 116 s later. | ff1d4f8 |
| D | A leader that could send but not hear kept its followers from standing: 4.7 s, against a published failover of 1.5 s. | 003082f |
| E | After all of a ledger's replicas are paused, its first entry is dated from before the pause. That acts like a slow commit. | bdecc2f |
| F | The README promised of both modes what holds only in atomic mode. In universal mode a sender can be refunded and the receiver paid. | b413474 |

## Where the checker was wrong

1. It excused lateness only when its own loop had stalled for a second. In seed 3 all three committees were late at once, while
   a ledger's news took a median of 0.7 to 2.4 s to arrive. The bound on verdicts assumes prompt messages, so it now measures
   their delay. The 5 s limit is unchanged, but this excuses more on a busy machine. On an idle one it should excuse nothing.
2. It took a log's time for the time of an execution, with a second's slack. It now uses when that was first seen, with none.
3. It mishandled a balance read before the ledger's first change.

## Can it see a real bug?

Each check fails on a doctored record in every run. We also built the nodes with three of the simulator's
[planted bugs](../lab/sim/bugs), unread, and ran seed 6 with 45 s of faults, once each.

| Bug | Caught by |
|---|---|
| `no-claim-after-restart` | `connectors_whole`: 1 loss within the bounds, and 25 not logged |
| `refusal-from-memory` | `told_the_truth`, `once_per_key`, `as_ordered` |
| `verdict-forgotten` | `one_outcome` (7 payments), `connectors_whole`, `receipts` and five more |

## Two changes to the ledger's tests, reviewed

- **A failed dial is reported to both ends** (29c66c7). No assertion, seed or limit of the harness changed with it, and it is true to
  life. We made a real replica's dial hang and dialled in as that peer: when its dial failed, it closed our connection too.
- **Adopting the highest term** (11eb193). The older test is kept, so nothing is lost. The new one would also pass if the vote went
  to the candidate, or the term were not synced.

## A second reading

Someone who had written none of it then read the changes to tests and checkers. Was the old one wrong, and is the new as strict?

| Change | Old one wrong? | As strict? | Now |
|---|---|---|---|
| (*i*) Slow messages excuse lateness | Arguably: the bounds assume prompt messages. | **No.** One message of 200 ms gave every open escrow 5 s more, and the nodes' own traffic can slow the proxy. | The first rule is back, and *slow* is only reported (080247d). With no excuse for the machine, the last records of seeds 1, 2 and 7 still pass; **that of seed 4 has 6 escrows held too long.** |
| (*ii*) An execution is timed when first seen | Yes, after a pause. | **No.** Up to 103 executions in a run were first seen over 1 s after their log time, which could hide an early one. | Both rules apply, and only a severe fault of that ledger waives the log's time (080247d). Those four records pass. |
| (*iii*) A balance read before any change | Yes: an index of -1. | Yes. | |
| The simulator lets a cheat sign as receiver | In principle; but the old rule also passed 3,613 seeds. | **No.** It excused any receiver but a wallet, signed or not. | Only a cheat on that route, whose signature verifies (6e4be97). It passed 3,482 seeds. |
| Replacing a replica calls `Shell.Reload` (37ebf8f) | Its hook was removed. | Yes. The test of the guides covers the files and the signal. | |
| Reads for made-up receivers (6bb5b46) | Yes: a wallet now starts with one read. | Nearly: it allowed any number at the start. | Exactly one (d8e6b5c). |
| The driver waits for a failed run's ledgers (52b554a) | Yes. | Yes. Each escrow is still judged by when it was seen to settle. | |
| The driver rests between batches (bcf59c9) | No; it saves CPU. | Yes. The rest, up to 20 ms, counts as latency, and a signature is judged by when it was sent. | |
| A frail disk's notes are written in place (d20018a) | It was slow. | Yes. A power cut loses the same writes. | |
| `lab/scripts/derive.py` (6ceb15f) | No. | **No.** Another script was written over it, and `amnesia` and `treachery` were gone. | Back as `lab/scripts/faults.py`, marks unchanged (65d5bb0). |

The test of adopting the highest term now cuts the power, and wants the replica's own ID as the vote, with either peer ahead (7deffdf).
It fails if the vote goes to the candidate, or is never synced. The audit's rules were only reformatted.

The story `backlog` later lost one repeated refusal (32c677d). It is as strict: the step before still demands the refusal.
The test of replacing a replica now waits for that replica's own status (f0a8ca7). It had taken any replica's, so this is stricter.

## The final check

Three new seeds ran at once, with the stricter checker, on a machine with a load of 50 to 130. They ran again after the one fix, with
the checker unchanged. The README and promises.md held no promise that lab/check/README.md does not list as checked or as not covered,
once we had added vouching and a connector's refusals on a slow ledger to the latter. **Four of the six runs failed.** None split an
atomic payment, paid a key twice, misplaced money or held an escrow too long.

| Seed | Code | Paid, refunded, refused | Slow, stalled | Result |
|---|---|---|---|---|
| 101 | 5882c44 | 6,479, 1,769, 3,496 | 30 s, 1 s | **Failed: G**, 16 times. |
| 102 | 5882c44 | 6,416, 1,567, 3,702 | 31 s, 0 s | Passed. |
| 103 | 5882c44 | 6,945, 1,744, 2,458 | 31 s, 1 s | **Failed: H**, once. |
| 101 | 4fa89e2 | 6,278, 1,356, 3,180 | 1 s, 0 s | **Failed: G**, 15 times. |
| 102 | 4fa89e2 | 5,875, 1,282, 3,652 | 5 s, 0 s | Passed. |
| 103 | 4fa89e2 | 7,123, 1,517, 2,243 | 4 s, 0 s | **Failed: I**, once. No wallet crashed. |

- **G, fixed in 5aa971b. An outage can turn `auto` into universal.** Two wallets restarted while K2 and K3 could hear nothing. Every such payment
  went through K4, the other connector on that link, which shares no committee with ledger D. The API says that `auto` is atomic if a
  route with a committee fits, and does not say that the route must be in reach. A sender who needs atomic mode must ask for it.
- **H, fixed in 4fa89e2. A follower that hung up while its stream caught up crashed the wallet.** The heartbeats of 5d305f6 had moved
  that work to a goroutine which the HTTP server does not guard.
- **I, in the checker, closed in 25b28ba. A replica could not be read.** It first met a bit that had been flipped in its store during the final
  reading, and stopped, as it should. By then the checker no longer restarts nodes. Started by hand on the same disks, it set the store
  aside, copied a snapshot, and held the same 5,867 records and the same balances as the other four.

## After the last fixes

Someone else who had not read the Go code closed I (25b28ba). Nodes are now restarted during the final reading too. A replica that
exits while it is read has the usual 40 s to be ready, and is read again, within the same three tries. An exit on a sound disk is
still a breach. Then the two seeds that had failed and two new ones ran at once, once each, under a load of 20 to 27. **All four
passed,** and each caught all 59 lies.

| Seed | Code | Paid, refunded, refused | Slow, stalled | Universal hops lost beyond the bounds | Result |
|---|---|---|---|---|---|
| 101 | 25b28ba | 6,383, 1,416, 3,193 | 0 s, 0 s | 1 | Passed. |
| 103 | 25b28ba | 6,782, 1,504, 2,131 | 0 s, 0 s | 0 | Passed. |
| 104 | 25b28ba | 6,745, 1,449, 2,650 | 0 s, 0 s | 0 | Passed. |
| 105 | 25b28ba | 6,505, 1,493, 3,103 | 0 s, 0 s | 5 | Passed. |

Seed 101 met G's outage again: wallets B and D restarted at 11 s, while K2 and K3 were deaf from 9 s to 18 s. The machine was much
quieter than for the six runs before.

No node exited unasked in these four, so seed 103 did not meet I again, and its pass says nothing about that change. One more run
tested the change itself (seed 1, 5 s of faults, 25b28ba). Two replicas were killed just before they were read, one of them marked as
damaged. Both came back and equalled their peers, and the run failed as it should: `recovers` reported the sound one, and only that.

README.md and promises.md were compared with lab/check/README.md again. Three details were neither checked nor listed as not covered, and
are now listed: the cause logged with a loss, a waiting replica's saying for whom, and routes of six ledgers.

The change for I has since had a second reader: it excuses nothing, and a crash while being read is judged like any other.

## A third reading

Someone who had written none of it read each change to an existing test or check from 76ace98 to b7bef17.

| Change | As strict? | Now |
|---|---|---|
| Partial cuts in the simulator's rough weather (20dfa0c) | **No.** They took the place of a third of the failovers. | Failovers are as frequent as before, and cuts fall on ledgers that have none. 1,500 seeds pass. |
| A wait of 2 s after the go-between dies, in `partial-cuts` | **No.** It hid one passing refusal, `ledger_slow`. | The story pays at once and shows that refusal. A later payment must meet none. |
| `books_agree` skips accounts whose books were not read | **No,** though only the run at peak load needs that. | It skips them only there. |
| The test of a follower that hangs up uses a real wallet | Yes. With the old panic put back, it fails. | |
| `backlog` has its repeated refusal again (20dfa0c) | Yes. The steps and the outcomes are the same. | |
| Planted bugs get 1,500 seeds, and then the stories (1f42111) | No: two bugs are now caught by stories written for them, which says nothing of the random search. | Kept, since the output says which caught each. |
| Our cheat ignores a letter that another has spoilt; lateness is counted | Yes. No rule changed. | |
| Customers at peak load rest for 20 ms | Nearly: they see answers that much later, which widens each window of time. | Kept. `run.py` does not rest. |
| Tests' ports; tests that moved; the removal of `lab/grief` | Yes. No assertion was lost, and `lab/grief` had no tests. | |

## At peak load

A third person who had not read the Go code listed the promises afresh. The check lacked load, and the faults that need more than a
proxy: lost unsynced writes, wrong clocks, partial cuts and liars. [`peak.py`](../lab/check/README.md#at-peak-load) adds them, and runs the
same checks. Three checks are new, and `errors_change_nothing` now covers batches. A Python proxy cannot carry 470 nodes, so the
kernel drops the packets; one process cannot hold the record, so it is checked in slices. Two notaries with one key were considered
as an equivocator, and not built: each would reach only half the members, and so never catch up.

**25b28ba, read again.** It is as strict, with one edge. A node counts as damaged until it is wiped, so *any* exit of such a node is
excused; that already held during the run, and now holds while it is read.

Every run follows. The machine had a load of 20 to 510 from other work, mostly over 100. Rates are in millions an hour, offered.
On the small network one order in six has no committee, and must be refused.

| Seed | Network, rate, load | Code | Paid, refunded, refused | Result |
|---|---|---|---|---|
| 11 | small, 0.7, 120 s | 76ace98 | 15,076, 556, 8,405 | **Failed: J** in four checks, and **K**. |
| 12 | `run.py` | 6e3b609 | 6,249, 1,920, 3,558 | Passed. |
| 13 | small, 0.7, 120 s | bb7b9a5 | 16,487, 541, 7,005 | **Failed: K**, 3 escrows. |
| 14 | `tiny`, 2, 55 s, `--traitors` | bb7b9a5 | 25,397, 868, 4,306 | Failed as it should: 538 payments split. Also **K**, 7 escrows. |
| 15 | `tiny`, 1, 55 s, the planted bug `log-never-synced`, unread | 369a462 | 7,495, 178, 2,736 | Failed as it should: 27,001 changes lost, and nine more checks. |
| 13 | small, 0.7, 120 s | 6c8cb6e | 16,636, 645, 6,748 | Passed. |
| 11 | small, 0.7, 120 s | 6c8cb6e | 17,036, 780, 6,219 | Passed. |
| 17 | small, 0.7, 120 s | 55d3672 | 16,639, 889, 6,506 | Passed. |
| 18 | small, 0.7, 120 s | 55d3672 | 16,820, 668, 6,544 | Passed. |
| 16 | `meridian`, 2.5, 120 s | cc35b5c | not judged | Our cheat crashed on another cheat's tampering. |
| 16 | `meridian`, 2.5, 120 s | e816551 | 76,347, 2,863, 7,290 | Passed. |
| 19 | `meridian`, 3, 45 s | 443ad52 | 36,718, 755, 3,120 | Failed, by the checker's fault (*iv*): 11 probes. |
| 19 | `meridian`, 3, 45 s | 3e240db | 25,721, 1,384, 13,712 | Passed. |
| 20 | `tiny`, 3.5, 120 s | 3b84ca5 | 19,957, 2,047, 94,579 | Passed, but with so few paid that we added `--least`. |
| 21 | `meridian`, 3, 120 s | 52d7022 | 24,811, 3,971, 75,545 | **Failed: L.** |
| 21 | `meridian`, 3, 120 s | 033d3ad | 74,579, 3,997, 24,768 | **Failed: M.** The lies also found no theft to doctor (*v*). |
| 22 | `run.py` | e8dd4a2 | 6,607, 1,507, 3,370 | Passed. |

Apart from the two runs that were meant to, none split an atomic payment, paid a key twice, misplaced money or gave a false answer.

- **J, fixed in 20dfa0c.** The known gap: a leader cut off from only some kinds of peer served none of them.
- **K, fixed in 7a8fb8e. A leader whose clock was behind did not ask for verdicts.** Escrows stayed held until the clock was put right.
- **L, [traced later](starvation.md) to a starved committee's log, and not to the disk.** 34,340 escrows were held too long, by up to 48 s, and a notary had not caught up after 40 s. Two other large
  networks shared the disk, the load was 300 to 510, and the notaries' file systems were images on that disk. Measured afterwards, a sync
  there took 4.7 ms against 1.5 ms, and 1.2 ms with the image in memory. So the images are now in memory, and slow syncs are reported.
  That makes life easier for those nodes; no limit changed.
- **M, [traced later](starvation.md) to failed rounds and stretched timeouts.** A committee had no quorum for 11 s, and its collector's disk failed 2 s after that. The last 145 escrows of the backlog
  settled 5.5 to 5.9 s after the quorum returned, where 5 s are allowed; one of them waited 10 s more, since its ledger was then cut off.
  The load was 160 to 210.
- (*iv*) The probes were sent from customers who had spent all their money. They now come from those who have paid least often.
- (*v*) It looked only for a theft answered with 403. With any theft, that record catches all 63 lies.

Those two corrections, and moving the images, followed failures. They are read below.

## A fourth reading

Someone who had written none of it, and had not read the product's code, read the changes that had had no second reader.

| Change | Old one wrong? | As strict? |
|---|---|---|
| Restarts are polled less often (d60db55) | Yes: the polling starved the nodes. | Yes. Nothing passes or fails by `ready_ms`, and it can only read higher: by 4.7 s with 470 nodes. |
| Cuts beside failovers; paying as the go-between dies (5d6c679) | Yes. | Yes, stricter. A ledger has a failover two times in three, as at first, and a tangle two in nine, as before. |
| `books_agree` skips unread books only at peak load (87e1e04) | Yes. | Yes, stricter. |
| Any theft is doctored (e8dd4a2) | Yes: a small ledger may have only thefts of offers, which get 404. | Yes. The rule and the lie are the same. |
| Probes come from the idlest accounts (92892a6) | Yes: a spent account is rightly refused. | **Nearly.** Corridors, modes and tries are the same, but a busy sender that alone stayed shut out would be missed. |
| The disks that lose power are in memory (869e572) | In part: their syncs took three times too long. | **No.** Notaries now sync faster than on a plain disk, and never queue for it, so the time limits are easier; and it followed a failure. We tried such a disk by hand: it still loses what was not synced. |
| A disk that we put back is synced (b39ef94) | Yes: a power cut could take back our own writes. | **No.** The sync comes after the node has caught up, and so covers the node's writes too. It belongs before the node starts. |

The two that were looser have been undone: the images are on the real disk again, and a disk that we put back is synced before its node starts.
lab/check/README.md lists the probes' gap, and a dozen lesser promises of docs/ that were neither checked nor listed.
The same reader read that undoing (ddc776e). It is stricter on both counts, and no limit, seed or draw changed with it.

## On the final code

Each ran once, on the Go code of f8818a4 and the checker of ddc776e. **All four passed,** and each caught all 63 lies. The first two had
the machine to themselves, and its real disk. The last two ran together, in memory, beside a timed run of `meridian`.

| Seed | Network, rate, load | Paid, refunded, refused | Rate paid | Stalled | Universal hops lost beyond the bounds | Result |
|---|---|---|---|---|---|---|
| 21 | `meridian`, 3, 120 s | 82,446, 4,254, 16,627 | 2.47 | 6 s | 1 | Passed. |
| 302 | `meridian`, 10, 120 s | 175,989, 9,313, 152,357 | 5.28 | 7 s | 6 | Passed. |
| 303 | small, 0.7, 120 s | 16,003, 760, 7,267 | 0.48 | 0 s | 0 | Passed. |
| 304 | `run.py` | 6,155, 1,573, 3,044 | | 0 s | 6 | Passed. |

- **L and M did not recur.** Seed 21 had their workload and limits, and L's disks, which are harder than M's. It met M's faults again: the same
  four notaries were paused, and the collector's disk failed 1.9 s after they were ready. The backlog had settled 1.2 s after they were
  ready, where M took 5.9 s. That points to the busy machine, but is one run, and the wallet's gate had changed too. Nothing had
  then been done about M. [starvation.md](starvation.md) has what was, and the runs on 12 cores, which still fail.
- **Seed 302 shows that the promises hold under overload, not that 10 million an hour are carried through these faults.** With the checker
  on the same cores, 45% of orders were refused, nine in ten of them as `busy`. In the 16 s of load after the blackout began, about 1.6 million
  an hour were paid, so the run does not show a return to the full rate. Its latest escrow took 2.6 s of the 5.
- Both stalls were the checker's own, while it carried out the blackout, which excuses that time anyway.
- Few power cuts find anything unsynced. Files were shorter after two of seed 302's, both of all the notaries, and after none of seed 21's.

## A fifth reading

Someone who had written none of it read the changes to tests and checks from b70ca4d to dc2c3b8. No limit of a fault test changed.

| Change | As strict? |
|---|---|
| The gate's tests, replaced with its design | Yes, but for the narrower window in a lasting backlog, which is gone; the narrowest window is now 64, not 16. Each of five faults put into the gate failed a test. |
| A ledger asks 6 or 7 times in 10 s, not 18 to 21 (49b2c67) | The test follows the design, and a new one pins the times. A lost question can now cost a late escrow 3 s, where it cost 0.5. |
| Two notary tests have twice the backlog (e5751ad) | Yes. Each still fails without the rule that it guards. |
| `starve.sh`, since removed | Yes. It changed only priorities. |

The reader made two changes to `peak.py`. It probes from busy senders again (5edca7d), which closes the fourth reading's gap. That passed on `tiny`
(seed 500), where a sender doctored to be shut out was caught. A first try of that run died on a busy `umount`, unjudged, so that is now retried (b80bbbb).

## On dc2c3b8

Each ran once, on the real disk, and caught all 63 lies. **One of the six failed.** The counts include some 3,600 new probes on `meridian`; the rates do not.

| Seed | Network, rate, cores | Paid, refunded, refused | Rate paid | Stalled | Universal hops lost beyond the bounds | Result |
|---|---|---|---|---|---|---|
| 21 | `meridian`, 3, 20 | 88,353, 4,117, 14,828 | 2.54 | 5 s | 1 | Passed. |
| 21 | `meridian`, 3, 16 | 87,718, 3,743, 15,919 | 2.52 | 4 s | 1 | Passed. |
| 501 | `meridian`, 5, 32 | 153,010, 5,467, 15,394 | 4.48 | 5 s | 5 | Passed. |
| 502 | `meridian`, 10, 32 | 198,141, 16,576, 126,627 | 5.83 | 9 s | 28 | **Failed: N**, 3 payments. |
| 503 | `run.py` | 6,519, 1,490, 2,809 | | 0 s | 0 | Passed. |
| 504 | `run.py` | 6,969, 1,539, 3,016 | | 0 s | 0 | Passed. |

- **N. After the blackout, three refunded payments stayed pending for 6.6 s,** where 5 are allowed. Their ledger, a hub, was ready at 116.4 s. Its commits then took
  2.7, 1.5 and 1.3 s, and at 122.5 s it changed leader with no fault on it. The refunds are dated 117.6 and were first shown at 120.4; the voids are dated
  124.3. The money was already back, and every answer was true. The record does not say why the leader was so slow; every node had just restarted, under overload.
- **Only the run on 20 cores met M's outage.** Other work shared the machine for its first two minutes, and a hop took 0.05 and 0.15 s before the pause, against M's 0.04 and 0.11.
  No escrow was held too long. On 16 cores a hop took about as long as in M, but verdicts went on through the pause: the seed does not fix who sits on the committee.
- The old code was not run on 16 or 20 cores. The run on 12, which [failed on this Go code](starvation.md), was not repeated.

## On eeef940

The check was repeated after the changes made for N (1547ecf, 840f14c, eeef940), with the checker unchanged. Each ran once, on the real disk, and caught
all 63 lies. **One of the five failed: the run on 12 cores.** Seeds 506 and 507 ran beside it, on other cores and the same disk.

| Seed | Network, rate, cores | Paid, refunded, refused | Rate paid | Stalled | Universal hops lost beyond the bounds | Slowest commit after the blackout | Result |
|---|---|---|---|---|---|---|---|
| 502 | `meridian`, 10, 32 | 215,149, 14,947, 111,254 | 6.35 | 7 s | 10 | 0.76 s | Passed. |
| 21 | `meridian`, 3, 12 | 61,422, 6,360, 42,591 | 1.73 | 10 s | 7 | 1.60 s | **Failed: O**, 328 escrows. |
| 505 | `meridian`, 10, 32 | 272,067, 8,941, 60,352 | 8.05 | 6 s | 1 | 0.97 s | Passed. |
| 506 | `run.py` | 6,628, 1,540, 3,342 | | 0 s | 0 | | Passed. |
| 507 | `run.py` | 7,006, 1,544, 2,524 | | 0 s | 0 | | Passed. |

- **N did not recur.** The slowest commit is that of the five busiest ledgers; in N's run it took 2.71 s. That hub's replicas logged a new leader 3 times, which is one
  election, against 9. It is one run of each, and a seed does not fix the timing: this time the nodes were also ready sooner, 8 to 10 s after the blackout against 11 to 14.
- **O. On 12 cores, 328 atomic escrows settled up to 6.9 s after they were due,** where 5 are allowed. All were under one committee of seven, and settled between 89 and 97 s.
  Two of its members, one its collector, lost their disks at 85 s and were not ready until 112 s, so it needed all five others. It settled no payment from 86 to 88 s, nor from
  91 to 93. The other committee lost one of the two, and had no late escrow. The five logged no reason, but [their blocks](starvation.md#two-members-lost-at-once) show slow rounds and two dead turns. A hop then took 0.16 and 0.44 s, against M's 0.04 and 0.11.
  Nothing else was breached, and no payment stayed pending, as two did in [the last run on 12 cores](starvation.md). That one had no late escrow, but most before it had.
- Two replicas exited in seed 505, each on a disk that we had corrupted.
- The documents' changes since b70ca4d promise nothing that is neither checked nor listed as not covered.

## On 3a38217

Someone who had written none of it repeated the check after the last changes to the notary and the wallet, with the checker unchanged. Each ran once, on the real disk, and caught
all 63 lies. Only the last two ran together; one process at idle priority read the earlier records meanwhile. **Three of the six failed, all on time limits.**
None split an atomic payment, paid a key twice, misplaced money or gave a false answer.

| Seed | Network, rate, cores | Paid, refunded, refused | Rate paid | Stalled | Universal hops lost beyond the bounds | Result |
|---|---|---|---|---|---|---|
| 21 | `meridian`, 3, 12 | 42,716, 6,982, 64,004 | 1.17 | 22 s | 37 | **Failed: P**, 12 escrows and 1 payment. |
| 502 | `meridian`, 10, 32 | 137,442, 11,440, 192,592 | 4.01 | 8 s | 15 | **Failed: Q**, 1 payment. |
| 621 | `meridian`, 10, 32 | 187,538, 10,723, 142,776 | 5.52 | 7 s | 40 | Passed. |
| 622 | `meridian`, 3, 12 | 40,931, 7,821, 63,243 | 1.12 | 12 s | 18 | **Failed: R**, 1 payment. |
| 623 | `run.py` | 7,191, 1,616, 2,502 | | 0 s | 0 | Passed. |
| 624 | `run.py` | 6,311, 1,620, 3,394 | | 0 s | 0 | Passed. |

- **P. A hub's log stood still for 5.3 s when its leader was killed,** at 18.2 s. A new leader came at 20.2 s, two terms later, and its first entry is dated 23.1. Twelve escrows
  settled up to 6.0 s after they were due, where 5 are allowed, though any other hops of their payments had been refunded by 18.6 s. One payment stayed pending for 5.8 s.
  Other hubs went on committing, and the logs do not say what the new leader was doing. The same fault cost 1.0 s on eeef940.
- **Q. After the blackout, a refunded payment stayed pending for 10.3 s** from when its ledger and wallet were ready, at 114.2 s. Its refund was in the last entry before the
  blackout, so the wallet had to read its history to find it. The ledger, a hub, went on committing, in 0.3 to 2 s, and changed leader with no fault on it, as in N. But no call that
  needs a read was answered from 113 to 124 s, and the void came within 0.5 s of the first that was. The likely cause is that all callers' reads share one queue,
  of which a round serves 200, or one page (840f14c). No log confirms that.
- **R. A refunded payment stayed pending for 6.6 s.** Its wallet reported the refund 1.7 s after its date, just as the ledger's leader was muted. The election took 2.5 s, and the
  wallet's waiting commands reached the log 2.4 s after that.
- **O did not recur,** but seed 21 ran so much slower that it reached the blackout without O's fault: no two members lost their disks. Two notaries did in seed 622, and no escrow was held too long.
- **Every large run paid less than on eeef940,** by about a third on the two seeds that they share, and connectors lost more. We do not know how much of that is the code's and how much the
  machine's: on 12 cores the nodes took 14 and 15 s to start, against 10, before any load. The old code was not run again for comparison.
- One replica exited in seed 621, on a disk that we had corrupted.
- The documents' changes since eeef940 make a few lesser promises that are not checked, and lab/check/README.md now lists them. No changed test is less strict.

## On 55e16fd

Someone who had not written it repeated the three failed runs after the change for Q, which lets reads take turns, with the checker unchanged. Each ran once, on the real disk, and caught
all 63 lies. The last two ran together, on separate cores, while the second's record was read on others. **Both runs on 12 cores failed again, on one time limit:** refunded payments stayed pending.
Their money was already back. No escrow was held too long, and nothing else was breached.

| Seed | Network, rate, cores | Paid, refunded, refused | Rate paid | Stalled | Universal hops lost beyond the bounds | Result |
|---|---|---|---|---|---|---|
| 502 | `meridian`, 10, 32 | 234,643, 14,312, 92,421 | 6.93 | 5 s | 18 | Passed. |
| 21 | `meridian`, 3, 12 | 54,882, 5,476, 49,178 | 1.54 | 9 s | 18 | **Failed: S**, 16 payments, **and T**, 4. |
| 622 | `meridian`, 3, 12 | 51,596, 7,973, 53,191 | 1.44 | 9 s | 29 | **Failed: T**, 22 payments. |
| 651 | `run.py` | 6,388, 1,660, 3,145 | | 0 s | 0 | Passed. |

- **The change addressed only Q,** so a pass on 12 cores would not have shown P or R fixed. Q's seed passed, but that is one run, and it passed on eeef940 too.
- **S is Q again, shorter.** After the blackout, 16 payments on a hub stayed pending for 6.3 s from when their wallet was ready, at 115.6 s, where 5 are allowed. The wallet had to read its
  history, and then each slot. Its commands were committed from 116.7 s on, mostly within a second, but calls that need a read, sent at 116 s, were answered from 119.9 to 121.6. The voids are dated 121.9. No log says where the reads waited.
- **T. After a hub's leader was killed, its wallet heard nothing for 5 to 6 s,** and refunds stayed pending for up to 6.9 s. In seed 622 the kill came at 47.2 s and a new leader at 48.3. It committed the wallet's
  commands from 49.3 and answered its reads by 50.0, but the wallet's events and the answers to its orders resumed only at 52.5; the voids are dated 53.8. Seed 21 went the same way from 19.1 s, at P's fault, and its log also stood
  still from 22.4 to 25.7. That fits a stream that is not yet current, since a leader holds a caller's replies until it is. Streams catch up in turn, once a round, and rounds were long. This is inferred from the code; no log confirms it.
- **A second reading of the change** found reads still behind the right barrier, and streams live no sooner than they should be. It found two weaknesses, neither tried:
  - Turns are counted in reads, not in work, and a full page ends a round. While anyone keeps a page waiting, every other queue gets one read a round. A wallet's `Find`s and balances share one queue, which may be part of S.
  - The reads of a caller that is gone are dropped one a turn. A member that reconnects can leave 4,096 behind each time, for as many rounds if pages are waiting.
- The documents' one new promise since 3a38217, that reads take turns, is not checked here. Its unit test has only one caller.

## On 619c45d

Someone who had not written it repeated the check after pages got their own share of a round's reads, with the checker unchanged. Each ran once, on the real disk, and caught
all 63 lies. The last two ran together, on separate cores. **All three passed.** Seed 622, which failed on 3a38217 and 55e16fd, was not repeated.

| Seed | Network, rate, cores | Paid, refunded, refused | Rate paid | Stalled | Universal hops lost beyond the bounds | Result |
|---|---|---|---|---|---|---|
| 502 | `meridian`, 10, 32 | 273,290, 14,952, 53,159 | 8.09 | 4 s | 13 | Passed. |
| 21 | `meridian`, 3, 12 | 51,837, 5,722, 54,634 | 1.45 | 13 s | 6 | Passed. |
| 661 | `run.py` | 7,218, 1,708, 2,007 | | 0 s | 0 | Passed. |

- **The change does not address P, R or T, so the pass on 12 cores does not show them fixed.** S did not recur, but that is one run, and a seed does not fix the timing.
  That run keeps both time limits on escrows and payments even if its stalls excuse nothing.
- **A second reading of the change** found no defect, and both weaknesses of 55e16fd gone. A read still joins a queue only after its barrier, each caller's bound is the same, and
  neither pages nor short reads can starve the other. What remains, none of it tried:
  - A round may now do 200 short reads more than before, beside its pages.
  - All queues of short reads share those 200 equally, and all callers share about one full page a round. On a hub that many are probing, a wallet still gets few.
  - The new test has one caller. No test covers turns between callers, or dropping the reads of one that is gone.
- The documents make no new promise. That reads take turns is now listed as not covered.

## On 9c90845

Someone who had not written it repeated the check after the changes to a ledger's rounds and [to withdrawals](withdrawals.md), with the checker unchanged. Each ran once, on the real disk, and caught
all 63 lies. The last two ran together, on separate cores. During the first and fifth, short tests ran or records were read on four other cores. **All seven passed,** among them the three seeds that failed on 3a38217.

| Seed | Network, rate, cores | Paid, refunded, refused | Rate paid | Stalled | Universal hops lost beyond the bounds | Orders tried again | Result |
|---|---|---|---|---|---|---|---|
| 622 | `meridian`, 3, 12 | 78,307, 6,037, 24,000 | 2.24 | 4 s | 1 | 1,541 | Passed. |
| 21 | `meridian`, 3, 12 | 54,250, 5,229, 50,687 | 1.52 | 10 s | 6 | 1,393 | Passed. |
| 502 | `meridian`, 10, 32 | 241,271, 14,914, 85,173 | 7.13 | 6 s | 27 | 4,311 | Passed. |
| 721 | `meridian`, 10, 32 | 261,584, 9,723, 70,017 | 7.74 | 7 s | 10 | 5,590 | Passed. |
| 722 | `meridian`, 3, 12 | 67,189, 4,571, 37,142 | 1.91 | 13 s | 1 | 2,159 | Passed. |
| 723 | `run.py` | 6,790, 1,565, 2,903 | | 0 s | 1 | | Passed. |
| 724 | `run.py` | 7,403, 1,530, 2,506 | | 0 s | 0 | | Passed. |

- **No pass needs the stalls.** With none excused, the five large runs still keep `nothing_stranded`, `every_payment_ends`, `receiver_decides` and `connectors_whole`.
  It is one run of each, and a seed does not fix the timing: 21 and 502 passed on 619c45d too.
- **The large runs used `Bar`.** The record shows no bar, but a sender tries again only once its receiver has answered a withdrawal, which now follows one.
  We did not look for the race that failed seed 622 on 7e50dbe, so the evidence for that fix is the stories.
- One replica exited in seed 721, on a disk that we had corrupted.
- **A second reading of c4a4830 and 9c90845** found the earlier reader's defects gone, and no new one. One weakness, not tried: a wallet counts each sender's bars only in its memory,
  and they last up to an hour, so across its restarts fewer than 64 hostile wallets could use them up.
- **The changed tests of withdrawals are as strict as on 7e50dbe.** `TestWithdrawalsAreBounded` fails without the meter. The stories *forgotten* and *late* fail if the ledger ignores bars, and *asked* if the sender does.
  *Forgotten* no longer reaches the sender's look at the last ledger before a second universal attempt, but *disown* fails without that.
- The documents' new promises since 619c45d are about bars, the shares of reads and a second jump of a leader's clock. lab/check/README.md lists what is not checked.

## On 3a5a8db

Someone who had not written it repeated the check after probes got a larger share of a round while CPU is not scarce, with the checker unchanged. Each ran once, on the real disk, and caught
all 63 lies. The last two ran together, on separate cores. During the first, second and fifth, short tests ran or records were read on four other cores. **All six passed.**

| Seed | Network, rate, cores | Paid, refunded, refused | Rate paid | Stalled | Universal hops lost beyond the bounds | Orders tried again | Result |
|---|---|---|---|---|---|---|---|
| 622 | `meridian`, 3, 12 | 57,147, 7,711, 46,415 | 1.61 | 12 s | 11 | 1,470 | Passed. |
| 21 | `meridian`, 3, 12 | 48,897, 5,640, 56,799 | 1.36 | 11 s | 14 | 1,116 | Passed. |
| 502 | `meridian`, 10, 32 | 198,057, 12,446, 130,846 | 5.83 | 6 s | 15 | 3,937 | Passed. |
| 725 | `meridian`, 10, 32 | 237,359, 14,122, 89,824 | 7.01 | 5 s | 45 | 5,261 | Passed. |
| 726 | `meridian`, 3, 12 | 64,248, 5,619, 39,453 | 1.82 | 11 s | 8 | 1,391 | Passed. |
| 727 | `run.py` | 6,708, 1,397, 3,091 | | 0 s | 0 | | Passed. |

- **Two passes need the stalls,** where none did on 9c90845. With none excused, each has one atomic escrow refunded later than the 5 s allowed after its deadline. We did not trace either.
  Otherwise the five large runs still keep `nothing_stranded`, `every_payment_ends`, `receiver_decides` and `connectors_whole`.
  - Seed 21: from 5.1 to 10.4 s. The checker stalled for 1.8 s of that, and a replica of its ledger was cut off from 6.6.
  - Seed 726: from 6.2 to 11.3 s. The checker stalled for 3.8 s of that, two notaries were killed at 6.9, and a replica of its ledger was paused from 7.6.
- **All three repeated seeds paid less than on 9c90845:** 622 by 28%, 21 by 11% and 502 by 18%. One run of each cannot say whether the change did that.
  In the three sections above, seed 502 paid from 6.93 to 8.09, seed 21 from 1.45 to 1.54, and seed 622 from 1.44 to 2.24.
- **A second reading of the change** found no defect. Barriers, turns and each caller's bound are untouched. The share is 200 up to a strain of 1 ms, and falls to 32 at about 6. Two weaknesses, neither tried:
  - Only a replica with a single thread measures strain. Any other always answers 200 probes a round, however starved. Every replica in this check has a single thread.
  - Strain does not measure a slow disk, so after a power cut a round may again read 200 escrows from disk for probes.
- **The changed test is as strict as before.** It asks for the same exact counts under strain, and for the new ones without. It fails if the share is always 32, always 200 or has no floor,
  if callers do not take turns, or if one that is gone is answered. It tries no strain between 0 and 20 ms, and passes if the share starts to fall at 3 ms.
- The documents make no new promise since 9c90845. The shares of reads are still not checked here.

## On f018e4b

Someone who had not written it repeated the check after timers and digests were made cheaper, with the checker unchanged. Each ran once, and caught all 63 lies. The large runs were on the real disk, one at a time.
Seed 784 ran in memory, beside 782 on other cores. During seeds 21 and 782, short tests ran or records were read on other cores. **All six passed.**

| Seed | Network, rate, cores | Paid, refunded, refused | Rate paid | Stalled | Universal hops lost beyond the bounds | Result |
|---|---|---|---|---|---|---|
| 781 | `meridian`, 10, 32 | 313,071, 8,562, 19,562 | 9.29 | 3 s | 6 | Passed. |
| 502 | `meridian`, 10, 32 | 288,936, 13,173, 39,284 | 8.56 | 3 s | 16 | Passed. |
| 21 | `meridian`, 3, 12 | 88,627, 3,818, 14,872 | 2.55 | 3 s | 0 | Passed. |
| 782 | `meridian`, 3, 12 | 92,069, 4,235, 10,800 | 2.65 | 3 s | 1 | Passed. |
| 784 | `run.py` | 7,228, 1,477, 2,715 | | 0 s | 0 | Passed. |
| 783 | `meridian`, 20, 32 | 560,162, 23,175, 92,848 | 16.70 | 4 s | 17 | Passed. |

- **No pass needs the stalls.** Each large run had one, at the blackout. With none excused, all five still keep every promise.
- **This was another machine,** so the higher rates say nothing about the change. Seed 21 starved it less, and so does not clear up the two late escrows on 3a5a8db.
- Four replicas exited, each on a disk that we had corrupted: two in seed 781, and one each in 21 and 783. The last met the damage only when we read it at the end, then copied from its peers and matched them.
- **`peak.py` can miscount the hops lost.** It takes one slice's count after writing lies into that slice. It printed 5 for seed 781 and 0 for 782; the table's counts are from judging again without lies.
  No verdict uses that count, but earlier tables may be a little off. It now counts first.
- **A second reading of the change** found no defect. The old and new timers agreed on 20,000 random scripts, which add during `Due`, stop early and nest. `Digest` agreed with the old one when nested,
  on 32 goroutines and after a panic, under the race detector. Both now keep a little more memory, within bounds:
  - A timer that has been taken stays referenced until the rest of its instant has been. Timers at different instants each cost a map entry.
  - A pooled buffer stays as large as the largest thing that it has hashed, for as long as it is in steady use. One of 4 MiB outlived 20 collections. There is about one for each thread.
- **The new test fails on 10 of 13 mistakes that we tried.** It passes if the first instant is removed without mending the heap, if an item is removed only after it is yielded, or if a whole instant is taken at once,
  so that an earlier timer added meanwhile waits. The reader's own test, now added, catches those. No test in `protocol` fails if `Digest` gives its buffer back too soon.
- The documents make no new promise since 3a5a8db. A few old ones were neither checked nor listed, chiefly about who may connect and call what. lab/check/README.md now lists them as not covered.

## From 99cf703 to c2f0adc

The formats, letters, streams and the notaries' rules had changed, and the documents made new promises. Someone who had written none of that brought the checker up to
date from the documents, which were enough. No limit, timing or order of the old workload changed. A cheat has one more way, so its others are each 4% rarer.

- **The cheating connector no longer spoke the protocol.** Its `Prepare` lacked the sender's number, and nothing would have failed had it passed no payment on. A run now fails if so.
- **Six checks are new:** `lock_limited`, `refunds_are_prompt`, `busy_only_for_the_busy`, `false_letters_go_no_further`, `watch_complete` and `no_false_alarm`. They bring nine more lies.
- **So is some load:** orders with `max_lock_ms`, a customer's flood, watches with a window, letters with a false commitment, and execute verdicts that a whole committee signed around a false signature.

Each seed ran once, and caught all 72 lies. Those on four cores ran in pairs, on separate cores. Those on 16 shared them with other work. **All ten runs of the real system passed.**

| Seed | Code | Network, rate, cores | Paid, refunded, refused | Stalled | Refunds held to 2 s | False letters | Universal hops lost beyond the bounds | Result |
|---|---|---|---|---|---|---|---|---|
| 1301 | 99cf703 | `run.py`, 16 | 7,502, 1,386, 3,377 | 0 s | 505 | | 0 | Passed. |
| 1304 | 99cf703, with the ledger's check of the receiver's signature taken out | `run.py`, 15 s of faults, 16 | 1,777, 363, 681 | 0 s | 167 | | 0 | Failed as it should: 44 escrows executed on a false signature, and six more checks. |
| 1302 | 257b30d | `run.py --flood 10000`, 4 | 7,219, 16,335, 7,207 | 0 s | 843 | | 0 | Passed. |
| 1303 | 257b30d | small, 0.7, 4 | 17,176, 659, 6,542 | 0 s | | 24 | 0 | Passed. |
| 1305 | 212a88a | `tiny`, 1, 16 | 21,041, 1,491, 5,666 | 0 s | | 41 | 0 | Passed. |
| 1306 | 212a88a | `meridian`, 1.5, 8 | 45,985, 2,508, 11,907 | 7 s | | 114 | 0 | Passed. |
| 1307 | 212a88a | `run.py --flood 10000`, 4 | 7,044, 15,527, 7,214 | 0 s | 747 | | 0 | Passed. |
| 1308 | 212a88a | small, 0.7, 4 | 17,641, 886, 5,873 | 0 s | | 42 | 1 | Passed. |
| 1309 | c2f0adc | `meridian`, 3, 8 | 68,157, 4,233, 38,412 | 8 s | | 162 | 2 | Passed. |
| 1310 | c2f0adc | `run.py --flood 10000`, 4 | 6,858, 6,594, 13,347 | 0 s | 753 | | 0 | Passed. |
| 1311 | c2f0adc | `run.py`, 4 | 7,943, 1,454, 3,040 | 0 s | 505 | | 0 | Passed. |

- **No pass needs the stalls.** Seeds 1306 and 1309 keep every promise with none excused. Their blackouts took 21 and 24 s to heal on eight cores, and that time is excused.
- **Each flood was turned away as `busy` some 10,000 times,** and no other customer was because of it.
- **The 2 s bound is tried only in part:** against one customer's dust and one failed notary, and not while a replica of the ledger has a fault, or while messages are slow,
  which was at most 5 s of a run. Hostile members and lying notaries are left to `lab/attacks`.
- **No notary equivocates here, and no log forks,** so the rules for signing and rejoining are seen only in that disks were lost with no split payment and no alarm.
- Two Go files were read, after the checks were written: one to take out the check for seed 1304, and one to confirm where a status shows `halted` and `forked`.
- None of these runs was at peak load on 32 cores.

## Protocol 2

Someone who had written none of the system ported the checker from the documents and relay.proto, with no look at the Go code. Every hash, message and letter worked at the first try.
What the documents lacked was outside the protocol: the form of `directory.json` and of `[addresses]`, that a wallet dials itself, and what `Leg.destination` names. The API's schema still had the old receipt.

- **Four checks are new:** `early_only_with_consent`, `offered_only_when_backed`, `refused_locks_nothing` and `standing_consent`. Charters and grants are verified too. There are 88 lies, or 93 with distance.
- **So is some load:** distance, UUIDv7 keys, receivers that accept automatically, probes within one ledger, and a cheat that consents whatever it does. No limit or timing changed.
- **Four checks gave way to the documents.** An early escrow may have no incoming one, if it is refunded. It may stand beside a false letter, if nothing executes. A void alone may be `refunded`. An automatic receiver sends no accept.

Each seed ran once, on three to eight cores, but for 1457. Only 1457 stalled, for 9 s, and we did not judge it with that unexcused. Connectors lost 4 universal hops beyond their bounds in 1457, and 1 in 1459. *Early* counts honest hops that executed and were prepared before their connector could have seen the incoming escrow.

| Seed | Code | Run | Paid, refunded, refused | Paid with consents | Early | Paid automatically | Result |
|---|---|---|---|---|---|---|---|
| 1451 | 9f5d6a8 | `run.py` | 7,875, 1,959, 2,294 | 0 | 0 | 1,093 | Passed. |
| 1452 | 9f5d6a8 | `--distance 30`, near replicas | 7,032, 1,998, 3,248 | 221 | 194 | 932 | Passed. |
| 1453 | 9f5d6a8 | `--flood 10000` | 6,573, 12,023, 11,919 | 21 | 7 | 1,023 | Passed. |
| 1454 | 9f5d6a8 | `--distance 30 --cheat`, near replicas | 7,481, 3,016, 2,599 | 375 | | 1,050 | Passed. |
| 1455 | 02e7ea1 | `--distance 30 --cheat` | 7,398, 2,757, 2,265 | 1,841 | | 998 | Passed. |
| 1456 | 02e7ea1 | `peak.py`, small | 17,663, 2,057, 4,668 | 9 | | 2,421 | Passed. |
| 1457 | 20a4fa9 | `peak.py`, `meridian`, 1 | not judged | | | | The checker crashed: so many cuts at once made one filter too long for `tc`. Each now has its own. |
| 1457 | 1bd668f | `peak.py`, `meridian`, 1 | 73,427, 13,867, 11,111 | 397 | | 3,541 | No breach, but failed: one lie wanted a kind of payment that this workload lacks. The same record passes with that mended. |
| 1458 | 1bd668f | `--distance 30 --cheat` | 6,028, 3,415, 3,036 | 836 | 379 | 880 | Passed. |
| 1459 | 1bd668f | `--distance 30 --flood 10000` | 5,617, 6,804, 8,934 | 942 | 419 | 948 | Passed. |

- **Near replicas hid a plan.** With commits of 15 ms, no wallet locked every hop at once, since that saves under 20 ms. Replicas are now as far apart as regions. The records of 1452 and 1454 cannot be judged again, since *early* depends on that distance.
  The counts of early hops in 1454 and 1455 included the cheat's, and are left out. Few early hops are a first connector's (1 in 1458, and 7 in 1459), since the sender's commit here takes no longer than its reads. So locking every hop at once is tried only lightly.
- **It still sees real faults.** With `--traitors`, 86 payments split. One build had four planted bugs, unread. `fast-seal-of-a-quorum` failed `settled_by_proof` 1,544 times, `offer-without-consents` failed `offered_only_when_backed` 27 times,
  and `prompt-offered` failed `standing_consent`. **`refused-after-restart` was not caught** in those 40 s of faults: it needs a wallet to die after a `Lock` has left and before its own escrow commits.
- **Two mistakes of ours passed every check.** In the first trial of `peak.py`, nodes kept the directory that `relay init` had stored, and dialled past our filters. In that of `run.py`, wallets could not reach themselves, and refused every payment within one ledger.
  A lie that could not be written showed the second, so those corridors are now probed.
- **`refunded` says less than it did.** A restarted wallet gives that answer for orders that could never have locked money: 104 of them had `no_committee` in one short trial. The documents allow it.

## Protocol 2, again

Someone who had written none of it repeated the check after the last fixes, with the checker unchanged. **The small networks and all 19 attacks passed. `peak.py` on `meridian` failed, and that is not mended.**
Its 467 processes starve eight cores. Only limits on time broke: every check of money, outcomes and answers passed in every run, and every lie was caught.

| Seed | Code | Run | Paid | Result |
|---|---|---|---|---|
| 1471 | 7811194 | `run.py --distance 30 --cheat` | 7,750 | Passed. |
| 1472 | 7811194 | `peak.py`, small | 15,369 | Passed. |
| 1473, 1474 | 7811194 | `amnesia` and `cuts`, from `corridor` at 1 million an hour | all 83,334 | Passed. |
| 1481 | 06ed1cc | `run.py` | 7,518 | Passed. |
| 1482 | 06ed1cc | `run.py --flood 10000` | 7,678 | Passed. |
| 1483 | 06ed1cc | `run.py --distance 30 --cheat` | 6,672 | Passed. Of 823 early hops, 330 were a first connector's. |
| 1484 | 06ed1cc | `peak.py`, small | 16,776 | Passed. |
| 1487, 1486 | 06ed1cc | `amnesia` and `cuts`, as above | all 83,334 | Passed. |

These are `peak.py` on `meridian` at 1 million an hour. Seeds were repeated to find the cause, on machines that differed much in speed. *Stalled* is the checker's own time.

| Seed | Code | Stalled | Paid | Held too long | Left pending | Timely, unpaid | Unanswered by an automatic receiver | Not round a cut |
|---|---|---|---|---|---|---|---|---|
| 1475 | 1bd668f, before nodes were patient with pings | 27 s | 17,922 | 7,981 | 0 | 0 | 1 | 0 |
| 1475 | 7811194 | 24 s | 22,050 | 1,712 | 4 | 0 | 2 | 1 |
| 1475 | **06ed1cc** | 15 s | 23,142 | 2,991 | 16 | 0 | 2 | 2 |
| 1475 | The same, with at most 1 s of that patience | 25 s | 20,663 | 2,528 | 11 | 3 | 2 | 0 |
| 1475 | The same, with none | 25 s | 20,989 | 2,012 | 0 | 0 | 3 | 0 |
| 1485 | **06ed1cc** | 4 s | 30,598 | 5 | 2 | 2 | 0 | 0 |
| 1485 | With at most 1 s | 29 s | 18,894 | 4,295 | 21 | 0 | 2 | 0 |
| 1485 | With none | 2 s | 32,889 | 0 | 0 | 0 | 0 | 0 |

- **Patience with pings makes a real cut last.** A starved node adds up to 4 s to its wait (7d1118c). The logs show leaders turning 5 to 8 s after a cut. That explains the five late refunds of seed 1485, and the one unpaid signature that we traced.
- **Taking it out can be far worse under overload,** so it stays. At 6 million an hour on five cores, 06ed1cc left 4 and 6 timely signatures of 33,501 unpaid with seed 21, and 34 and 90 with seed 23. It broke nothing else.
  Without the patience there were 3,358 and 319 breaches with seed 21, and 39 and 43 with seed 23. A mend must tell a silent link from a slow one, perhaps by whether anything at all has arrived on it.
- **The thousands of late refunds are another matter.** In the run that we traced, most came 5 to 8 s after their deadlines, while the checker probed every corridor at once after the blackout. The older code was worse.
  We take that for want of CPU, but did not prove it, nor trace the payments left pending or unanswered. `peak.py` has not run on 32 cores with protocol 2.
- **Promise 10 is not checked here at all,** and promise 9 only against a cheating connector. `lab/attacks` and the simulator try the rest. lab/check/README.md lists what is not covered.

On 32 cores the same code (06ed1cc) passed `peak.py` on Meridian at 10 million an hour (seed 1437, with `--least 5`). It paid 8.9 million an hour under faults, and caught all 88 planted lies.
That does not clear the failures on eight cores.

# An independent trial of the kept log, the object store and the gateway

**The problem.** Three large changes came at once: [a replica keeps its log as its history](write-once.md), [archives and backups go to an object store](object-storage.md), and [a gateway speaks ISO 20022](iso-20022.md).
The independent check runs at 110 payments a second, at which no replica keeps its log, so it would have passed without meeting the first.

**What we did.** Someone who wrote none of it read the changes and the changed tests, and tried the product on real processes, with new seeds. No run lost or doubled money. The gateway gave three kinds of wrong answer, which are fixed. The last two runs of the check failed, though on no promise about money.

| Bug | Class | What |
|---|---|---|
| [4320](bugs/4320-an-enquiry-gets-an-incoming-status.md) | B | A request about a return that was never made got `ACSC`, which was its original's status. |
| [4321](bugs/4321-a-return-is-paid-after-it-was-called-unknown.md) | B | A return was paid after the gateway had said that it never would be. |
| [4322](bugs/4322-a-receivers-word-settles-a-payment.md) | B | A receiver's wallet could have the sending hub told that a refunded payment was settled. |

All three were found by reading, and then shown. Kills and restores found none of them. Each is a place where the gateway guessed: which payment a request means, or what another firm's reason implies.

## Making a light load keep its log

Some runs used a *small* build, which differs only in sizes, set by a Go overlay. It takes a checkpoint every 128 KB and not 4 MB, closes a segment at 256 KB, and has a notary set values apart from 600 bytes.
A minute then has about a hundred kept files on each replica, and many changes between the two ways of writing. With the usual sizes, a replica that is restarted every few seconds keeps none, so our first run of power cuts tested nothing new. We saw that only by counting the files.

## Runs

A power cut is an ext4 that is shut down without a flush. After each run, every account's statement was matched to the orders and the balances, the replicas' exports were compared, and some hundreds of earlier answers and receipts were read again and ordered again.

| Trial | Build | Result |
|---|---|---|
| Power cuts, kills, pauses and backups, of one, some or all replicas, with a horizon of 4 s. The second run took in notaries. | Small | 42 faults and backups in two runs. All 26,570 payments were right, and every archive verified. |
| The same, at 2,000 orders a second, with no horizon | Usual | 15 more. All 136,200 payments were right. |
| A flipped bit, a cut or a loss, in each kind of file: 14 cases | Small | A replica of three set its data aside and copied afresh, or needed nothing. For a lone one, `backup` and `restore` refused each case that mattered, and named the file. |
| Another program fills every replica's disk, and then the power fails | Small | No replica stopped, and nothing was lost. |
| An upgrade from f2ee2c13 after a power cut, with its archives and its backup; then a retention, with 14 power cuts aimed at folding; then every disk replaced | Both | Answers, receipts and statements were as before, at each step. |
| The only copy in SeaweedFS, which is slow, hangs, is down or cuts requests short, while replicas are killed as they upload | Small | Both archives verified. A ledger that was restored from the store alone had the same statements. |
| Then 12 objects are damaged or deleted, and then all | Small | Reads were right or `archived`, and the alarm named the cursors. No repeat moved money. |
| A surge of 108,900 orders, some sent twice and read meanwhile | Usual | All 61,259 that were taken were paid. None of the 47,641 that were only refused used up its key. |
| Gateways, wallets, ledgers, hubs and PostgreSQL are killed or frozen, and a database goes back twice | Usual | Of 1,447 UETRs none was paid twice or split, and both pools were exact. Two failures were not told to the hub until it asked. |
| 28 ways to save or spoil a pacs.008 | Usual | Each was paid, or refused with its cause. A repeat with `10.0` for `10.00` counts as other content, and a declaration of US-ASCII is refused. |

## The check of promises

These ran on ten cores, two or three at once, with 40 to 60 s of faults. Each run that reached its end also caught all the lies that were then written into its record.

| Run | Build | Commit | Seed | Result |
|---|---|---|---|---|
| `setbacks.py`, restoring from a live backup | Small | 5f08d6d6 | 4325 | Passed. |
| `run.py --standbys`, at the longest beat | Small | 9c2b3ae0 | 4322 | Passed. The slowest of 9 takeovers took 1.8 s. |
| `run.py --standbys --flood 10000` | Usual | 9c2b3ae0 | 4324 | Passed. The slowest of 14 took 1.2 s. |
| `operate.py` | Small | 9c2b3ae0 | 4326 | Passed. |
| `peak.py`, at 6.1 million an hour for 80 s, with power cuts, wrong clocks and a cheat | Usual | 89e1cbf1 | 4330 | **Failed** `busy_only_for_the_busy`, for 13,125 orders. Every other check passed, on 73,134 paid. |
| `run.py --standbys`, at the longest beat, beside that | Small | 89e1cbf1 | 4331 | **Failed** `busy_only_for_the_busy` for 1,392 orders, `every_payment_ends` for 37, and `nothing_stranded` for one. It was cut short before its lies and its takeovers were judged. |

The first failure looks like what [the journal on overload](overload.md) foresaw: in a true overload a wallet refuses before it has the 1,024 orders that the check requires. We read only the first of those refusals. Until the check or the wallet changes, `peak.py` is likely to fail at any such load.

In the second, messages took up to 1.7 s, and were beyond their bounds for 61 s, which can explain the late refunds. **Its refusals are not traced.** One wallet refused nearly everybody for 15 s, though new orders came to it at only some 22 a second.
That may be a return of [bug 209](bugs/209-starved-wallet-sheds-quiet-customers.md). Or it may be the new rule that a wallet which is behind refuses a surge at once, since that makes no exception for a light load. We did not compare it with the code from before.

**Not run:** the check on the very last commit, `ordeal.py`, `run.py --members` and `--distance`, `lab/attacks` and `lab/flood`. No fault was aimed at a connector that had yet to meet its partner, at a notary's backup in a store, or at a ledger's restore under a gateway. Nothing showed that a leader handed over because of a crowded machine.

## Tests that their authors changed

Most follow a type or a mechanism, and are as strict. The benchmark counts a linked log once, and what it writes as before. These ask for less than they did:

| Test | What it no longer requires | Why |
|---|---|---|
| A treasurer's life | That a payout's break from the disaster's own day ends without a repeat | The repeat is what ends it. |
| `surely_automatic`, in the check | That a choice from before a theft still accepts | A theft suspends it. |
| Bug 1080's | That a start reads no row which is in use | Only finished rows are shelved. |
| Bug 2828's | That two entries are found to contradict | It requires a doubt, and a command that fails. |
| Bug 3020's | That a thawed notary never takes its seat back | It may until it stands aside. The test now looks for a fork. |

## What it cost, and what we guessed wrong

- **A statement from a store takes about two requests for each row** of a busy ledger, once it outgrows the cache. One of 771 rows took 157 s, through a proxy that delayed each request, on a starved machine. Where 5 MB held the whole history, 703 rows took 196 requests and 0.4 s.
- We expected a volume to be sealed while the log still grew in one of its files, after a crash between a checkpoint and the next sync. The one kill that we aimed there did not show it, and nor did the power cuts. By the code it needs an outage longer than the horizon as well.
- The check's first run shared three cores with a load of over 100. The checker itself stalled for 8 s, so it failed, with escrows settled late and two notaries that it was too slow to ask again. It showed no breach about money.
- The check reads `relay.proto`, and stops at a field that is not there. Two runs were lost to a schema that had not been regenerated.

## Two tests that CI failed

- `TestAKeyWhoseConnectorsLockedEarlyWithNoStubDoesNotPayAgain` failed in its set-up, since one sync of 25 to 100 ms fell under the 30 that makes a ledger list a delay. Its syncs now take 30 to 120 ms. A second reader found its assertions unchanged.
- `TestAQuoteKeepsToTheLimitsOfAConnectorThatIsDown` failed once, with `unavailable` in place of the limit's own refusal. The wallet had run for under a second, and its one write probably held only hearsay. The test now waits for the limit to be saved, and a second reader found it as strict.
  A wallet saves limits up to a second late, or a minute for a connector that it keeps no link to, and not when it stops. Newer hearsay can also erase the saved limits, so the test could still fail so.

That reader also found the unit test of bug 2828 looser by itself, and its sibling on real processes to make up for that. Neither runs the remedy that the message names.

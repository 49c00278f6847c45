# The checks that had been loosened

**Problem.** A review of 4ac16274 listed each check that had been loosened or moved out of CI, most of them just after a failure. The fixes since then added more.
An excuse may hide a broken promise, so a reader who had written none of them went through them all.

**Decision.** An excuse stays only if the old check asked for something that is not promised, or if it names an open bug. Narrowing them found no new bug in the nodes. It did find three tests that would not have noticed their bugs' return.

## The outside checks

| Check | What it excused | What it came to |
|---|---|---|
| `paid_stays_paid` | Any universal payment in the last 2 s before its receiver's wallet died with its ledger | **Narrowed** to open bug 2684: its spare signature was still on the wire, which is 100 ms, or its origin failed too. |
| The same | `pending` for a repeat before the ledger opens | Kept. Promise 11 gives `paid` once the ledger has reconciled, and `pending` is no final answer. Each such key is repeated afterwards. |
| `books_agree` | Any change between `refunded` and `refused` in a run with a restore | **Narrowed** to open bug 2763 by a new check, `unpaid_ends_alike`. The first word must have been lost with the sender's ledger, and an order that dates from before the restore stays `refunded` (2409). |
| `settled_by_proof` | Execution after expiry, for a hop that a restore froze or lost | Kept. Promise 11 requires it, and the signature is still checked. |
| `never_back_unannounced` | Replicas with empty disks that exit, in place of saying why at `/readyz` | **Narrowed** to a lone replica. The comment said so, and the code allowed any number. |
| `auto_prefers_atomic` | A universal payment within one ledger, while its wallet may lack its notaries | Kept, as the product's own rule (P22). Every fault that it counts ends or stalls the wallet's links. The rule has a price: open bugs 2685 and 2720 touch only universal payments. |
| `told_the_truth` | `pending` with no ID or hops | As strict. It is true of an order that is saved with no route, which must then end. |
| `safe_gap` | A gap that is two commits shorter | As strict. Reads of executions no longer wait for a commit. `TestTheGapCoversEveryDelayAtItsBound` shows that the rest is enough. |
| `commands_work` | `not_found` for a break that has mended | As strict. The break must have left the list, and `breaks_match_accounts` still finds any connector that is short. |
| `run.py --standbys` | Any takeover, as a restart | **Narrowed** to those that follow a fault of the pair or of its ledgers, or a slow machine. |
| `cheat.py` | Any letter with a false commitment | **Restored.** It fails the run, unless a cheat paid that hop. |
| `bench --cut` | `timely_unpaid` while the receiver's wallet was out | As strict. It is the audit's rule 6 for a fault that is made from outside, and another machine's fault excuses nothing. |
| `setbacks.py --only restore:B+C:2` | | It was already back in CI. |

`--cheat` passed 3 runs of 3, and a live restore 4 of 4, with up to three networks on four cores. Both are for CI again. With four networks and a build on those cores, every run failed, saying that its checker had stalled.
Two of those runs also had breaches: a connector that was late to be ready, orders that were turned away as `busy`, and three for `refused_locks_nothing`. We traced one of the last, and the check was wrong.
Since 2409, an order with no time that comes after its deadline is `refunded` on a restored ledger. The check now allows just that.

## The simulator and the rest

| Check | What it came to |
|---|---|
| An unused cursor | As strict. It is allowed only as a ledger's last, after a payment between two customers, and if an export finds nothing beyond. |
| A loss reported up to 1 s late | As strict. No time is promised, and the report must still come. |
| The paused sender in the story `backlog` | As strict. It no longer allows a second refusal. |
| An order that waits behind a `blocked` break | Kept. It waits only until the operator settles, as the guide says, and must then end. |
| An unproven break that is dismissed if its connector is gone | Kept. That is the guide's advice, and promise 11's limit for a connector that stays away. |
| A false report of a loss | The excuse had been undone, and bug 1003 is fixed. |
| `bench`'s tickets, and `lab/cost`'s budget of digests | They bear on speed, and on no promise. Compare a rate with 701b10d5's only under `--by-id`. |
| `TestAnAcceptanceForABillDoesNotWaitForALongRound` | It is the marked test of open bug 1101. |
| `settle --all`, bug 1255 | It has `TestSettleAllPaysNoBreakThatAConnectorHasMadeUp`, which runs the command in CI. |
| Spare signatures in random seeds | **Dropped in two seeds of five,** so that an origin cannot cover for a connector. Runs with a restore keep them, since they need them. |
| `lab/life`, bug 2720 | **Narrowed** to open bug 2991. A payment may lapse only if its wallet has lost its disks, or may be late: it was started or taken over during the restore, or the ledger was killed again. |
| `lab/life`, losses | **Bounded.** A refunded payment may reach its receiver only at a restore, and the suspense account may pay for nothing else. Conservation then fixes what the connector has. |
| `lab/life`, webhooks | **Narrowed.** A second ID for `paid` needs a second payment ID. |
| `lab/life`, bug 2597 | Kept, and still wider than its bug. Only their own tests guard 2767, 2774 and 2778. |
| Bug 2686's test | **Narrowed.** Each case has one right code, and four of the six must be `declined`. |
| `TestAHopOnALedgerWhoseTimeLagsIsFound` | As strict for its bug. It no longer asks that ledgers whose clocks are 3 minutes out pay within 2.5 s, which is not promised. |
| The audit's unread checks (1fa04182) | As strict. Whatever it no longer calls a breach comes with `held_too_long`, `unanswered` or an unread check, so no run passes that failed before. |

## Thefts in CI

A theft on real processes succeeds on a slow enough machine, as promise 2 allows. Generous bounds would have made the attacks harmless, so we wrote them again for the simulator, whose machines have a fixed speed.
The real ones stay in `lab/long`. They alone cover sockets, the second connection and slow lines.

| On virtual time | Stands for | It fails if |
|---|---|---|
| `TestManyMembersClaimsRobNoConnector` | `TestManyMembersRobAConnector` | A replica does not favour those whose escrows fall due. |
| `TestJunkThatIsHeldRobsNoConnectorThatRestarts` | `TestAMemberRobsAConnectorThatRestarts` | The connector reads no executions, and streams have no window. |
| `TestJunkThatExpiresBeforeAClaimRobsNoConnector` | `TestAMemberRobsAConnector`, and the same across a failover | The same, but only across the failover, and only as a late claim. |
| `TestTwoAccountsFloodsFrameNoConnector` | `TestTwoAccountsCannotFrameAConnector`, which has moved to `lab/long` | A wallet holds a refusal against the connector. To undo the original fix did not make it fail, since too little of the dust gets locked. |

**What failed.** With 32 members and 2,000 cents, equal turns were enough, and the first test passed without the defence. It now has 64 and 4,000. Either of the two defences against junk is enough by itself.

## Planted bugs that were missed

`lab/sim/bugs/check` had come to miss five.

| Bug | Why | Now |
|---|---|---|
| `amount-unchecked` | An abridged letter's digest checks the amount too. | The patch abridges none. |
| `silent-link` | Links are also sounded from time to time. | The patch stops both, and the story `standby` loses money. |
| `route-forgotten` | Since bug 2, its story's escrow is not handed back before the sender looks. | A story in `framing` looks after the expiry. |
| `retry-unchecked` | We could not get a wallet that had lost its disk to call a paid payment withdrawn. | A story in `rare` has it say so. |
| `resume-from-present` | It took 5,826 seeds even at first. | Its patch names the packages whose tests must catch it. The simulator still does not. |

## Tests that had not been seen to fail

We undid each fix, and ran its test.

| Bug | Without the fix |
|---|---|
| 1255, 2741, 2811, 2813, 2823, 2847 | The test fails. |
| 2358 | **It passes,** as did the finding's script, since a node also reads its key file when it hears of its new key. It fails once both are undone. Two attempts at a test of the fix alone failed: one hung under load, and one passed without it. |
| 2306 | Its test never ran the command that had the bug. `TestSettingAFeeUndoesNoOtherClerksChange` does, and fails. |
| 2656 | Its test never reloaded a wallet. `TestAReloadHasAWalletBelieveAnothersCertificate` does, and fails. |
| 2666 | Its test fails for wrong arithmetic, but never had a payment leave marks. `TestAReturnThatEndsABackupDoesNotBlockTheNext` does, and fails. |

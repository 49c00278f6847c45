# Three tiers of tests

**The problem.** `go test ./...` took 12 minutes on two cores, and CI 23 on 32. Verdicts that rest on the machine's speed were mixed with those that do not,
so CI gave every command eight cores, and ran four at a time. Three checks failed for a mere refactoring: planted patches had to apply, a fixed bug's test had to keep its name,
and each open bug's test had to fail. One test had failed on a port that was in use.

**The decision.** A test says which tier it is in, by one call in its own body. `.ci/run` and `lab/long` are lists of jobs, each with a number of cores, and one small program runs them.
[docs/testing.md](../docs/testing.md) has the rules. No limit, seed or workload of any test was changed, and no test was deleted.

| `go test ./...` on two cores, once compiled | Wall time | CPU |
|---|---|---|
| Before | 12 min | |
| Tests of over 2.6 s, or 4.5 s of CPU, are marked | 4 min 4 s | 370 s |
| Those of over 1.5 s too | not timed, since one package hung for another reason | 284 s |
| An hour later, with the tests of eras, rows, reconciling and membership | 3 min 31 s | 345 s |

Other programs kept the rest of the machine busy in all three runs. In the last, `TestStories` failed on one line of `backlog`, where a retry falls at the very moment of healing. Almost any change moves that line.

## How the tests were sorted

We ran each of the 1,650 tests in a process of its own, and took its wall time and CPU time. None failed, though the machine was overloaded. Of those outside `lab/attacks`, 1,408 took under 1.5 s each, and 200 s of CPU together.

- **By cost,** for `slow.Test`. The stories, the fixed seeds, the doctored histories, `TestNothingConfirmedIsLost`, the demo and `TestEveryKindOfNodeComesBack` stay in the first tier whatever they cost.
- **By reading,** for `slow.Timed`. A test is timed if it fails when something takes over a few seconds of real time. That is 14 tests outside `lab/attacks`, and two of those had been in `go test ./...`:
  `TestASignatureThatReachesBusyMembersInTimeExecutes` and `TestABusyAccountDoesNotHoldUpTheReadingOfAnIdleOne`. Limits in simulated time do not count.
- **Of the attacks, 15 stay in CI:** those that forge, replay, steal a key or wake an old process. The others race a claim or a refund against a flood. Even where they report a theft, their verdict rests on who gets the CPU, so they are timed.

Reading can miss a test that rests on speed, and a few in CI wait 5 to 30 s for something that takes milliseconds. We have not run the first two tiers on a starved machine to look for more.

## Options

| Option | Why not |
|---|---|
| Build tags | `go vet` and editors stop seeing the file, and a file often holds tests of two tiers. |
| `-short` | It gives two tiers, and the default is the long one. |
| A list of names in a file | A renamed test falls out of its tier in silence. |
| A mark in a helper, as the attacks had | No tool can tell which tests it skips. `lab/tiers` now refuses one, in a test of the first tier. |
| One job for each package | The longest package sets the time. A job for each test costs a second or two of linking, and its line can be pasted into a shell. |
| The race detector on every slow test | The slow tests that had never had it take over 800 s of CPU without it, and it costs five to ten times that. So those of over 10 s are `slow.Heavy`. The other 33 now have it, and passed. |

A wrong guess: we first let `slow.Wanted` follow `RELAY_SLOW` alone. A test that is slow with 12 seeds and wants 100 in CI would then have run all 100 under the race detector. It is now false there.

## Ports

We did not catch the failure again, so these causes are from reading. All three are closed.

1. **`relay init` lets go of its ports when it ends,** and the test starts the nodes later. Any other test could take the block meanwhile. In `lab/e2e` and the Python connector's test, each network now gets a block that the test holds.
2. **The guides' test listened on all 64 ports of a block to see if they were free,** even after the first had shown that the block was another test's. That could keep the other's node out.
3. **A port was tried by listening on it.** A child that is being started holds a copy of every socket until it calls `exec`, so the port could outlive its closing. It is now tried by binding alone, which keeps nobody out.

A network namespace for each test would be simpler, but needs privileges that a contributor may lack, and Linux.

## What is not measured

`lab/long` has not been timed as a whole. The attacks took 2,100 s one after another, which is under 9 minutes on four sets of eight cores.
A planted bug of the consensus adversary runs all its 1,000 schedules, and one had not ended after 290 s on two cores. If `lab/long` is too long, have those stop at the first breach.

## The first runs

`.ci/run` took 14 minutes at c3d76286, on 32 cores that other programs were using too. Its jobs add up to 12.4 minutes of the whole machine, which is just over the aim of 12.
One job failed there, a test that asked a replica for its status before that had started. In two earlier runs that were far more crowded, a partition came too late to drop a packet in `TestPromisesHoldUnderCrashesAndBadNetworks`, and `known.py` stalled past its own limit. So those two still rest on speed.

`lab/long` ran only in part, at c6fe6549.

| Part | Result |
|---|---|
| `timed` | 53 of 54 jobs ran, in 17 minutes on 24 cores, and 51 passed. One failed because its set-up did not found its ledger, and passes now that it does. One lost a claim on a line that slowed to 200 kbit/s, which is [bug 1305](bugs/1305-line-collapses-in-use.md). |
| `bugs` | The 38 tests that are marked as always failing did fail. Those that fail only sometimes were not run. |
| `planted` | Three were run, and were caught. [Eight more](replaced-tests.md) had been run by hand. |
| `seeds` | Not run. |

## After the new data path

| Run | Result |
|---|---|
| `.ci/run` at 3dcc3236, on a machine with four times its load | 17 jobs failed. Three were the outside check, since a stream had begun to hide records. Three hung, and one more was stopped as too slow. The quick tier had caught only an import. |
| `.ci/run` at d4e9a088, likewise crowded | One build lost a file from its cache. The restore of an old backup hung, which 9b7cb3c4 mended, and the run was stopped there. |
| `lab/long timed` at 221504a7, on a machine with twice its load | 55 of 57 passed. In `TestDustThroughAConnectorDelaysNobody` and `TestMadeUpPaymentsDelayNobody`, a tenth of the payments took 1.1 to 1.6 s. |
| Those two at 848e7d36, on cores that were nearly quiet | Both passed, with no payment over 0.8 s. The load is the likely cause, but the pace of rounds had changed in between too. |

Each role had landed after its own packages' tests and the simulator's. That was too little: the slow tests of restores and the outside check should run before a change to a stream or to reconciling lands.

### With the horizon, standbys and the throttle

All these shared their machine with builds and other networks.

| Run | Result |
|---|---|
| `.ci/run` at fa57fc8f | 15 jobs failed. Five of them ran while one network of 808 processes stalled the machine. One found a record that was filed twice after the horizon. |
| `.ci/run`, 45 minutes later | `examples/firm/run` hung, and the list of bugs was out of date. |
| `.ci/run`, 40 minutes after that | Two tests of the upgrade found their ports taken. **The firm's example used the same ones.** We had put the earlier hang down to a second copy of the example, which was wrong. |
| `lab/long timed` at a82c57eb | 58 of 61 passed. Two attacks on a lone replica failed in their set-up, and passed on quieter cores. `TestMadeUpPaymentsDelayNobody` failed there too ([bug 1006](bugs/1006-refunds-are-late-on-a-crowded-machine.md)). |
| `lab/long seeds` at 519dc72a | 6 of 18,000 seeds failed. Three were the audit's, which did not know of the cursor that is now left unused. Three are [bug 1005](bugs/1005-a-forgotten-claim-is-called-a-loss.md). |
| `lab/long bugs` | 28 of 29 were as marked. Bug 887's test no longer reached its bound, and is mended. |
| `lab/long planted` | It was stopped after two, which were caught. |

## The simulator's constructors

The simulator built wallets, connectors and notaries with `New`, and so skipped all that their programs then recall from the data folder: penalties, listings, ledgers' heads, parties' records, seats.
Each role now has `Open`, which the program and the simulator both call. To give a simulated wallet a disk that survives would have made the old tests easier, since they lost everything at each crash.
So stories, and seeds with even numbers, still do, and odd seeds keep the folder as the crash left it. 200 new seeds of each of four kinds passed. One story lost a line, a retry that falls at the moment of healing.
What stands round a wallet's core is still not simulated: its HTTP server, webhooks and Open Payments.

## A mark between quick and slow

`go test ./...` had grown to about 11 minutes on two cores. Run each in its own process, its 3,068 tests took some 750 s of CPU beyond starting, a third of that in `lab/sim`.
No few tests were to blame: the dearest took 24 s, and 382 took over half a second. **Linking the 126 test programs takes another 230 s of CPU,** or two of the five minutes, whatever runs.

| `go test -count=1 ./...` on two cores, once compiled | Wall time | CPU |
|---|---|---|
| No test runs | 2 min 1 s | 229 s |
| 316 tests are marked: those of over 0.6 s of CPU, or that wait for about a second | 5 min 6 s | 504 s |
| 139 more, which took over 0.55 s in that run | 4 min 25 s | 456 s |

Each is one run, and other programs kept the rest of the machine busy. The stories, the fixed seeds, the doctored histories, the budgets of cost, `TestNothingConfirmedIsLost`, the demo and `TestEveryKindOfNodeComesBack` stay in.

`slow.Test` would have given each a job in CI, at about 6 s of linking on two cores: nearly three minutes of the whole machine. They would also have run only with the race detector.
So they are `slow.Medium`, which CI runs with their packages, exactly as before. `lab/tiers/setup` turns it on, so no list of jobs can forget to. A test that is named with `-run` always runs, so the commands in bugs' pages still work.

The last run of CI ended on a job of 458 s that had started late, since jobs were in the order of their folders. Those of `lab/` now start first.

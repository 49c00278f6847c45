# 7000. On a starved machine, six power cuts in a row become one outage that outlasts a deadline, and timely acceptances are refunded

- State: open
- Class: E
- Family: faults
- Takes: every notary losing power six times, under the race detector on half a core
- Found by: a review
- Tests: `TestTornDisksLoseNothingOnAStarvedMachine`

**How it shows.** `TestNothingIsLostWhenEveryDiskIsTornAtOnce` cuts the power of eleven nodes six times, 2.5 s apart, and its payments have 30 s. On a starved machine it fails with `timely_unpaid`. We ran its workload with the race detector, on a busy machine:

| CPU | Runs | The last cut came at | p99 | Result |
|---|---|---|---|---|
| Two cores, as in CI | 2 | 14 s, on time | 8.0 and 13.7 s | Passed |
| One core | 2 | 14 s, in the one that we read | 28.2 and 29.2 s | Passed |
| Half a core | 2 | 22 s, in the one that failed | 35.5 and 35.7 s | One failed, with 1 unpaid |
| A third of a core | 3 | | 55 s | At least two failed, with 4 and 7 |

Without the race detector, on two cores, p99 is 1.5 s.

**Cause.** The payments that go unpaid were accepted just before the first cut, and no quorum of notaries is up again until after their deadline. In the failure that we read, the notaries had caught up at 32.1 s.
The injector makes a cut only when every process has confirmed its orders, which one does after its libraries' initialisation and the reading of its configuration. Once that takes over 2.5 s, each cut waits for the last restart, and the outage is six of those and one whole restart.

No timer of ours is in that time. The core is busy throughout, and a profile is flat:

| Share of the CPU in a restart that is cut short | Replica | Notary |
|---|---|---|
| Initialising packages, almost all of them libraries | 52% | 19% |
| Reading the directory | 11% | 4% |
| TLS handshakes | It gets no further. | 9% |
| Opening Pebble, and its first flush | | 8% |
| The core | | 14% |

Most of the rest is the runtime and the race detector. Of the initialisation, 44% is CometBFT's registering of its protobuf files, which has no switch.

**A wrong guess.** We first took p99 for the margin, since it comes so near to 30 s. It is not. On one core the notaries are back at 18 s and the ledgers at 21 s, and the machine is then idle until 31 s.
That is the [connectors' pause](../../docs/liquidity.md) after a ledger has answered beyond its bounds, which is as long as those bounds: 10 s with this test's, and 1.9 s with the usual ones. Orders wait through it with nothing locked, so it leaves no acceptance unpaid.

**What we turned down.**
- To end that pause would take 10 s off p99 and prevent no failure. It also guards connectors' money against a second outage just after the first.
- To spare atomic payments the pause, wallets would have to be told of it by mode. `Room` cannot say that of the ledger on which a connector is paid.
- To read the directory in one pass and compile our regular expressions lazily would save under 7% of a replica's start.

**What would fix it.** The test passes with one core, and not with half of one. Either the injector does not wait for a process that has yet to open its disk, so that the cuts keep to their times, or each cut waits for a payment since the last. Both change a fault test's timing, and so need an independent check.

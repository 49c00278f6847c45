# Demoting a silent replica

A starting replica had to hear from every peer, so with one of three gone, each later restart stopped the ledger until an operator vouched ([bug 312](bugs/312-restart-while-one-is-down.md)).
A minute of that cost connectors money. Now a leader demotes a replica that has been silent for 6 s, by a record in the log, and a survey may skip it. **Raft's quorum never changes:** it stays a majority of all the replicas,
and a demoted one is just not counted. [docs/ledger.md](../docs/ledger.md#a-replica-that-is-gone) has the rules.

These are real processes, with 200 payments a second offered between two ledgers, half of them universal. One replica of each ledger went for good, one killed and one frozen. From 10 s later each survivor was killed, and then stopped, in turn.

| Replicas | Restarts | The ledger served again, after the start | Paid | Failed |
|---|---|---|---|---|
| 3, before | | never, without a vouch | | |
| 3 | 8 | 93 to 366 ms | 6,271 | 0 |
| 5 | 16 | 1 to 63 ms | 6,336 | 0 |

That is the first run of `TestALedgerOutlivesALostReplicaUnderLoad`, on four cores of a busy machine. The second, with the longer gaps described below, paid 13,131 and failed none. The first row is from the bug's page.

## What no rule can do

The plan had one more rule. If Z is cut off and demoted, and X dies as the cut heals, Y and Z are a sound majority, and used to serve. Y was in every commit, so the plan let it put Z in X's place.
That loses data. Compare two runs, in both of which X and Y have committed Z's demotion.

1. Z has gone for good. Y is killed, is away for a while, and starts on its own disk. It asks X, and the two go on. This is the purpose of the whole design.
2. X is cut off. Y takes Z in its place, and they confirm a transfer. Z is cut off. Y is killed, and starts on a backup from before the swap. It asks X.

Y reads the same bytes in both, and X has heard the same. So they go on in the second run too, and lose the transfer, though only one disk is old. The model finds it with `-DSWAP`, in twelve steps:

| Step | Y | X | Z |
|---|---|---|---|
| 1 to 3 | writes and commits "Z is demoted" | acknowledges | |
| 4 to 6 | writes and commits "X is demoted, and Z votes" | | acknowledges |
| 7 | restarts, with only the first record | | |
| 8, 9 | surveys X, skips Z, and rejoins | answers | |
| 10 to 12 | votes, and acknowledges | is elected, and commits in place of the second record | |

So a ledger can have unattended restarts beside a lost replica, or the swap, and not both. We kept the restarts. A replica stays lost for days, and any restart in that time meets the first case. The second needs two of three to be out at once,
one of them for over 6 s. **This is the one case in which the ledger served before, and now waits.** It says within 3 s that it needs X or a vouch, and a vouched Y then counts Z until it has promoted it. [Registrars](registrars.md) have since ended that wait.

We looked for a way to have both, and built none of these:

| Idea | Why not |
|---|---|
| Swap only if X's port refuses connections | A firewall or a proxy refuses in the same way, while X lives. |
| Let X's word count only if it saw Y's process die | The same, and a power cut of Y would again need a vouch. |
| Keep a counter in `/dev/shm`, which a restored disk does not roll back | It is sound, but is lost at a reboot and in a new container, which are the usual restarts. |
| Let X's word lapse after ten minutes, and swap only after that | It rests on clocks across pauses, and trades this case for "Y was away for ten minutes". |

Two cases of bug 312's own proof remain as well: a restart before the demotion is committed, and a replica that never returns from a power cut of all. They raise the same alert.

## Why not etcd's changes of membership

The plan was to make the silent replica a learner. etcd raft then shrinks the quorum, and changes membership when an entry is *applied*, which after a restart can be long ago. With five replicas, two demotions would leave a quorum of two, and
two old disks would lose a commit (`QUORUM_OF_VOTERS`). Instead raft is told of all the replicas, always, and `replication` drops a demoted one's answers before raft sees them.
Raft's own safety then needs no new argument, since fewer majorities are used and no new ones. Five can go down to three, where the plan had four.

It also changed when to promote. A learner is promoted after it has caught up, because it enlarges the quorum. Here it does not, so it is promoted as soon as it answers a survey, even while it copies.
That matters: until the promotion the ledger cannot spare X, and a copy can take minutes.

## The model

`lab/models/roster.pml` is a second file, since `restart.pml` has one entry in a term and is already near its limit with three replicas. Each of these variants loses a commit:

| Variant | What it breaks |
|---|---|
| `SKIP_ANY` | A survey skips a replica that was not demoted. This is the old disk of bug 312. |
| `SKIP_ONCE_APPENDED`, `SKIP_UNTIL_COMMITTED` | A survey believes a demotion too early, or a promotion too late. |
| `OWN_ROSTER` | A survey goes by its own disk's roster. |
| `OBEY_DEMOTION_LATE`, `OBEY_PROMOTION_EARLY`, `COUNT_THE_DEMOTED`, `AWAY_MAY_STAND` | A demoted replica takes part in a commit that a survey could skip. |
| `MANY_AT_ONCE` | A second record is proposed before the first is committed. |
| `NO_GOSSIP` | A promoted replica was never told of a successor, and votes with the old process. So Raft's messages now carry all incarnations. |
| `NO_WORD` | One of two voters moves without the operator's word: see [bound disks](bound-disks.md). |

The searches that hold in CI have 0.4 to 2.3 million states. Five replicas are searched only with each election and survey as one step, and with three entries.

Our wrong guesses, in order:

- We first asked for the operator's word only if the demoted replica was *silent* when a disk moved. A twin has the old roster whether or not that one answers, so the roster decides.
- The model then failed twice more, and was wrong both times. It let a successor on a stale copy and a lost disk count as one fault, and let an old disk keep a record while it forgot an incarnation that had been synced before it.
- The first `SWAP` believed its record before it was committed, and so failed for a reason that proved nothing.
- A vouch that overruled demotions lasted until that replica led. If another led, it lasted for ever.
- On an idle ledger we counted silence from the last acknowledgement, so a replica was demoted after 4.3 s. A log of real processes showed that.

## The tests

We broke the code in twelve ways, one at a time. The stories in `roster_test.go` and the tests of copying caught eight, and we added a story or an assertion for each of the other four.
The seeded test, `TestNothingConfirmedIsLostAsVotersComeAndGo`, passed 200 seeds, and caught only one of the twelve in its default seeds. As with [the restart rule](restart-rule.md), the stories and the model carry the weight.

`TestALedgerOutlastsARestartWhileAReplicaIsDown` now waits 10 s before its restart. The tests of running beside an earlier release went with that code: those in `canary_test.go`, of skips beside such a replica, and of founders taken during an upgrade.
`lab/upgrade` opens those releases' folders instead.

## The longer failover

With two voters, a restart is an outage, which a connector's gap must cover. A ledger's bounds are signed by an offline key, so it cannot publish new ones by itself. Its leader sets `Leading.Fragile` instead, which means 5 s more.
Connectors then list longer gaps at once, and wallets learn those as they learn any price. It is a flag and not a number, and it lasts a minute after it is withdrawn, so a lying ledger can neither stretch a connector's searches nor make it sign listings all day.

At first a connector also *required* the longer gap at once. It then handed back the payments that were under way, and their wallets blamed it. Our test under load missed that, twice, and the test of the guides showed it in one run of six.
Now it takes the old gap for 2 s more.

We rejected stopping the ledger's clock during an outage, since a longer life for an outgoing escrow is just what robs its connector. To refuse universal payments while fragile would be safe, and would fail half the traffic for days.
What is left: an outage of over 5 s, and an escrow from before the demotion that is still waiting for its receiver. Both are beyond the bounds under which the money was locked. The Python connector ignores the flag.

## For adding and removing replicas

A record holds the whole roster: each member's ID, name, role and whether it is demoted. The roles are voter, learner, and the two halves of a joint configuration. This release writes only voters, and stops at any other record as too new.
A planned stop can be a demotion that the replica asks for, and needs no new field. What must change then is code: `Group.peer` and the census take IDs for places, raft is given a fixed `ConfState`, and the digests of genesis and of keys cover the list of replicas.

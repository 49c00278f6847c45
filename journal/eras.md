# Eras: a ledger never goes back unannounced

**The problem.** A ledger's history had no name. Old disks, empty disks, a vouch and a restart all looked alike to its replicas, so wallets and connectors guessed from jumps of the cursor that it had gone back.
Empty folders started it from genesis, and a used key paid twice while every check said that all was well.

**The decision.** A ledger founds itself only on a mark. Its callers remember its *heads*, and show them to each leader. One that is shown a signed head which it lacks stops, until `relay ledger restore` begins an *era* that declares the loss.
A head names the log by a random number for each leader's term (its *reign*), together with a running hash that is checked only for recent entries. [docs/ledger.md](../docs/ledger.md#eras-and-heads) has the rules.

| A head names the log by | Old disks, at any later time | A machine put back with its memory | State, after compaction | On the data path |
|---|---|---|---|---|
| Term and index | Missed: old disks use the same terms again | Missed | None | Nothing |
| A running hash alone | Caught only if the hash of that very entry is kept | The same | 8 bytes an entry for ever: 170 MB a day at 250 entries a second | A hash of each entry |
| A reign alone | Caught | Missed once the log has regrown, since the reign goes on | 70 bytes an election | 10 bytes an entry |
| **Both** | **Caught** | **Caught if shown within 32,768 entries** | 70 bytes an election, and at most 1 MB in memory | Both: the hash runs at 17 GB/s |

The sizes are sums. The hash was measured by `BenchmarkNote`, on entries of 64 KB.

## Why both

To check *any* old head exactly, a ledger must keep something for every point at which its history could have forked. With disks alone that is each change of leader, since a start always brings an election. With memory it is every entry, and the leader gets no sign of it.
So no bounded state is exact for that case. But such a leader has lost all its links, so every live member shows its head within a second or two, and a short ring of hashes is enough for them.
What is left is a fork within one reign whose only witnesses stay away for over two minutes at full load.

Options that were weighed and not built:

- **Hashes at marks, thinned with age.** A head would be checked only up to the last mark before it, and what is lost is usually just after one.
- **A new reign after each pause.** It needs the clock to jump, and a guest that is resumed may not see that. It is also one more guess.
- **A new reign whenever a member links.** Any member could then fill the table.
- **SHA-256.** Replicas trust each other, and only the ledger checks the sum, so a head is protected by its signature and xxHash is enough.

The reign is in every entry, and not in an entry of its own, which would have added a commit to each failover.

## What it costs

| | |
|---|---|
| A failover | No round trip: the `Witness` goes ahead of the repeated requests on the same link. |
| Each round in which a caller is told something new | One more message of about 60 bytes, in the same write. |
| Signatures | A leader makes one a second. Members check none, and a leader only those of heads that it lacks. |
| A member's disk | One small synced file every 5 s, in a job that nothing waits for. |
| A start of every replica, with the wallet or a connector down | New work waits 0.5 to 1.5 s. |

We ran `relay-lab bench tiny --seed 1 --rate 720000 --seconds 10` in turns, on four cores of a busy machine, with the commit that brought heads and the one before it. Any cost is within the noise of three pairs.
That commit sent signed heads only to callers that had been told something. They now go to every watcher, which was not measured.

| | CPU, ms a payment | p50, ms |
|---|---|---|
| Without heads | 13.6, 13.4, 13.6 | 51, 47, 115 |
| With them | 13.0, 14.2, 14.1 | 43, 53, 66 |

## Smaller decisions

**A leader does not hold a caller's requests while it judges.** It has every committed entry when it announces itself, so a head that it lacks now it will always lack, unless it has been deposed. It drops the requests, and answers after a barrier.
The wait for witnesses has no queue either. The leader ignores a request, and sends `Leading` again, which already means "repeat everything".

**Claims do not wait for witnesses.** Otherwise one connector that is down would eat into the time that another has to claim. A claim carries only a signature that exists, so it does no harm on disks that have gone back.

**The first era goes through the log,** also after an upgrade. The alternative was for the migration to derive one from the genesis, but then a ledger that was founded again would have the same ID.

**A stop is a log entry,** and not a file. So every replica has it, a snapshot copies it, and the right disks, which do not have it, can simply be put back.

**The tail is kept.** The last entries of a replica's log may never have been committed, and another leader may have used their cursors. To drop them could lose what was confirmed, and to renumber them would give a confirmed payment a second `webhook-id`.
So an era has both `kept` and `last`. Each entry carries its leader's committed index, which usually makes the doubt one entry long. It was a fixed minute before.

**A backup of an abandoned era** cannot be told by its own bytes. If the later era's disks are gone too, only members know, so a signed head carries the last eight restores. We first had only the check among the folders given, which misses just the case that matters.
The same backup may be restored twice, and a stopped ledger may be restored from its own disk, so there is always a way on.

**Old log entries** are converted to the one new form, and a `Restored` entry becomes a floor under the cursor in the batch that followed it. The migration follows the time in the log from the checkpoint, so the floor is the same whatever a replica had checkpointed.
The old record of skips is dropped, since replicas could differ in it. A skip that was still due at the upgrade is not made. That takes a replicated ledger that was restored under the old release, and that no wallet has linked to since.

## Wrong guesses

- The wait was first a fixed 1.5 s, also at a first start. That broke the one second within which a lone replica must serve after a long time down, and slowed every new network. It now follows the ledger's own `message_ms`, and a first start has none.
- The window first ended at the operator's clock. A ledger whose log was two hours ahead, after `--clock-is-right`, then stopped after every second restore, since its lost heads were dated beyond the window. It now ends at the later of the two times.
- We meant to lift an era's cursors for any lost head, however late it came. But a reader that has a cursor beyond the ledger's is sent back anyway, and after a lift it would not be. So only heads that come before the era serves count.
- Signed heads first went only to callers that had been told something. But a wallet is likely to go back together with its ledger, and then nobody remembered the payments between its customers.
- The first rule for an abandoned era looked only for changes that it had given up. `TestNoLossGoesUndeclaredAndThereIsAlwaysAWayOut` puts back and restores disks at random, and passed 200 seeds. In 1,500 it found one, 1279, in which an era had widened its window for a late witness, and the next restore went back to the narrow one.
  The witness had moved on, so nobody asked about its first loss again. Now a ledger must declare the start of each window in a signed head's eras. All 1,500 then passed.

## On real processes

`TestDisksThatArePutBackWithoutAWordAreRefused` has 16 payers, in both modes. It puts back the sender's ledger and its wallet, and restarts the connector, so that the connector's file is the only witness.

Each row is one run. In none was a lost key answered while the wrong disks were in. The right disks were then put back, every key was repeated, and last the old copy was restored by the command.

| Replicas | Disks | Confirmed payments that they lacked | What happened | With the right disks |
|---|---|---|---|---|
| 1 | old | 1,480 | It stopped, and named the connector | All 1,722 keys paid |
| 1 | empty | 1,538 | It refused to start | All 1,778 |
| 3 | old | 1,586 | All three stopped | All 1,848 |
| 3 | empty | 1,783 | None took part | All 2,037 |

Before the survey had its rule for a first start, three empty disks founded a new ledger. The connector's head stopped that 3 ms after its first election.

We also broke eight rules on purpose, one at a time: the barrier before a stop, the wait, the signer's check, the abandoned backup, the lift, the reign, the hash and the widened window. The tests caught seven.
The test of a deposed leader had shown it a cached head that it did have. It now shows one that it lacks, and catches the eighth.

## Tests that went

| With the skips | In their place |
|---|---|
| `TestARestoredLedgerSkipsItsCursorsOnceOnEveryReplica`, `TestEveryReplicaKeepsTheRecordOfASkip` | `TestEveryReplicaHasTheSameErasAndHead` |
| `TestAWalletIsToldOfASkipBeforeItsStreamIsLiveThoughNoCommandComes` | `TestAClientHearsOfAnEraBeforeAnythingInIt` |
| `TestALedgerSkipsTheCursorsThatItsOperatorGaveUp`, `TestALedgerWhoseMajorityWasReplacedGivesNoCursorOutTwice` | `TestAFalseVouchIsExposedByAHead`, `TestOneBackupMayBeRestoredTwice`: such a ledger no longer goes on without a restore |
| `TestTheWalletIsNamedOnceAllReplicasCanReadThat` | `TestEscrowsAreCountedAfreshOnceTheWalletIsNamed` |
| Six tests of a skip beside a replica of an earlier release | None: such a replica cannot link |

`lab/pocket` shows no heads to a replica whose disk a test has swapped without a restore, unless the test sets `Witnessed`. So wallets' tests meet the worst case, in which every witness has forgotten.

## What remains

- If every member that saw a lost change has lost its heads too, nothing anywhere differs from a ledger that never made it. No design can notice that.
- A witness that is down for longer than the wait stops the ledger only when it returns. To wait for it without a bound would let any connector keep a ledger from starting.
- A loss of less than a second may have no signed head. Its witnesses refuse the ledger, and the others go on. To sign every head would close that, at about 15 µs for each of up to 250 entries a second, and a larger message in each round.
- A head that was signed with a key which has since been changed proves nothing, so only its witness refuses. This and the last have [since been fixed](bugs/2782-heads-that-proved-nothing.md).
- A restore copies each folder that it is given, so it needs that much space and time.

# One break, with nothing lost

**Problem.** The last release could run beside the one before it, and could be rolled back to it. That took 438 lines in the cores, and caused four open bugs (610, 647, 664, 724).
Eras, rows and membership change what every replica and wallet stores, and each would have needed its own way to live beside its absence.

**Decision.** Break once. Links become `relay/3` and folders format 4, and a network stops, upgrades and starts. Nothing that is hashed or signed changes, so the tag in hashes stays `relay/2`.
One package, `migrate`, knows the old format, and has no record of its own progress.

| How a migration resumes | A crash | An old backup put into a new folder | State to get wrong |
|---|---|---|---|
| Convert a copy, and swap the folders | safe | missed | none, but it needs twice the disk |
| A mark for each step that is done | safe, if each mark follows its step's sync | missed, since the marks say that all is done | one file a step |
| **Steps that find their work in the data, at every start** | safe | converted | none |

The restore of a backup from before the upgrade decided it. That happens months later, to an operator who has a ledger down, and a folder that says "format 4" then holds format 3.
The folder's mark is renamed first and not last. It does not say that the work is done. Its one job is to keep the old program out of a folder that is half converted.

## The fixtures

The issue asked for small fixtures of both releases in CI. We considered building the old programs from history in each run, which needs the history, takes minutes, and ties CI to old dependencies.
So each release was driven once, through its public API alone, and killed. The archives are 420 and 510 KB. They hold checkpoints and log tails, a lone replica that had skipped its cursors, held offers in both modes,
a payment of each mode that had executed on two ledgers of three, grants that were rotated and revoked, and bills in every state. Beside them is every answer that the release gave.

Two things about such a fixture were not obvious.

- **It ages.** Its offers lapse in a quarter of an hour and its tokens in ten minutes, so a test of it would have changed its meaning on the day that it was written. The nodes are therefore run with a shifted clock: 10 s after the stop in one test, and three days in another.
- **Its ports are signed.** They are in the firms' entries, and in every Open Payments URL. Each fixture has a fixed block below those that other tests take, and a test waits for its lock.

The first run of the test against the unchanged cores failed for ccfae1d, where every grant and key was gone. That was a known fault, and it showed that the test can fail.

The test of power cuts takes one pass. A hook before each write clones the disk as a cut would leave it, with none, half or all of the unsynced data. Each clone is converted again, and must then equal the folder that was never cut, file for file and key for key.
It covers the steps on a node's own disk. A wallet's copying to its ledger is tested beside those steps, in `internal/migrate`.

## What it does not do

An upgrade is an outage, so a universal payment that is under way can cost its connector, as any outage beyond the bounds can. The changelog says to drain first, and the test that opens the fixture three days late shows that loss.
The gate that lets later upgrades roll is not built. There is no second version for it to switch on yet.

# Embedding CometBFT

**Problem.** A committee needs Byzantine agreement that others have tested, but a stock CometBFT node brings its own
ports, keys, files and polling gossip. We wanted its traffic on our authenticated links (so that injected faults hit it
too), its writes on our disk, several committees in one process, and an idle committee that costs nothing.

**Options.** (1) A whole node for each seat, with its own port. (2) Its reactors, over peers that carry link messages.
(3) Its consensus state machine alone, with gossip and catch-up of our own. Only the third was built: the others keep
routines for each peer that wake every few milliseconds, and 1 also escapes the links. They were judged from the source.

**What the third took** (`internal/notary/comet`, about 1,150 lines):

- Members never change and the engine is shown no application state. So a block with its commit proves itself and gives
  the engine's whole state. Catching up is: check a block, store it, start the engine again. There is no state store,
  block sync or state sync.
- The write-ahead log is a table in the notary's store, written only with a signature: two syncs a block, three for the
  proposer. It is also where we learn of the engine's steps and of its own votes. (Replaying it could lose a lock, and it has since been [replaced](adversary.md).)
- Votes are stamped with their height, so no clock can stall the log.
- A proposer that missed its last turn gets 5 ms instead of 250, until it is seen to propose again.

**The price.** Two private fields are reached by reflection: the write-ahead log, and a statistics queue that blocks the
engine unless something drains it. An upgrade that renames them fails every test at once. The gossip is ours, and with it
the duty to relay what a faulty member told only some; tests cover lost packets, a twin that votes both ways, and a power
cut between a lock and its commit. `VoteSet.List` takes no lock, which only the race detector told us.

**Measured.** Seven idle members use 0.013 cores together (`BenchmarkIdle`). Founding, from `Found` to a charter, took
53 to 90 ms on a busy machine. On a simulated clock (`timing_test.go`), from offer to delivery, with seven members:

| Members on consecutive turns | Median | Worst |
|---|---|---|
| all well | 13 ms | 27 ms |
| 2 dead | 20 ms | 300 ms |
| 2 that are 100 ms away | 129 ms | 325 ms |
| 3 that are 100 ms away | 377 ms | 617 ms |

**A wrong guess.** At first a member sent an observation again if the log had not counted it within a second. With 20,000
deadlines on a saturated machine the copies fed the backlog: 6.1 s to drain (p99), and prompt payments waited as long.
Since e599c48 a member has only so much on its way, sends again only what has landed uncounted or is lost, and only f+1
members publish a lapse at once. On a machine as busy it took 1.2 to 1.6 s. With the machine quiet, the first design had
taken 0.47 s; the second has not been timed there.

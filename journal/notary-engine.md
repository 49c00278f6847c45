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

## What we add to the engine

The log is CometBFT v0.38's consensus, with equal voting power, the committee's ID in base64url as the chain's, one
transaction in each block (the list of entries, up to 512 and 1 MiB, and how many proposers to skip), an empty application hash, and no evidence. A
vote at height h is stamped h+1 seconds after 1970, so no clock enters it. A height starts only when there is an entry, or to confirm that a committee is slow.
The engine is shown a block only when whole, in its one valid encoding and with its last commit checked: it panics if it holds
a second form of the block that is decided. These packets go round the core, which may be counting the last block.
One rule is added to CometBFT's: a member gives up its lock for a later round's quorum of prevotes even if it skipped that round.

**What moves one honest member reaches the others.** Members send their own proposals and votes to all, but a faulty one may tell only some. So:

1. A member passes on each quorum of votes that it holds, to all and at once. Nobody's round or lock stays private.
2. It announces each block that it decides or fetches, with the precommits. Whoever lacks the block asks f+1 members that have it, all at once. In a backlog it first waits some 75 ms, since the block is most likely on its way.
3. If it has waited 25 ms for a height's first proposal, it tells the proposer, which may have had no reason to begin.
4. A member that proposes next fetches the block of the latest quorum of prevotes, even if that came after it had left the round, and proposes that block. Another member may be locked on it.

Packets can also be lost. After 300 ms without progress a member sends all that it holds of the height but its block, which whoever lacks it asks of one member
at a time. CometBFT takes votes for only two unknown rounds from each peer, and that allowance is renewed at each such repeat. A member that has been told for 100 ms that another is ahead asks for its blocks.

**Turns.** Members propose in a circular order, which moves on by one with each round. A height opens with the member after the last block's author, unless that block
says to **skip** one or two (at most f). f faulty members thus move the turn on by 3f at most. They can also make the round after their own fail, so only a first round's block may skip.
Members prevote nil for a block that skips in a later round, or does not name its round's proposer, unless more than f have prevoted it before.
Whom to skip is the proposer's own opinion. It passes over a member that is not voting, and otherwise picks the one in reach with the least blame.
A member is blamed for 2 s if it does not precommit a decided block, or has a bad turn: its round fails, or its block takes nothing from most of the authors whose entries it must have had.
Each further bad turn costs three times the last, up to three minutes, until the member has gone a minute beyond that without one. So a late start or a stall costs an honest member only seconds of its turns.
Where a round's votes take over 100 ms, a failed round is dear, and the first bad turn costs a minute.
Two blocks in a row that take nothing from those authors cost a minute, except in a backlog.
A proposer that has used up its own share, or more than f authors', ignores blame, since every proposer's share is then needed.
One that has had to leave any entry out for want of a share passes the turn to a member in reach that has no blame and made none of the last 2n blocks. So faulty members cannot keep honest proposers' shares unused.

**The journal** records the engine's state, and replays no inputs. Before a vote leaves, one synced write holds its height, round
and step, the member's lock with the locked block, and the votes that justify the round and the lock. A member restarts at exactly
that step, and never signs anything else at or before it. The journal and the blocks are in the notary's one Pebble store.
A member whose disk is empty or old may be sent its own forgotten votes by the others. It counts them, and signs nothing that contradicts one that it holds.
If such a prevote is part of a quorum that came before the member reached that step, it waits 600 ms more than the prevote timeout, for the others to repeat any precommit of its own, and then precommits.

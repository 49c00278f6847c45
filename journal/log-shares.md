# One notary's share of the log

**Problem.** One faulty notary that sent 8 MB a second stopped all verdicts. Its packets held four million empty messages each, and
the log read every packet in order of arrival. Its blocks were a second way in: no quota saw what a member proposed itself.

**Decision.** Each member pays for its packets before they are decoded or checked, and members are served in turn. Blocks are
shared among proposers and among authors, and the count checks no signature that it could not use. The rules are in
[docs/notary.md](../docs/notary.md#the-log).

| Latest verdict after its deadline, when a liar fills blocks with | Lapses | True signatures | False signatures |
|---|---|---|---|
| Packets charged, blocks not limited | 0.9 s | 2.0 s | 7.8 s |
| Each proposer limited to 2 MiB a second, and the liar keeping to that | 0.4 s | 2.0 s | 7.7 s |
| Each author limited too, and a forger's signatures skipped | 0.9 s | 2.3 s | 0.6 s |
| **And nothing checked that could not be counted** | **0.3 s** | **0.6 s** | **0.1 s** |

These are single runs of `TestPaddedBlocksDelayNoVerdict`, with all four notaries in one process on two threads. Two more runs
of the last row with true signatures gave 0.5 and 0.9 s.

## Packets

Under the original attack, on real processes, refunds now came 0.06 to 0.28 s after their deadlines. `BenchmarkFlood` sends eleven kinds of
costly packet as fast as a member may. They cost the victim 0.04 to 0.11 of a core, the sender's own loop included, against a share of 0.10.

- **Size is not cost.** A megabyte of protobuf can be half a million empty transactions, each to be hashed. Instead of bounding every list,
  we require all of a message but its one large string to be small.
- **The engine's own queue is first come, first served,** and signatures are checked behind it. Fair queueing in front is worth
  nothing if a thousand forged votes can wait there, so the log stops reading while eight messages do.
- **Dropping, not delaying.** The log already repeats what is lost, and an honest member is far below its share.
- **A liar could slow a member that was catching up,** by answering its fetches late: the last answer set the wait before
  the next member was asked. The (f+1)-th slowest now does.
- The log used to remember which messages it had given the engine. That is gone: the engine drops a repeated vote before
  checking it, and a vote that it refused for want of a claim must be offered again.

Honest load costs about what it did. In `BenchmarkCommittee`, at 5,556 payments a second, the old log took 0.53 and 0.55 ms of CPU for each payment,
and the new one 0.56. With two members dead the old took 0.52 and 0.58, and the new 0.53 and 0.59.

## Blocks

We first meant to charge a proposer only for entries that the voter had not been offered, so that honest load would never be limited.
We did not build it: a liar can give each honest proposer entries that nobody else has, and so get their blocks refused. With a limit on all bytes, which
a proposer also applies to itself, no honest block is refused.

That limit alone changed little, as the table shows, because the liar's entries also came through the other three proposers, each
within its quota there. Hence the limit for each author. What remained was the count: a false signature spoils the batch
that it is checked in, and signatures were checked even when their author had no room for them.

**A wrong guess.** The first version of the test found nothing. Entries reach the pool through the core, so a core that is busy counting
starves the log, which then waits for it. The liar has to start each height with a packet, which goes round the core.

**What is left.** Shares are for each committee, so a liar that sits on several with one notary has a share in each. The limit for each
author also caps an honest member, at about 14,000 signed observations a second. And the rates are fixed, for an ordinary
core. Under the race detector, on a busy machine, verdicts came 3 to 44 s late in the same test, so it is built only without that.

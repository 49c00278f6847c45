# Votes straight to the ledgers

**Problem.** A verdict crossed the world four times: from the receiver's wallet to one member, the collector, then to the other members, back, and on to the ledgers.
The collector was also the one thread that every payment passed through, and a faulty one could end the fast path for everybody.

**Decision.** The receiver's wallet signs its answers as a batch, and sends it to every member. Each member signs once a round, and sends its votes to the ledgers, which add them up.
[The notary's page](../docs/notary.md#the-fast-path) has the rules. That is two crossings. **It costs `meridian` capacity on a small machine, and we have not measured it on a large one.**

These are runs of 12 or 15 s on one machine of eight cores, where Meridian's 470 processes fill the machine at 3 to 4 million an hour. Each pair ran by turns.
The new code also has the rest of protocol 2, so the difference is not all this change's.

| `meridian` | Seed | Version 1: paid, p50, p99, CPU a payment | Direct votes |
|---|---|---|---|
| 3 million an hour | 14 | all, 335 ms, 618 ms, 8.2 ms | all, 572 ms, 1,231 ms, 8.6 ms, with rounds of up to 60 ms |
| 4 million | 11 | all, 404 ms, 816 ms, 6.3 ms | all, 847 ms, 1,574 ms, 6.8 ms, with rounds of up to 60 ms |
| 4 million | 15 | all, 252 ms, 471 ms, 6.0 ms | all, 510 ms, 1,542 ms, 6.4 ms, with rounds of 20 ms |
| The same, a few minutes later | 15 | not run | 80%, 2,049 ms, 5,341 ms, 10.4 ms |
| 3 million, later | 17 | 87%, 2,040 ms, 5,378 ms, 11.0 ms | 67%, 4,400 ms, 12,642 ms, 19.5 ms, and 3 breaches in the audit, which we did not look into |
| 4 million, later | 18 | 79%, 2,201 ms, 5,523 ms, 9.2 ms | 65%, 3,576 ms, 9,761 ms, 13.2 ms |
| 3 million, later | 19 | all, 466 ms, 990 ms, 8.0 ms | 95%, 1,348 ms, 4,424 ms, 9.5 ms |

In the first three rows wallets were kept from founding more committees, which they then did under load. In the later rows the machine itself was slower, as version 1's figures show.
While every payment is paid, direct votes cost 5 to 7% more CPU. They met the latency marks in none of these runs, where version 1 met them in four.
The ledgers' disks grow about twice as fast, since each batch has a seal of its own: some 28 kB a payment against 15, before any pruning.

Why it is dearer here: at these rates a wallet's batch has three or four payments, and a ledger hears from seven members in each round where it heard from one. A payment also waits for the slowest of seven
processes twice, to sync and to send. The costs of a round are fixed, so they should weigh less at 30 million an hour. That is an expectation, and not a measurement.

## With faulty members

These are 30 s of `world` at 300,000 an hour, with seed 16. The floor's p99 is 1,030 ms.

| Two of the seven members | p50 | p99 | The worst second's p99 |
|---|---|---|---|
| dead | 577 ms | 1,680 ms | 2,883 ms |
| lying, equivocating, censoring or silent | 587 ms | 2,015 ms | 2,804 ms |

Both are within twice the floor only because wallets move to a whole committee, after some 3 and 8 s. The log alone does not meet that mark. It no longer waits for a member whose link has ended, or for a wallet
whose batches are failing, and its endorsements also go straight to the ledgers. What remains is consensus among four continents, with the faulty proposers' turns.

The four attacks of `TestMadeUpPaymentsDelayNobody` pass. The longest refund came 0.51 s after its deadline, and the longest accepted payment took 0.53 s.

## Once a round, or once a batch

Signing once a batch is a change of one number in `vote`, the size of its chunks. A certificate then has no paths, so the ledgers write a quarter less. But every ledger checks seven signatures for each batch.

| Seed and rate | Once a round: paid, CPU a payment | Once a batch |
|---|---|---|
| 11, at 4 million, before repeats were mended | 73%, 10.1 ms | 52%, 16.7 ms |
| 17, at 3 million | 67%, 19.5 ms | 77%, 14.2 ms |
| 19, at 3 million | 95%, 9.5 ms | 69%, 17.7 ms |

All six runs were overloaded, and two of them founded extra committees, so this is weak evidence. We kept once a round, which won twice, and whose checks do not grow with the load.

## Where we left the design

- **`Votes` lists the payments that concern the ledger.** The design said that a faulty carrier could do no more than withhold a vote. It could do worse: vote to the members, who then have a seal and leave
  the log alone, and keep its vote or the leaves from one ledger, whose escrow stays held to its deadline. Now any f+1 members tell the ledger what to ask for. The alternative, f+1 members pushing every certificate, costs about 12 kB a payment.
- **A ledger keeps votes by payment, and only for payments that it holds.** A room for each member could be filled through honest members, by a wallet that makes payments up.
- **The log files a fast verdict on an ordinary page.** Keeping each batch's seal for good would take over a kilobyte a batch at each member. There is now one kind of page.
- **Repeats are new batches,** and are never fast. Nor is an answer to terms that the wallet has answered before, since a sender could use one to spoil the batch that it lands in.
- **Timeouts come from the waits themselves,** and not from pings, so they cover syncs and queues as well as distance. A member keeps one for each wallet, so a hostile wallet stretches only its own.

## Wrong guesses

- **That a repeat is harmless.** On a full machine most verdicts took over 500 ms. Each repeat had every member publish its observation and push whole certificates, and half of all payments were refused.
- **That batches should grow with the rate alone.** On a machine that is short of CPU they must grow at low rates too. But not far at the notaries: 60 ms between rounds was slower than 20, for no less CPU.
- **That forbidding a copied yes costs nothing.** A payment that only one member is told of used to be taken up by the rest, and decided. Now it holds room until its deadline. So each wallet has its own share of
  the room for votes, a member may open half as many tallies again, and deadlines are bounded by three hours.

## When a member may vote, and when the log takes over

**The rule for a vote.** A member votes for a batch only if it has caught up, and only in its present epoch, which the vote names by its history. It must stand
by every verdict in the batch: by its own observation in the log, else by the one on its disk, which it has first marked there as voted for. If the log has already decided, the
verdict must agree with the log's, and a seal on the log's page may stand in for the observation. A vote binds
the member only as its observation does, so f+1 others may still overrule it.

**When the log takes over.** A member publishes its observations at once if the batch is not `fast`, if it cannot vote for it, if another member has published, or if its link to another member has ended.
Otherwise it waits for the others' votes: 100 ms and twice the longest that this wallet's batches have lately taken, but at most 400 ms. So the wait is short in a machine room and long across continents.
When one of a wallet's batches has no seal after 400 ms, members publish that wallet's at once, until one is sealed a second or more after the last failure. They vote all the same, and a seal that comes late
still spares the log whatever has not yet been sent to it. All of this is kept for each wallet apart, so one that hides its batches from some members slows only its own payments.
But for a second after a forged vote, or after five wallets and most of those heard from have had a batch fail, members wait for no wallet's, and publish what was waiting.
The waits are longer on a machine that is short of CPU, and 800 ms while a member is behind and seals still beat the log.

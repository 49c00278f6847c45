# Model checking

**Problem.** The unanimous path was a sketch, and the ledger's restart rule had been tried only at random, in a variant
that did not copy. Both guard against orders of events that tests seldom reach. [models/](../lab/models) says what each model covers.

| Search | States | Broken variants that fail |
|---|---|---|
| unanimous: 4 members, a liar, any restarts | 73,399 | 4 |
| unanimous: 4 members, 3 of them losing disks | 1,968,644 | 7, run with two losing disks |
| unanimous: all 4 losing disks (`--deep`) | 16,419,153 | |
| unanimous: 7 members, a liar, 2 losing disks (`--deep`) | 13,903,160 | 1 |
| restart: 2 terms, 3 restarts | 2,450,542 | 8, run with two restarts |
| restart: 3 terms, 1 restart | 1,755,664 | |
| restart: 3 terms, 2 restarts (`--deep`) | 13,565,865 | 1 |
| rounds: 5 replicas, 2 rounds | 30,868 | 3 |
| atomic: the cheat at hop 1; at hop 2 | 129,655; 187,539 | 11 |
| universal | 452,594 | 7 |

The quick set took 30 s on two cores, and `--deep` 166 s on three, on a machine busy with other work.

## The unanimous path: the sketch was unsafe

It had epochs and flushes, and both are needed. It lacked four rules, and without any one the log can contradict a seal.

1. **The log refuses what a member published before its latest rejoin.** A proposer can sit on a *no* until its author has
   forgotten it, said yes, and signed a seal.
2. **The log outranks the disk.** If the forgotten *no* got in before the rejoin, the member must take it as its own.
3. **A member looks for a verdict before it signs,** since the tally that rule 2 reads is dropped with the verdict.
4. **A flush counts only once the log has all of it,** and holding a seal excuses nothing from it.

The wait for 2f other members is exact: one fewer is unsafe, and one more deadlocks after a power cut with f silent. With rules 1
and 2, publishing to the log needs no sync; only signing does.

**A wrong guess.** We first let a member turn traitor after another had caught up, thinking that to be one fault at a time. Spin had
it add the last signature to an old seal. A member that will ever lie counts toward f from the start.

**What did not work.** With numbered epochs, two disk losses or one power cut did not finish in 30 s. Letting the adversary
choose the one epoch in which to try for a seal removed the numbers, and with them any bound on restarts.

## The restart rule: right for three replicas, wrong for five

An entry is on A, B and C. A and B lose their disks. A asks B, which is empty. B recovers from C, C loses its disk, and A
asks C, which is empty. A now serves without the entry, and can elect a leader with D and E, though no more than two disks
were ever lost at once. Asking everyone twice, and starting again if anyone restarted between its answers, closes this:
there is then one instant at which all who answered were running. Two rounds without that check still fail.

For three replicas the search showed what the rule leans on:

- An answer must cover all that the replica has sent, not only what it has synced. Otherwise a leader commits on an
  acknowledgement that its follower has forgotten, and was never told to make good.
- The best log can vanish, so a starting replica must ask again, and must check its source at each part that it copies.
- Links must not deliver a message from a peer's old life after one from its new life. The first model (b310185) did. A stale request won a
  vote, two disks were lost in turn, and a term had two leaders. `internal/link` keeps this order, and so the model now assumes it.

## Universal timeouts: the sum is right, if "failover" means enough

The gap holds, and one tick less does not. But a failover ends for a client only when the new leader has committed an entry, said that it
leads, and been asked again. So the published failover must cover an election, a replication and three messages. A restarted
connector needs seven messages, and its downtime must cover those.

The flat 1.5 s of [timeouts.md](timeouts.md) does so while commits are quick. With commits of 3 s it does not. By the model's sum, with an
election of 1 s, that gap of 12.3 s covers a failover at the worst moment on one ledger (11.8 s), and not on both (16.1 s).

## Atomic mode

Nothing was wrong. One case is worth knowing: a connector can pay the receiver with no incoming escrow, and then the receiver is paid
while the sender has neither a charge nor a receipt. That is the connector's gift.

## Comparing with the code

Read against the models at 212dde0, the notary had every rule above, and the ledger had the rule for three replicas. Two things were wrong there:

- The ledger asked one round of questions however many replicas it had.
- The bound on a member's open observations, which the model leaves out, could stop a committee for good. With seven members each at
  the bound on different payments, no tally could get its second observation: 229,376 stayed open and none was decided. Only opening a tally
  should be refused.

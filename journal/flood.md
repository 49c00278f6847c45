# The flood workload

**Problem.** Each attack test shows one weakness on a small network. Nothing showed that Meridian keeps its marks while a customer,
a wallet, a connector and f notaries send the worst that they can, alone or together.

**Decision.** `flood` runs such attackers as processes of their own under `relay bench` ([what they send](../lab/faults/README.md#floods),
[how it is scored](../lab/faults/README.md#floods)). It led to two changes in the system: no peer is read faster than 16 MiB a second ([now more](cost-of-fairness.md#the-limit-on-a-peer) on a larger machine), and
the count looks up no observation that it could not count. The table gives the percentage of prompt *bystanders*, the payments in which no attacker has a part, that were paid within a second. The mark is 99.

| Code | Cores | Customer | Wallet | Connector | Notaries | Together | Late refunds | Connectors' losses |
|---|---|---|---|---|---|---|---|---|
| 774206f, with only the laboratory of d9b5fcb | 16 | 83.1 | 53.4 | 49.3 | 29.5 | 23.5 | 4,742 | 7 |
| 4aa7cbf | 32 | 100.0 | 100.0 | 100.0 | 99.8 | 79.0 | 15 | 0 |
| 6c859a7 | 32 | 100.0 | 100.0 | 100.0 | 100.0 | 99.8 | 0 | 0 |

In the passing run of 6c859a7 a notary's attacker used 0.7 to 0.9 cores, a wallet's or a connector's 0.5 to 0.7, and the customer's 0.04.
Each member sent 2.1 to 2.6 GB in 30 s. The old code was run on half the cores, so its latencies are not comparable; its losses are real.

[Later runs](after-the-attacks.md), on another seed, found more faults.

**The margin is thin when all attack together.** One short run of that phase on 6c859a7's code gave 98.1% while other work loaded the machine, and
the next gave 99.8% when it was quieter. That phase has never passed on 16 cores, where it was last tried at 38e4f7d.

## Every run

All were on one virtual machine of 32 cores. Stolen CPU, on cores 16 to 31, was 0.0% in every run. That says little: unrelated builds and tests ran
on the machine throughout, with load averages of 18 to 70. Without any attack, this traffic keeps 8 to 10 of 16 cores busy. The seed is 1 unless said otherwise.
A "sweep" has one phase for each kind of traffic, picked with `how`.

| Run | Code, by what it had gained | Cores | Result |
|---|---|---|---|
| 1 | 952a5f2; 70 s | 16 | 86.8, 52.9, 47.6, 38.6, 35.3. The attackers starved themselves, and the thefts were refused. |
| 2 | 4af9055; 140 s | 16 | 91.5, 48.4, 52.1, 32.4, 22.9; 3,599 late refunds. |
| 3 | 774206f; 210 s | 16 | The first row above. Also 40,927 escrows held too long, and 9 `attack_missed`, at least three from a bug in counting large replies. |
| 4 | Turns in the shell, ledger and wallet; sweep of 20 | 16 | All 100 but `forwards`, 95.9. `questions` and `giants` left 10% of the machine idle. Two of the customer's kinds got no answer. |
| 5 | Sweep of 5 | 16 | Customer 100; wallet, sparing the notaries, 98.2; `votes`, `packets`, `fetches` 100. |
| 6 | The same, with the limit on a peer | 16 | Wallet 99.9. Idle time rose from 13% to 24%, and under `fetches` from 14% to 29%. |
| 7 | Turns in the notaries; 140 s | 16 | 100, 99.98, 100, 97.0, 52.4; no breach. |
| 8 | 38e4f7d; notaries, then together | 16 | 99.8, 65.1; 7,216 of the attackers' escrows held too long. |
| 9 | Items charged for; all attackers, by victim | 16 | At notaries 96.4; at ledgers, on links, at wallets and connectors 100. |
| 10 | Sweep of 6, at notaries | 16 | `asks` and `submits` 100, `foundings` 100, `entries` 97.6, `batches` 98.7, `votes` and `packets` 95.2, `fetches` 98.8. Much of the loss was in the first second, when two members fall silent. |
| 11 | 4aa7cbf; 210 s | 32 | The second row above; 1,860 of the attackers' escrows held too long. |
| 12 | Together, without lapses; notaries with only lapses | 32 | 97.6; 87.8. |
| 13 | Lapses with `fetches`, `entries`, `charters` | 32 | 100, 98.8, 99.8. |
| 14 | Together, with timings logged | 32 | 93.1; 1,213 held too long. Blocks took 40 to 140 ms to count, one after another. |
| 15 | The same, with fewer look-ups | 32 | 98.1; 2,622 held too long, by up to a second. |
| 16 | The same, with other timings logged, on a quieter machine | 32 | 99.8; no breach. |
| 17 | 6c859a7; 210 s | 32 | Passed: the third row above. |
| 18 | Endorsements far ahead, proposals without blocks | 32 | 100, 100. The endorsements raised p99 to 540 ms. The proposals made each packet too long, so all were dropped. |
| 19 | Seed 7; 210 s | 32 | Stopped after 45 s, when that mistake was found. |
| 20 | Proposals in place of votes | 32 | 100, with p99 at 350 ms. |

`TestPromisesHoldInAFlood` passed in 63 s on two cores, with the attackers of run 18. The last two tricks of the notaries, from runs 18 and 20,
were added after the passing run, and no full run with them is recorded here.

## Choices and wrong guesses

- **The attacker replaces its node.** A key has one link with each peer, so the two cannot run side by side. Wrapping the real core, as the
  cheats do, would have sent everything through the node's own encoder and queues, and mixed its CPU time with the attacker's.
- **Turns are not enough.** A victim that serves peers in turn still spends all its spare time on a flood, and 13 victims fill the machine.
  The limit counts bytes, messages and items of lists rather than time, because time is inflated on a busy machine, just when honest hubs need their share.
  Its effect on the top rate of `meridian` was not measured here.
- **A theft must be set up first.** The wallet's own proposals used up its ration, and the connectors refused the payments that it meant to steal.
- **The attacking notaries first attacked each other**, which cost them 1.7 cores each and the victims nothing.
- **An attacker's own escrows are held to 30 s.** Its 20,000 lapses wait behind everybody else's verdicts, so this is the first check to fail on a busy machine.

## What the attackers can still do

- A faulty notary wins back its 250 ms as proposer with a forged proposal, and is trusted to push verdicts if it endorses pages far ahead.
  When both pushers are faulty, a payment waits 500 ms for the receiver's wallet to repeat itself.
- Handshakes are limited by host, before the peer is known, so a member that keeps dialling costs its victim up to 400 a second.
- What a follower relays is decoded again by the other replica, and the items of its lists are not charged for.

## On protocol 2

| Seed 1405, on 32 cores | Connector | Notaries | Together | Breaches |
|---|---|---|---|---|
| First run, while builds and simulations took much of the machine | 94.1 | 83.8 | 70.5 | 5,167 held too long, 12 late refunds, 4 missed attacks |
| After the two changes below, on a quieter machine | met | met | met | 0 |

The figures are the percentage of prompt bystanders paid within a second. We cannot say how much of the gain in them came from the quieter machine.

- **Escrows held too long** were cents that the hostile wallet had had locked early. [An origin now has at most 256](consents.md#a-later-change-less-dust).
- **The missed attacks** were the audit's demand that a flooding notary sit on the committee in use throughout. Wallets now leave such a committee within seconds, which is a fair defence. The audit asks only that it
  sat there when it began. That alone would be less strict, so we added `flood-seated`, in which everybody trusts only seven notaries and cannot leave.

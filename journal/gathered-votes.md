# One member takes the votes to the ledgers

**The problem.** Under a beat, each of seven members wrote to every ledger in every beat. Those votes were the commonest packet in a sparse network, with a ping after them, and each leader looked every payment up seven times.
When they were late, ledgers asked, and all seven answered with whole certificates, which made them later.

**The decision.** When a wallet keeps a beat and its committee is near, the batch's carrier sends each ledger one message with every vote. The next f members remind the ledgers a second later, and stand in for a carrier that one has missed. Members at first voted directly again while any vote was lacking or late, and [now seldom do](a-quorums-pace.md).

| `meridian` at 10 million an hour on ten cores, packets a payment, one run each | Direct votes | Gathered |
|---|---|---|
| Votes, leaves and seals to ledgers | 1.56 | 0.24 |
| Ledgers' answers to notaries' pings | 0.22 | 0.14 |
| All that notaries send | 2.19 | 0.94 |

The machine was busy in both runs, and both missed their marks. On a quiet one, direct votes had been 0.86 of 7.45 packets. With all the day's changes, a later run passed with 0.39 packets from notaries, of 4.76.

## Keeping a carrier honest

A ledger used to learn from the other members' votes that a carrier had kept something back. Something must still tell it, and only f+1 senders are sure to include an honest one.

| Option | Packets a second to one ledger, by reasoning | Why not |
|---|---|---|
| Direct votes | 70 | |
| Direct votes too, but 400 ms late | 25 | The bytes and the look-ups stay, and votes that are late on purpose spoil the ledgers' count of who is missing. |
| The ledger acknowledges, and members send what it has not | 80 | An acknowledgement costs what the vote did. |
| The ledger asks about whatever it has held for long | 10 | Lateness would make work. |
| **The next f members send a reminder, once for two carriers' turns** | 14 | Chosen. |

A carrier that cheats delays its turn's payments by about a second, once in two minutes for each ledger. A deputy also reminds of a batch that only the log decided for it. Otherwise one member could give its vote to all but those on duty, and the rest, having a seal, would endorse nothing.

Safety is untouched. A seal is the same signatures as before, and the ledger checks each. Nothing is stored, so a restart, a takeover and a repeat lose or repeat only messages, and the question at the deadline remains.

## An excerpt in place of paths

Each leaf went with its path, some 290 bytes for each ledger of a route, and those were nearly all of a carrier's output. A seal now has the lines that concern the ledger and only the nodes that do not follow from them.
In the simulated surge of [bug 1660](bugs/1660-a-committee-collapses-under-a-surge.md), a member's seals fell from about 400 KB a second to under 60. Direct votes for a gathered batch no longer start questions either. The two were tried together.

| That surge, for 10 s | Paid | Within a second |
|---|---|---|
| Gathered votes with paths | 2,075 | 660 |
| With excerpts, no questions, and [a shorter `Submit`](a-notarys-cost.md) | 5,357 | 2,990 |

The credits changed at about the same time, and another run with those paid 4,871, so this table does not show what each is worth. The test wants 8,500, so the bug stays open. No batch left the fast path in a trace of the second run, so what is left is no longer the fallback to the log. We did not find what it is.

## Repeats

A repeated answer had seven members send a whole certificate to each of 4.5 ledgers. The first repeat now has f+1 members send one to the wallet's own ledger, and only a second brings the rest.

## Wrong guesses

- We let the beat alone decide when to gather. A strained `world` keeps a beat, and the carrier's extra crossing took the verdict from about 180 ms to 380. Wallets now gather only within 20 ms of every member. That was not all that had [slowed `world`](load-is-not-distance.md).
- We ended the ledger's count of votes when a seal came. A member that was always 300 ms late would then never have been listed. A vote that came only in a seal now counts as late as that.
- We waited longer for a batch that no quorum had voted for, since the log needs a quorum too. It never came into play once the questions had gone, and was taken out.

## On many machines

This is `national` offered 100 million an hour, in [the first two runs on 320 cores](where-the-time-goes.md). Everything changed between them, the beat above all.

| A payment | First | Second |
|---|---|---|
| Packets of votes, leaves and seals to ledgers, and reminders | 5.37 | 0.70 |
| Packets of consensus | 2.98 | 0.36 |
| All packets from notaries | 10.9 | 1.45 |
| The notaries' CPU, in µs | 1,888 | 519 |

Direct votes and leaves were still 0.25 of those packets. Hosts took up to half of some machines, so some member was probably often late.

## What is left

Each member still sends its votes to the six others, and a wallet its batch to all seven. `Submit` is now the notaries' largest cost in packets, at 0.5 a payment. It cannot go by one member, since each must judge by its own clock when an acceptance came.

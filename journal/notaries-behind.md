# When the notaries fall behind

**The problem.** [Bug 1010](bugs/1010-breaches-in-a-collapse-were-not-read.md): `meridian` collapsed, and held money far too long. Connectors refuse what a slow ledger cannot take. Nothing did that for a slow committee, and a payment that waits for one cannot be called back.

**The decision.** A notary says promptly that it is behind. Wallets then lock almost nothing until what they have locked has settled, and nobody answers lateness with more messages.

These are single runs of `meridian --seed 42003 --rate 12000000 --by-id` on eight cores. `lab/scripts/confine` kept the ten notaries to one of them, beside some busy loops. They need 1.2 cores.

| Code | Loops | For | Most escrows held | `held_too_long` | By up to | `timely_unpaid` |
|---|---|---|---|---|---|---|
| 4ac16274 | 25 | 25 s | | 56,497 | 15.9 s | 61 |
| c3be9a5a | 25 | 25 s | 55,534 | 54,300 | 18.5 s | 15 |
| … under a profiler | 25 | 25 s | | 64,859 | 21.2 s | 83 |
| … with counters | 25 | 25 s | 63,690 | 61,295 | 24.1 s | 60 |
| … with counters | 4 | 25 s | 31,838 | 31,462 | 12.1 s | 0 |
| A draft: all but the stragglers and the founding | 4 | 20 s | 53,081 | 48,505 | 12.7 s | 0 |
| … with both, and one place for a straggler | 4 | 20 s | 28,106 | 1,142 | 2.3 s | 0 |
| … with four places | 4 | 20 s | 13,813 | 0 | | 0 |
| … the same | 25 | 20 s | 26,783 | 15,965 | 12.5 s | 0 |
| **As it is,** with counters | 25 | 20 s | 22,747 | 3,728 | 5.0 s | 0 |

The drafts also had the ration under [what failed](#what-failed). The machine's other cores were busy, and the capacity of ours varied by a third with that.

## The loops

We counted one notary's inputs for each second.

| What we counted | Now |
|---|---|
| It said that it was behind after 23 s, or never. It had 17,000 answers unread, and counted only those that it had observed. It also took rounds of 2 s for 250 ms, and so thought itself eight times as fast. | Unread answers count. It is behind from 1,024, where it was 4,096, until it has 256 left. A committee with no quorum does not count. |
| Late payments left the wallets' windows, and others took their places. | While the notaries are behind and nothing is prompt, these stragglers still count. Two payments may always move, to find out. |
| Up to 11,000 answers a second outside the fast batches, against some 100 in them. Every answer was repeated every 4 s. | While the notaries are behind, a wallet repeats 16 a second, unless a link has ended. |
| Each late answer to a ledger's question earned two more. | Only one within 400 ms does. |
| Wallets founded committees "to share the load" on members that had not yet said that they were loaded. | They use no member of the loaded committee. |

The first table shows what the stragglers gain, with the last row. The others were not measured apart.

**Cost.** While more than f notaries are behind, a wallet whose payments are all late holds back every new order, universal ones too, and refuses more as `busy`. No format changes.

## A minute of overload

`meridian` and `universal` both pass at 9 million an hour on these cores, for 30 s. `overload` offers twice its rate for 60 s, and then half. These are all its runs, with the seed 2740 but for the second.
**None had a breach, so no escrow was late, before or after.** Within 5 s of the fall in demand, the median was under 0.6 s again in the first eight. The last was not looked at.

| Network | Rate, million | Code | Paid, of that rate | p99 | Slowest | Prompt in the worst second, from 10 s after | 99% prompt again after |
|---|---|---|---|---|---|---|---|
| `meridian` | 10 | Before | 74% | 4.9 s | 10.8 s | 99.4% | 11.5 s |
| | 10 | Before | 100% | 3.6 s | 9.3 s | 99.3% | 5 s |
| | 10 | After | 114% | 3.1 s | 9.5 s | 98.3% | 19.75 s |
| | 10 | After | 88% | 4.0 s | | 98.2% | 19.5 s |
| | 9 | Before | 132% | 3.9 s | 10.4 s | 98.7% | 19 s |
| | 9 | After | 118% | 4.0 s | 10.3 s | 98.7% | 18 s |
| `universal` | 10 | Before | 147% | 3.4 s | 10.4 s | 99.4% | 15.5 s |
| | 10 | After | 119% | 3.0 s | 10.4 s | 98.7% | 19.5 s |
| | 10 | After | 107% | 3.6 s | | 99.1% | 12.25 s |

The last column goes by quarters of a second, and a run ends after 20 s, so a figure near that means "not yet". That is [bug 2742](bugs/2742-links-are-dry-after-an-overload.md).
Only the pair at 9 ran by turns. These runs cannot tell a cost of a tenth in what is paid from the machine's noise.

## Demand alone, on 32 cores

The two commits ran `meridian --seconds 60 --by-id` by turns, on a machine that ran nothing else. Every run missed its marks, and none had a breach. So this did not bring the first collapse back, and shows only that the fix does no harm there.

| Seed | Million an hour | 4ac16274: paid, and p99 | 417b06d3: paid, and p99 |
|---|---|---|---|
| 42003, as in that collapse | 83 | 45.0%, 8.6 s | 74.0%, 6.9 s |
| 53001 | 83 | 70.5%, 11.5 s | 82.4%, 8.8 s |
| 53002 | 120 | 51.7%, 7.6 s | 52.6%, 10.1 s |

The gains are not the fix's alone. The old code's runs waited 379, 34 and 38 s for the host's CPUs, and the new code's 26, 7 and 2.

## What failed

- **Keeping stuck payments in the window for 10 s more** did nothing. A committee that is behind answers out of order, and a payment that was overtaken left the window anyway.
- **A ration of 16 a second for each ledger's repeated questions.** We took repeats to be most of the 15,000 questions a second, but there were as many with it. It would also have slowed the recovery from lost questions, so it was not kept.
- **We expected demand alone to do it.** Twice a rate that nearly passes, from the first second, paid 63% with no breach.

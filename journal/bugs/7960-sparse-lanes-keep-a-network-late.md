# 7960. Wallets of a large network go on locking payments while all are late, and so keep it late

- State: fixed
- Class: B
- Takes: a few seconds short of CPU, in a network of many ledgers whose machines are nearly full
- Found by: a benchmark
- Tests: `TestSparseLanesDoNotKeepAFullMachineLate`, `TestACommitteeThatIsBehindGetsItsQuestionsInFewMessages`

**How it showed.** `regional` at 30 million was once late from its first second, paid 21%, and held 101,217 escrows too long. That record was lost. `ring-of-two` at 7 million does the same on seven cores.
There the held escrows rose from 12,000 to 32,000 while hardly any verdict came, and each payment that was paid cost 129 packets. The commonest were ledgers' questions (23), Raft (20), wallets' answers (12) and `Room` (7). Wallets also made hundreds of links a second, to ask after late payments.

**Cause.** Credits are meant to shrink until payments are prompt. But each lane may have one payment that it has not earned, a stalled lane sends scouts, and a small wallet keeps a second's worth of spare credits.
With some 34 lanes in use at each of 80 wallets, those alone are more than a prompt network has under way. So the work that lateness makes never ended.

**The fix.** A wallet finds a [jam](../../docs/wallet.md#credits) when all its payments are late, and either its machine is starved or its notaries are behind. Only its earned credits then count, with two spare, and it asks no ledger about a late atomic payment before its deadline.
A ledger writes only four times a second to a committee that has answered nothing for 2 s.

These are single runs on seven cores of a busy machine, whose speed varied by a third. Busy loops tipped the first two for 5 and 3 s, and the next two tipped by themselves. The first three rows had drafts of the fix, without the notaries' word or the ledgers' part.

| Run | Measure | 1176ac9b | Before the fix | With it |
|---|---|---|---|---|
| `meridian` at 11 million, 25 s | Paid; last refusal | 47%; at the end | 59%; second 17 | 67%; second 16 |
| `ring-of-two` at 6 million, 25 s | Paid; held too long | | 45%; 1,555 | 53%; 0 |
| `ring-of-two` at 7 million, 15 s | The same | 32%; 1,239 | 28%; 24,824 | 75%; 0 |
| `ring-of-two` at 7 million, 25 s | The same | It did not tip. | 39%; 24,897 | 39%; 0 |
| `starved --on small` at 22 million | Paid while starved; held too long; timely and unpaid | | 0.8%; 3,182; 0 | 0.6%; 311; 25 |

The final code, with other work merged, played the first row once more. It paid 80%, with no breach, and its last refusal was in second 11.

**It does not always bring a network back.** In the fourth row it stayed late to the end, and the second had 5 timely acceptances unpaid. What is left is [bug 4040](4040-a-starved-network-is-late-with-refunds.md).

**Was it a regression?** 1176ac9b tips too, and under the same loops it paid less. But its two collapses of the ring held 174 and 1,239 escrows too long, and three of the later code's seven held over 7,000. We found no commit to blame, and have not excluded one.

**What failed, and wrong guesses.**

- We blamed links that [took themselves for lossy](7961-a-busy-node-is-taken-for-a-lossy-line.md). They held batches only while the network started.
- One repeat a second to notaries that are behind, in place of 16, was in the last two rows' runs. We took it out, since we could not show that the 25 unpaid acceptances were unrelated. Some of those were universal, which have no such repeats, and 1176ac9b left 16 in its run of the third row.

**Cost.** In a jam a wallet refuses more orders as `busy`, even for a lane that would have been prompt, until a payment shows that. A staller of an atomic payment is then found only at its deadline. A question to a silent committee may leave 250 ms later.

**Why it was missed.** The models of admission had one lane, or a queue in which lateness made no work. The simulator has no shortage of CPU, and the audit did report the breach.

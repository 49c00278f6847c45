# Verdicts take turns

**Problem.** One member, asking each notary about different made-up payments, delayed every refund by seconds. So did one customer
with 300,000 one-cent payments and one deadline. The notaries published observations in order of arrival, and a ledger asked in order of deadline.

**Decision.** Senders take turns at the ledger's questions, at the notary's signature checks, at its publishing and at the ledger's settling,
with small windows between them. A wallet may start only about as many payments as its ledger
has seen arrive. [docs/notary.md](../docs/notary.md#sharing-the-committee) has the rules. At first a member also narrowed its window while the log was slow. This page
measures that throttle, which [a fixed share](fixed-shares.md) has since replaced.

Turns alone fixed both reported attacks: the longest refunds were 0.09 s and 0.23 s. They did not fix the class. This table decided the rest. It is
`TestMadeUpPaymentsDelayNobody`: seven notaries and all the other nodes on eight cores, with two ledgers and two wallets that each make up 10,000
payments a second. Each cell is the median accepted payment and the longest refund, in seconds, from one run.

| | The same to every member | Different to each | Forged, with two faulty members | True, with two faulty members |
|---|---|---|---|---|
| Turns alone | 1.60, 1.43 | 1.58, 1.55 | 0.74, 1.64 | 1.76, 1.95 |
| And windows that narrow | 0.52, 0.60 | 0.69, 1.02 | 0.38, 0.47 | 1.49, 2.58 |
| And credit, the log's shares, and a backlog stretching a round threefold at most (5d2e024) | 0.22, 0.49 | 0.33, 0.55 | 0.38, 0.71 | 0.58, 1.06 |
| That, with wider windows for every ledger's questions and none on `Submit`s (55ee6e8) | 0.49, 0.57 | 0.38, 0.60 | 0.68, 1.24 | 1.05, 1.16 |
| Chosen: wider only for what an honest ledger could be vouching for | 0.25, 0.51 | 0.24, 0.48 | 0.26, 1.42 | 0.34 to 0.55, 0.63 to 0.89 (four runs) |

**The test still failed with two faulty members on these eight cores,** until the fixed share. Every refund was within 2 s, but it also wants nine accepted payments in ten within a second. In the last column that tenth
took 1.1 to 1.8 s in all four runs, and in the one before it 1.01 s. In the runs where we kept the times in order, the slowest were those of the flood's first seconds, when two consecutive proposers
have just stopped and the windows have yet to narrow. Holding back the collector's batches too changed nothing (1.20 to 1.26 s in three runs), and was not kept. The third row passed, in its one run.

## What we learned on the way

**A fair share of a saturated processor is still slow.** With turns alone an honest payment was first in every queue, but each block held 14,000
observations and each stage waited for one. So we made the windows narrow with the delay, as TCP Vegas does.

**The throttle was wrong three times.** It first learned the log's best time only from entries of observations, and a healthy committee sends none until a flood
brings them. It then narrowed by the age of an entry even while the log was stopped, which held up the unanimous path; two older tests caught that. And it
widened again in the middle of a stall.

**A backlog bought a faulty proposer time.** Timeouts stretched eightfold with a full block waiting, and anyone can fill one. Two faulty proposers stopped the log for
nearly 3 s at the start of a flood. Twofold failed `TestAFullBlockIsGivenTimeToArrive`, so it is threefold.

**No rate limit suits a wallet.** An honest one needs 10,000 `Submit`s a second, and that many made-up ones keep seven processors busy. Only its ledger knows which are
real, so the ledger now counts them. `Submit`s beyond the count wait rather than being dropped, since one may be a timely signature.

**No rate limit suits a ledger either.** One customer's dust would use it up for all the rest. A ledger bounds its open questions instead.

**On later ledgers, dust and honest payments have the same payer,** and may have the same payee. We considered sharing by amount or by deadline, which the attacker chooses, and having
connectors forward certificates, which needs them to be up. A connector now puts 14 bits of its sender's pseudonym in the `Prepare`. The escrow's note would have needed no new field,
but a ledger keeps for good the certificate of any executed escrow that has a note.

## What it costs honest load

Narrow windows make small blocks, which is the wrong thing when the overload is honest. These are single runs on eight cores, far too few for either workload, and
they include every other change since 774206f.

| | 774206f | Every busy caller narrowed | Chosen |
|---|---|---|---|
| `corridor` at 40 million an hour for 15 s: paid | 72% | 57% | 61% |
| `storm` at 1 million an hour: median and last refund | 5.1 s, 7.0 s | 9.2 s, 11.3 s | 7.2 s, 9.5 s |

The last `storm` figure is from the fourth row above, and the last `corridor` figure from before a narrowed window was kept for 2 s rather than 0.5. On 32 cores that others were using too (a load of 45), the fourth row's build refunded
the 20,000 deadlines of `storm` at 2 million an hour in a median of 0.66 s, the last in 1.19 s.

## With the fixes taken out

Each of fourteen rules was removed in turn, and the test written for it failed: the turns at the notary and at the ledger, the promotion of a check, the wait for a timely signature,
the bound on a block, the cache of pages, the wallet's list of ledgers, the throttle, credit, the pace of rumours, the two rules on seats, the silent committee, and bulk verdicts.

With the turns, the rooms and the price of an `Ask` taken out, the member's attack in `TestVerdictsAreLate` had refunds 8.8 and 21 s late. `TestOneCustomerDelaysEveryonesRefunds` still passed without them, because
the wallet now lets one account hold only 8,448 payments. The 0.23 s above was measured before that limit, with all 300,000 held.

We later ran that test with the wallet's limit taken out, and its assertions unchanged. The customer then had some 69,000 payments held. Lifting its token's allowance too
did not raise that, since an account whose receiver does not answer starts only some 730 a second. Each cell is the longest refund of one run on 8 cores, and the bound is 2 s.

| Taken out | With the token's allowance | Without it |
|---|---|---|
| The wallet's limit for one account | 0.14 s | 0.13 s |
| That, and the turns at the ledger's questions and the notary's publishing | **3.9 s** | **3.5 s** |

In the 3.9 s run, one refund that shared its date with the four late ones was dated 0.08 s before its deadline. We did not find out why, and saw it in no other run.

## Left over

Seats and charters are still never freed, and made-up verdicts are kept for good. Both need a horizon. A sender with hundreds of accounts has hundreds of turns, within its wallet's one.

## Refunds under attack

A flood stretches a faulty proposer's turn by up to 325 ms. The worst plan that we know for two faulty proposers of seven keeps an entry out of a backlogged log for 1.65 s, on a simulated clock.

These are from `lab/attacks`, with the whole network and its attackers on eight cores. The first two have four notaries, and the rest seven.

| Attack | Longest refund | Accepted payments, median | Longest |
|---|---|---|---|
| One member asks each notary about 10,000 different payments a second | 0.09 s | 0.03 s | 0.04 s |
| One customer lets 300,000 escrows reach one deadline, with the wallet's limits not in force | 0.23 s | | |
| One customer lets 8,400 reach one deadline, through a connector | 0.44 s | 0.07 s | 0.68 s |
| Two ledgers and two wallets each make up 10,000 payments a second | 0.39 s | 0.25 s | 0.83 s |
| The same, with different payments for each notary | 0.54 s | 0.40 s | 0.91 s |
| The same four, the wallets with forged signatures, and two faulty notaries that forge too | 0.47 s | 0.41 s | 0.92 s |
| The same four with true signatures, and two faulty notaries with made-up entries and batches | 0.86 s | 0.49 s | 1.02 s |

The last row is the worst of six runs.

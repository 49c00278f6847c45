# Faulty notaries, far apart

**Problem.** With a dead or lying member there is no unanimous vote, so every verdict goes through the log. On `world` the log alone took more than twice the floor for the slowest 1%.
Wallets need some 5 s to move to a whole committee, and a network that trusts only 3f+1 notaries has nowhere to move.

**Decision.** A block may have the next height skip up to two proposers, and each proposer skips those that it has seen fail. A member waits for the last honest vote of a round for as long as the distances need.
Members stop waiting for the fast path as soon as a member is known to be at fault. No rule for signing a vote, an observation or a page has changed. [The notary's page](../docs/notary.md#the-log) has the rules.

All runs had one machine of eight cores for 470 processes, at 300,000 payments an hour, which keeps four to six of those cores busy. Twice the floor's p99 is 2,040 to 2,090 ms.
These are the final rules, on fresh seeds, for 30 s each. The faulty members were always on the committee in use. The mark counts from 2 s, as `world`'s own do in a run of that length; the whole run counts every payment.

| Two members | From | Notaries | Whole run: p50, p99 | Within twice the floor, by the mark |
|---|---|---|---|---|
| All four faults at random† | 0 s | 10 | 677; 2,000 | 99.66% |
| Dead† | 0 s | 10 | 688; 2,036 | 99.87% |
| Lying | 10 s | 10 | 657; 1,857 | 99.57% |
| All four at random | 10 s | 7 | 881; 1,571 | 100% |
| Equivocating | 0 s | 7 | 759; 1,343 | 100% |
| Censoring | 0 s | 10 | 570; 1,642 | 100% |
| Silent | 0 s | 7 | 904; 1,629 | 100% |
| Lying | 0 s | 7 | 1,061; 1,829 | 99.96% |
| Dead | 10 s | 7 | 1,001; 1,723 | 100% |

† Before two last small changes, to the choice of a replacement and to what counts as a backlog.

The mark needs 99%. The margin is thin for faults in the first seconds: some runs of 20 s, below, missed it. Once wallets have moved, a second's p99 is about 1,100 to 1,500 ms. We have not run 300 s, nor `world`'s own rate.

`meridian` at 2 million an hour fills the same machine. For 15 s, on one seed, its p50 was 939, 571 and 454 ms with these rules, and 1,190 and 448 ms without skipping, the new waits in the log and the shared hurry.
All but the run with 454 ms missed their latency marks, and each took 12.1 to 12.7 ms of CPU a payment. So we saw no cost, but have not measured its top rate.

## Where the time went

We logged each height of the log with its proposer, its round and its time.

| Stage | Cost on `world` | What we did |
|---|---|---|
| A good height | 250 to 400 ms, and a payment waits for about one and a half | It lost the 25 ms between blocks. The rest is three crossings among five members, all of whom are needed. |
| A faulty proposer's failed round | 600 to 1,000 ms, twice in every seven heights | Skipping |
| A censor's block | A whole height, twice in every seven | Skipping |
| An honest proposer's round, when liars vote early for something else | 2f+1 votes of any kind start the timeouts of 50 and 5 ms, which could end before the furthest honest vote came | The wait is at least twice as long as a round's votes take. In a test with two near liars and one far member, failed heights fell from 13 to 1. |
| Waiting for the fast path | 400 ms, more on a busy machine, for each wallet's first batch and after each seal | It ends for all at a forged vote, at a lost link, or when most wallets' batches fail. |
| A new committee | It had its charter two heights before its members could vote | It gets its first charter once they can. |
| Accusing a member, and founding | In one run, 3.4 s until wallets asked and 1.3 s more | Unchanged. Each of those waits is a guard against [taking load for a fault](choosing-by-delay.md#load-passed-for-distance). |

What is left is about 500 ms over the floor at the median, and 700 at the slowest 1%, for as long as verdicts go through the log.

## The designs that we measured

These are 20 s each, with seven notaries, of which two fail at 2 s. Each cell is one run's p50 and p99 in ms, over all its payments. Each row adds to the one before, but for the last two, which each add to the fifth.
The same binary and seed can differ by 300 ms at p99, so only the larger steps mean anything. The mark was met by the silent runs, the second dead one, the third, fifth and last with censors, and only the fourth with all four.

| Design | Dead | Censoring | Silent | All four at random |
|---|---|---|---|---|
| Before | 1,122; 2,219 | 1,125; 2,491 | 966; 1,679 | 1,142; 2,383 |
| Skip whoever last had a bad turn; wait for the last vote | 1,123; 1,829 | 1,085; 2,346 | 1,032; 1,828 | 1,246; 2,417 |
| Judge censors by f+1 authors' entries; no gap between blocks; one hurry for all wallets | | 1,094; 2,157 | | 1,290; 3,447 |
| Blame adds up, and contrary votes earn some | | 1,100; 2,451 | | 1,043; 2,114 |
| Entries are due from the precommit | | 1,112; 2,199 | | 1,183; 2,368 |
| At most 35 ms between a member's entries, not 100. We dropped this. | | | | 1,155; 2,531 |
| Give up on open batches at once | | 1,135; 2,228 | | |

In these short runs the slowest 1% is a poor guide. We listed one run's sixteen slowest payments, and all had started in its first 1.6 s. Wallets have no figures then, the machine is at its busiest, and they lock slowly.
With no fault at all, the first second's p99 was 2,075 and 2,395 ms. With the fault at 8 s, the last designs gave 926 and 1,719 ms for censors, and 989 and 1,987 ms for all four.

With ten notaries and all four faults from the start, the whole run had 877 and 2,442 ms before, and 711 and 2,325 ms with the fifth design. With the later charter as well it had 882 and 2,386 ms, and missed its mark, with 97.2%.
Four committees were founded in that run, so the later charter has not been shown to gain anything. We kept it since a committee that cannot vote can only delay a payment.

## Wrong guesses

- **That the member before a censor would see it censor.** Entries were due from a member's prevote, but a proposer prevotes just after it has put all that it has in its own block. So the one member whose opinion counted never had any evidence.
- **That the most recent offence is the worst.** An honest member that was blamed once by mistake then ranked below a liar who had been skipped for a while.
- **That all wallets should repair a committee with the first members in order of key.** That would found one replacement, not three. But in the market's tests it was a distant one, and a nearer one was founded straight after.

## Designs that we did not build

- **A leader that stays until it fails** needs a veto against a slow or censoring leader, and gives the log one member's share of bytes, not seven.
- **Jumping a suspect's round** by voting nil twice at once needs no field in the block. But with f members dead, one honest member's mistaken opinion would fail a round. A mistaken skip costs nothing.
- **A second certificate from 2f+1 members, outside the log,** would save about a height. It is a new signing rule, and needs its own model.

## Other waits that suit loopback

The ledger's election timers hold with replicas 80 to 400 ms apart, in simulation: [the ledger's page](../docs/ledger.md) has the times. We only read the rest, and changed none.
A proposal that outlasts the connector's 2 s is judged afresh. Time beyond its second of grace costs a party four seconds for each, against 120 that the payment earns. The receiver's 500 ms margin covers 110 ms to the furthest member.
A ledger's repeated question, and its client's pause of 50 ms, cost only messages when early.

## What is left

- The aim of 1.4 times the floor is out of the log's reach at these distances.
- A faulty proposer gets a turn again when its blame runs out, after one to three minutes, unless it also votes badly. One that is slow but never fails is not skipped, and nor is the third of three in a row.
- Two faulty members can have four honest ones skipped, which cuts the log's capacity in a backlog.
- Five hostile wallets, if they are most of those that are active, can have every wallet's payments sent to the log as well as voted on.

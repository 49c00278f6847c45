# The gate

[The throttle](overload.md) has since replaced this window.

**Problem.** Past its capacity a network does worse than at it, so wallets must hold payments back ([speed](speed.md)). The first gate
set its window to a measured rate times 400 ms, or 260 ms in a lasting backlog, and had a separate ramp for restarts. Three things were wrong.

1. **It refused what the machine could carry.** Offered 35 million an hour it paid 27, which is less than passes. The narrow window
   made batches small, and so kept the backlog that had set it off.
2. **It could not see the committee.** A payment left the window 300 ms after its offer, and the window closed only if the wallet's own
   machine was strained. On separate machines a full committee therefore had 90,000 payments open, each taking 3 to 6 s.
3. **An idle wallet's rate is zero.** In a model with 1,000 orders a second and 200 ms of transit, the first burst under strain left up
   to 935 waiting, and took 3 s to clear. With the new gate it is 110, and under 1 s.

**A wrong guess:** that 1 or 3 had failed the power-cut test. It was the collector ([recovery](recovery.md)).

## Options

Each arrival now moves the window by up to one, by how much sooner or later than the target it came. One that has not come in 2 s counts as late. That also does the ramp's work.
These are single runs of `meridian`, of 30 s near capacity and 20 s in overload, on two 32-core VMs. Figures are percent of honest payments.

| Gate | Target, ms | Near capacity: paid, within 1 s | p50, ms | At 60M/h: paid, within 1 s | p50, ms |
|---|---|---|---|---|---|
| *At 36M/h; seeds 301, 302* | | | | | |
| By rate (f8818a4) | 400, then 260 | 94.3, 91.5 | 419 | 59.6, 51.9 | 550 |
| By arrival, the window ending at the offer | 330, the VM's first run | 79.8, 74.4 | 483 | 60.8, 50.1 | 612 |
| | 400 | 97.1, 92.4 | 474 | 62.2, 49.8 | 698 |
| … counting the overtaken as late | 400 | 97.6, 91.9 | 484 | 66.4, 50.3 | 708 |
| | 500 | 100, 98.3 | 438 | 64.1, 42.7 | 854 |
| *At 35M/h; seeds 306, 307* | | | | | |
| By rate (f8818a4) | 400, then 260 | 76.6, 71.6 | 448 | 57.6, 49.2 | 563 |
| By arrival, to the end (c771acf) | 700, then 450 | 99.9, 95.7 | 535 | 58.1, 41.0 | 793 |
| | 850, then 550 | 87.9, 73.3 | 708 | 62.8, 40.8 | 826 |
| **… with one target** | **650** | **100, 99.99** | 297 | 68.4, 47.6 | 836 |

The VMs' speed wandered by more than most of these differences. A gate does little until payments are late, and yet
in the first second the last three rows' medians were 359, 375 and 246 ms. A third VM was starved by its host in five short runs, which paid 42 to 68% at 40 and 70M/h. On it the window that ends at the offer, with targets of 700 and 330 ms (d2cceea, but
for the 700), failed 300 s at 35M/h, with 88.5% paid.

**Chosen: one target, of 600 ms** (e6c434c). The second never bought a payment within the second, and it was one more mechanism. Counting the
overtaken changed nothing that we could see, and would let a slow ledger close the gate. 600 is a little under the 650 that we ran, for the
slowest payments' sake; [the final runs](speed.md#the-final-code) are of that.

**What it costs.** In overload the median is some 800 ms, not 550, and about as many are paid within a second as before, not more.

## When to take care

A gate that always held payments to 600 ms would shut on a slow ledger, or at a distance, where holding back gains nothing. So it
needs a reason: a strained machine, long rounds, a restart, or now **more than f notaries that say they are behind.** A wallet could time
verdicts itself, but not tell a full committee from a far one. A notary can: it counts the payments that it has observed and not decided.

## Left

- With a reason for care *and* payments that take over 600 ms for another, a wallet lets in only 16 ÷ (their time − 600 ms) a second.
- The busiest wallets are refused first. That unbalances corridors, so a long overload also ends in refusals for want of liquidity, each
  of which costs several proposals: 3% of the orders in those 300 s.

## By turns

f8818a4 against 9a8b041, which has this gate and the changes made beside it, at 32M/h for 30 s. The host was taking the VM's CPUs
in all but the last pair, and more from the old code's runs, so this shows no loss rather than a gain.

| Seed | Old: paid, within 1 s, p50 ms, MiB, seconds waited for the host | New |
|---|---|---|
| 311 | **failed:** 72.7, 68.8, 425, 10,385, 208 | **failed:** 98.3, 91.1, 549, 9,911, 68 |
| 312 | **failed:** 64.0, 56.9, 555, 10,356, 381 | **failed:** 72.6, 56.6, 761, 9,708, 314 |
| 313 | **failed:** 71.4, 67.6, 416, 10,406, 228 | **failed:** 91.5, 83.9, 604, 9,856, 116 |
| 314 | passed: 100, 100, 286, 10,519, 1 | passed: 100, 100, 294, 9,466, 18 |

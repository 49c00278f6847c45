# 686. One faulty member's requests for old endorsements take a core from each of the others

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a tester of the notaries
- Tests: `TestAMemberThatAsksForEveryPageInTurnHasFewRead`

**How it showed.** A committee had 1,317 pages, with 937,501 verdicts, from 150 s of bulk payments. One member then asked each of the others for 1,000 endorsements a second, on real processes with eight cores.

| Pages asked for | Cores used by each honest member | Median payment |
|---|---|---|
| Always the same one, two runs | 0.07 | 35 ms |
| Each in turn, two runs | 1.19–1.21 | 68–77 ms |
| Each in turn, with the last release | 1.20 | 75 ms |

Every payment was paid, refunds came within 0.1 s, and the load ended within 2 s of the attack. By the code, a ledger's replica can do the same with `Ask`s. That was not run.

**Promise broken.** notary.md: "Whoever makes a lot of work delays only itself".

**Cause.** `Desk.page` charged a caller one of its 1,000 tokens a second for reading a page and building its tree. A full page takes over a millisecond, so that limit holds nothing back, as in [bug 681](681-muster-calls-take-a-core.md).
The desk keeps only 1,024 pages in memory, so a caller that goes round more than that misses every time.

**The fix.** A page costs one more token for every 200 verdicts, whoever asks and by whichever message. So a caller has at most 167 full pages read in a second, after a burst of 341. The attack on processes was not run again.

**Cost.** An earlier trial of this was dropped for its cost, which we now accept. Honest callers have the same limit, so a ledger that comes back with an escrow on each of 3,000 full pages needs 16 s for them, where it needed 1 s. That follows from the limit, and was not measured.
Pages have over 200 verdicts only at thousands of payments a second, and closings take their place within minutes.

**Not chosen.** Storing each page's root would make an endorsement cheap, but not an `Ask`, which needs the tree.

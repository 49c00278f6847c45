# 686. One faulty member's requests for old endorsements take a core from each of the others

- State: open
- Class: E
- Takes: a hostile member
- Found by: a tester of the notaries
- Tests: `TestAMemberThatAsksForEveryPageInTurnHasFewRead`

**How it shows.** A committee had 1,317 pages, with 937,501 verdicts, from 150 s of bulk payments. One member then asked each of the others for 1,000 endorsements a second, on real processes with eight cores.

| Pages asked for | Cores used by each honest member | Median payment |
|---|---|---|
| Always the same one, two runs | 0.07 | 35 ms |
| Each in turn, two runs | 1.19–1.21 | 68–77 ms |
| Each in turn, with the last release | 1.20 | 75 ms |

Every payment was paid, refunds came within 0.1 s, and the load ended within 2 s of the attack. By the code, a ledger's replica can do the same with `Ask`s. That was not run.

**Promise broken.** notary.md: "Whoever makes a lot of work delays only itself".

**Cause.** `Desk.page` charges a caller one of its 1,000 tokens a second for reading a page and building its tree. A full page takes over a millisecond, so that limit holds nothing back, as in [bug 681](681-muster-calls-take-a-core.md).
The desk keeps only 1,024 pages in memory, so a caller that goes round more than that misses every time.

**What was tried.** A trial charged one more token for every 100 lines. It passes the test, and was not kept, because it allows only some 90 full pages a second to honest callers too.
A ledger that comes back from an outage may have an escrow on each of thousands of full pages, and asks for them just as the attacker does. A member that serves it must then ask the others for their endorsements of the same pages.
Both would be ignored beyond the limit and have to ask again, so those escrows would stay locked for longer. That follows from the code, and was not measured.

**A way to fix it.** Make the answer cheap. An endorsement needs only the page's root, height and history, which could be stored beside the page. That adds a row to the store's format.
An `Ask` needs the tree too, so old pages would also have to be read outside the notary's loop, with callers taking turns.

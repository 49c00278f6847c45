# 1003. After a restore, a connector may log a loss that then mends, and a wallet may list a break late

- State: open
- Class: B
- Takes: a restore
- Found by: the simulator, in 2 of 3,000 seeds
- Tests: none

**How it shows.** `relay-lab sim --restore --seeds 3000` fails a seed or two. No money is wrong in either.

- "A loss is reported": a connector logs that a restored ledger lists a break for it, which is true. The hop is put back 9 s after it was listed, and the connector waits only 5. It used to count those from the ledger's opening alone, and four seeds failed.
- "An honest connector is whole": a wallet lists an `undelivered` break just after the audit has settled the others, and the audit does not look again.

We tried having the audit take a report for true if the connector was paid only after it, and 4,200 seeds then passed. A reviewer found that this only excuses the symptom, so it was undone.

**What would fix it.** Log that a break has mended, and take it off the count of losses.

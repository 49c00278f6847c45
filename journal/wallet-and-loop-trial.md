# A trial of the wallet and the loop

**The problem.** [Receiving](receiving.md), [sending](sending.md) and [the loop](one-loop.md) had been checked only by their authors.

**The method.** Somebody who wrote none of it read the code, and wrote tests for what that suggested. We found no way to lose money in those three. A simulator seed found one in reconciling.

| Bug | Found by | State |
|---|---|---|
| [1603](bugs/1603-scan-across-a-restore.md). A connector pays for nothing if a second ledger is restored during its scan | A seed | fixed |
| [1600](bugs/1600-filed-for-ever.md). Empty commands without end after a restore | Reading | fixed |
| [1601](bugs/1601-shut-ledger-hides-records.md). A shut ledger hides the records that it has | Reading | open |
| [1602](bugs/1602-twin-offered-with-a-ticket.md). A ticket offers an ID that has ended | Reading | open |

Two smaller things came from reading, and have no test. The guide said that a key is still free after `busy`, but the door does not look, so the repeat of a paid order can get `busy`. The guide now says so.
And a connection's first write could set the watchdog after its owner had gone to sleep, so that now wakes the owner.

## What was run

| Trial | Result |
|---|---|
| One offer under 6,000 random orders of consents, forgeries, withdrawals, answers, rescues, commits and crashes | No panic, and no broken promise |
| Seven meshes that share buffers and descriptors, with small sockets, and links that both ends keep ending | No gap without a `Down`, and no wrong byte. No race in five runs. |
| The simulator with tickets: 800 seeds of locks, and 400 of keys | All passed |
| 400 seeds of restores, with tickets; 1,500 others after the fix, without | Bug 1603; all passed |
| The tests of `node`, `link` and the wallet's `api`, under the race detector | Passed |
| `corridor` on processes built with the race detector, at 300,000 an hour for 20 s | Passed, with no race |
| `amnesia` on `corridor`, built so, at 200,000 an hour for 60 s | No race and no breach. **It missed both marks that follow its blackout.** |
| The same seed with the ordinary program | Passed, with every payment paid |
| `go vet` of `link`, `node` and the program, for macOS | Passed. Nothing was run there. |

In the run that missed, 20 slow processes shared four cores with a build. Some took 5 s from the kill to start again, so the next kill came as the ledgers had just found leaders. We take that for the cause.

## Wrong guesses

The random test first failed in 169 seeds. In those that we read, the sender had withdrawn a payment whose escrow was already refunded, which harms nobody. Its three checks of withdrawals and changed answers now apply while the escrow is held, and then every seed passes.

We planted three faults to try the new tests, and two went unseen at first. Chance seldom crashed the wallet just after a ticket, so half of the seeds now begin that way.
And a reused buffer made a link hang up, whose `Down` excused the gap, so a malformed message now fails that test. All three are now seen.

## Not tried

Notes, stubs, receipts, the sender's stages and the door were only read, beyond what the runs above do with them. Nothing here tried tickets with a frozen account or a bank, a hostile peer on a real socket, or a rate near the top.

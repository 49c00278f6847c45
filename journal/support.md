# Finding a payment

A customer calls with an ID from a statement, or with a date and an amount. The ledger finds a payment only by its sender's key, and a history could only be paged. The aim was a search in under 100 ms on an account with a million payments, with no work added to any payment.

**The index is built by the first search, in the wallet's memory.** A search reads as far back as it must, and remembers about 60 bytes of each payment that it passes. Later searches read only what is new, and the pages that have their hits.

| Option | A payment pays | The first search of old payments | Later ones |
|---|---|---|---|
| An index in the ledger | A write on each replica | Quick | Quick |
| An index on the wallet's disk, fed by its stream | A write, and a rebuild after each takeover or restore | Quick | Quick |
| No index | Nothing | Slow | Slow |
| **An index made on demand** | Nothing | Slow | Quick |

So the aim is met for every search but an account's first deep one after a start.

**A statement's balances are asked for.** The ledger keeps no old balances, so they are worked back from the present, and a statement of an old month reads every payment since. The API's default still reads only its period. The command and the console ask for the balances.

## Timings

`go test ./lab/interfaces -bench Firms -timeout 0 -args -payments 1000000` has one account receive every payment, on real processes. These are means of three calls on two cores, which other work shared. That work was heaviest during the first search, so its time is only an upper bound.

| With a million payments | Takes |
|---|---|
| **The first search that reaches the oldest payment** | **227 s** |
| After that, a search by ID, of the oldest or the latest | 1 to 2 ms |
| The first page of a filter by date, amount or counterparty | 6 to 7 ms |
| `relay find`, with the start of its process | 34 ms |
| A trial balance of the present, with 1,000 accounts | 40 ms |
| A trial balance from before all the payments | 28 s |
| The operator's statement of that account | 52 s |

With a thousand payments, each of these took under 0.4 s. The first search reads one page at a time, and a filter by date does not skip to its date. Those are the two things to change next.

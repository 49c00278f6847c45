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


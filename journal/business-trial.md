# A trial of the bank, the back office and the payroll

**The problem.** [A bank's own core](pooled-names.md), [the back office](back-office.md) and [the payroll](payroll.md) had been tested only by their author, and the bank's fault test had never been seen to fail.

**The result.** Crashes, pauses and lost disks broke nothing. A restore of the ledger broke all three, since each keeps a fact outside the ledger: a posting, cash in a hand, a filed export or a count of tries.
Their promises are now [numbers 12 to 14](../docs/promises.md).

| Tried | Outcome |
|---|---|
| The bank's fault test, before and after these fixes | It passed, with 14,462 and 14,522 orders. The new comparison of totals raised no false alarm. |
| `TestCashFreezesAndExportsHoldWhateverFails`: tills, batches, freezes and exports on real processes, while the wallet and the ledger are paused and killed, and the wallet loses its disk | It passed. 76 exports joined up, and had each of 4,348 movements of cash and 1,988 payments once. No key of cash took another amount, and nothing left a frozen account. |
| An Open Payments grant against a freeze, and against a restore's halt | It spent nothing. |
| A restore at either end of a payment between banks, with the wallet's disk lost | It was posted once. |
| Other things in a restore's lost window | Bugs 1520 to 1525, all fixed. Two of them paid wages twice. |
| A short disk, an edited payroll, and a day closed early | Bugs 1526, 1532 and 1533, all fixed. |
| The other gaps that the designs admit, and a pooled sender's payroll | Bugs 1527 to 1531 and 1534, open. 1528 is the worst. |

## Planted bugs

Apply one from `lab/banks/bugs` with `git apply`, and run `RELAY_SLOW=1 go test ./lab/banks -run EachCustomer`. Each was caught at its first run. Those runs waited 45 s for the books to agree, and not the test's four minutes.

| Patch | Caught by |
|---|---|
| `commit-repeated` | The mirror never equalled the pool. |
| `silence-means-yes` | Overdrawn customers, and a payment to nobody. |
| `sweep-releases-unasked` | The mirror never equalled the pool. It breaks both the sweep and the cursor, since each mends the other's work. |

## A wrong guess, and what was not tried

I expected a reinstated payment to come back without its note, pass for a plain transfer, and so be posted again under another ID. It keeps its ID.

The restores ran in one process, in universal mode and without load. Scopes were checked by reading each route and by their author's test, and no hole was found. Nobody has failed PostgreSQL over to a standby, or a ledger of several replicas under a bank.

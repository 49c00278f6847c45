# Open Payments on a disk that may be old

This design was replaced by [Open Payments on rows](open-payments-on-rows.md).

**Problem.** A wallet keeps nothing that money depends on, so it can lose its disk. Open Payments brings two such things:
what a grant has spent, and whether it was revoked. A quote is easy: its ID is the payment's idempotency key. But a payment
has only one key, so the ledger cannot also count a grant's payments by it.

**Options.**

1. *Trust the disk.* With the ledger taken out of `advance`, the test that restores an old disk fails, as it must.
2. *Tag each payment with its grant, and read the history at each start.* Not built. It misses a Prepare that the last
   process still has on its way, knows nothing of revocations, and makes a start as slow as the history is long.
3. *End every grant at each start.* Not built. It is safe, but a restart would cancel every standing order.
4. *Number a grant's acts, and inscribe each on the ledger first.* Chosen. A voided slot with a note is already a
   write-once register, so the ledger needed no change and the wallet's core one function. A wallet that is behind is
   handed the act that it missed. The same collision orders concurrent requests, so there is no lock for each grant.

**Its price** is a ledger read for each request under a grant with consent, and a ledger write for each act. Medians of 200
calls from the official client to the demo network, on a machine busy with other work (load average over 100 on 32 cores):

| | Grant without consent: disk only | With consent: ledger too |
|---|---|---|
| Read | 4.8 ms | 5.7 ms |
| Rotate a token | 5.8 ms | 8.8 ms |

Such a grant also stops working while the ledger is down, when it could not pay anyway. Grants without consent stay off the
ledger, or any stranger could write to it. **A ledger that prunes its history must keep voided slots and their notes.**

**The receiver's side** counts payments from the ledger's history, from a cursor saved with the counts, so an old disk
recounts by itself. Webhooks use the history as their queue in the same way. Neither has a backlog that only it could lose.

**What was wrong at first.**

- A client's keys are fetched from its own wallet. When that was down, the answer was 401. The test under load cut its
  power, and a client that was repeating a payment got what looked like a final refusal. It is 503 now.
- Offers were posted in batches. A sender chooses an offer's memo and deadline, so one that upset the endpoint could have
  held up all others for an hour. Each now has its own retries.

**Do the tests bite?** Each of these was broken by hand, and at least one test failed for each: the acts, the sync, the
key's derivation, the room kept for accepted offers, the check on private addresses, and the exemption from auto-accept.

**Libraries.** Webhooks are signed by the Standard Webhooks library. The release of `yaronf/httpsign` that we could get needs Go 1.27,
so `signature.go` builds the signature base itself, on `dunglas/httpsfv` for the parsing.

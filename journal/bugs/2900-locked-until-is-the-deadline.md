# 2900. An atomic payment that lapses is always refunded after its quote's `locked_until`

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAnAtomicQuoteLeavesTimeForTheRefund`

**How it shows.** The API says that `locked_until` is "when the money is back at the latest". With every notary up, it was back 50 ms later. [The bound on a verdict](../../docs/notary.md#from-deadline-to-verdict) allows 1.69 s.

**Cause.** `describe`, in `send/quote.go`, gives the deadline itself, which is the earliest that a notary may abort. In universal mode it gives the latest expiry, with no time for the refund's commit.

**A fix to try.** Add the bounds of the verdict and of the home ledger.

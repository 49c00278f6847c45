# 2900. An atomic payment that lapses is always refunded after its quote's `locked_until`

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAnAtomicQuoteLeavesTimeForTheRefund`

**How it showed.** The API says that `locked_until` is "when the money is back at the latest". With every notary up, it was back 50 ms later. [The bound on a verdict](../../docs/notary.md#from-deadline-to-verdict) allows 1.69 s.

**Cause.** `describe`, in `send/quote.go`, gives the deadline itself, which is the earliest that a notary may abort. In universal mode it gives the latest expiry, with no time for the refund's commit.

**The fix.** It adds the home ledger's worst commit in both modes. In atomic mode it also adds 8 s, which is the derived bound on a verdict for seven notaries 150 ms apart, two of them faulty.

**Cost.** The time is now an upper bound, and seconds later than a usual refund.

# 4280. Payouts keep a treasury account from accepting payments

- State: fixed
- Class: E
- Takes: a payout within a second of a treasury account's first use, or of the end of a restore
- Found by: an independent trial
- Tests: `TestATreasuryAccountComesToAcceptPaymentsDuringAPayout`

**How it showed.** Two of six new seeds of a treasurer's life stalled in their first chapter. Every payment to either treasury account was refunded at its deadline, and `relay desk pay` waited behind them.

**Cause.** Only a sweep turns automatic acceptance on, and a sweep was skipped while a payout from that account was under way. With a rebalancing in each direction, each held up the sweep that the other was waiting for, and the payouts behind them took the turn as soon as it was free.

**The fix.** Only the moving of money needs the turn. The account is told to accept without it.

# What a connector may lose in universal mode

**The problem.** A machine that is starved for longer than a payment's gap costs its connector that payment ([bug 862](bugs/862-starved-connector-loses.md)). The brief excepts this, and no design prevents it. But nothing bounded the loss, short of the whole account, and P60 promised more than the brief.

**The decision.** By default at most half of an account is in universal payments. A connector whose news or claim has used half of its gap takes no more on that ledger for one gap. `atomic_only` declines the mode. P60 now says what the brief says.

| In the simulator, with the limits on liquidity off, nine payments of 10,000 from an account of 100,000 | The connector loses |
|---|---|
| The news is 2 or 5 s late | nothing |
| It is 15 s late | something, and no more than 50,000 |

The `universal` workload passed with these defaults, with all 2,223 honest payments paid. That was one run, at 200,000 an hour for 40 s, on four cores. It has not been run at its full rate.

## Options

- **A plain cap** would be a small pool that a few griefers could fill, since the shares of [liquidity](liquidity.md) are parts of what is free. So a universal payment is judged as if the free money ran out at the cap, and the shares shrink as that comes near.
  Wallets are told those smaller shares for both modes, since a `Room` names none. That was not measured under grief.
- **Half** was chosen because the workloads fund each link with four times its worst need, which leaves a factor of two. It is a judgment. One story had a connector promise 60% of its money, and now sets the percentage.
- **Lag is measured on claims,** and not by the wait for a CPU, which only a node on a shared machine knows. A ledger that lies about its times pauses only payments on itself. An execution that a starting connector finds is not counted, since that time is its absence.
  The pause cannot save what was already locked, and was not tried against bug 862's starved machine.
- **Declining** lists a gap of an hour, which no universal route can afford. A field in the listing would let a wallet give a better reason than `lock_too_long` when there is no other route, at the price of a change to the protocol.

## Room on a line

Each ledger has only as many universal payments under way as its line could carry 512 bytes for in half of the shortest gap of its pairs, not counting any time for a fragile ledger or for over a second of downtime. One wallet may have half of what the others leave.
A connector measures each line with padded echoes when it links, and about once a second while more than eight are under way. If the line has slowed, it voids the payments that it has yet to pay out, as `ledger_slow`.

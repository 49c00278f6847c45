# Prices that are probably mistakes

**The problem.** A connector wrote `[1, 88]` for `[88, 1]`, and a customer bought 1,000,000 JPY for 114.64 KES.

**The decision.** A connector refuses rates that multiply to less than one round any circle of its own open pairs, and a rate that is over 20% from the last that it offered.

| When | A doubtful price |
|---|---|
| `relay check` | is named, with its line. |
| A reload that changes the pairs | is refused, and the old prices stand. |
| A start | is logged as an error, and its pair is not offered. |

- **A start is never refused,** since the connector may have claims to make. For the same reason a reload that changes no pair goes through, or a bad price would hold up a revocation.
- **The last rates are saved,** or an edit and a restart would pass the band. A connector that has lost its disk has only the check of circles.
- **A jump is confirmed by naming the old rate,** in `was`. A switch would stay on, and let the next mistake through.
- **Fees are left out,** because a large payment makes nothing of them. The search is Bellman and Ford's, in exact fractions.
- **Not caught:** the first rate of a pair that is in no circle, a circle that passes through another connector, and a drift in many small steps. To compare with other firms' listings would let them close our pairs.
  Two ledgers with one asset are not assumed to be at par, since a connector may sell below it to move its money.

Nothing here was measured. The check runs at each reload, and not for a payment.

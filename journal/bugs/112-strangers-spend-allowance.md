# 112. Three strangers at one wallet use up its allowance at another, so honest Open Payments clients get 503

- State: open
- Class: E
- Takes: a hostile stranger
- Found by: the opening review
- Tests: `TestStrangersCannotSpendAWalletsAllowanceAtAnother`

**Seen at ccfae1d** (real nodes in one process): "5 of an honest client's 12 calls, from an address of its own, failed: 503 after 1.0 s"; 2 of 2 runs (5 and 3 calls), 16 s each.

**How it shows.** Three addresses, with no account and no good key, each stay within 500 calls a second at wallet A. Each call says that its keys are at wallet B. Honest clients whose keys are at B then fail at A in a quarter of their calls or more.

**Promise broken.** wallet.md: "a stranger who sends a flood is slowed or told `busy`, and nobody else is."

**Cause.** `keysOf` (`openpayments/address.go`) fetches keys afresh for every request, before any signature is checked, and all from A's one address. `forStrangers` at B gives that address 500 calls a second, like anybody's. So A's callers share one allowance, with no turns. By the code, `price` fetches bills on it too.

**A way to fix it.** Have A pace its own fetches to each wallet below that limit, with its sources taking turns, and join fetches of one URL that are under way. A cache alone is beaten by varying the account, and delays a key's withdrawal. Not tried.

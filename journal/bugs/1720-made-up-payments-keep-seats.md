# 1720. Five hostile wallets can hold all of a notary's seats for as long as they make up a payment a day under each

- State: open
- Class: E
- Family: griefers
- Takes: hostile members
- Found by: reasoning, while fixing bug 514
- Tests: `TestMadeUpPaymentsDoNotKeepASeat`

**How it shows.** As [bug 514](514-five-wallets-take-every-seat.md), but the seats are freed a horizon after the wallets stop or are expelled. Running committees go on.

**Cause.** A notary cannot tell a made-up payment from a real one, and a wallet's ledger belongs to the same firm.

**A way to fix it.** A notary that is full could ask the other members to let its least used committee lapse. One member's word must not end a committee that has no successor, so that needs a rule of its own. Meanwhile a notary can list its `founders`.

Its test shows only that made-up payments keep one seat.

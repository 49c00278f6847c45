# 1328. 4,096 locked payments keep a wound-up committee from deciding any other for that replica

- State: open
- Class: A
- Takes: a wound-up committee, and 4,096 payments on one ledger that it cannot decide
- Found by: an independent tester of winding up and the lone replica's clock
- Tests: `TestLockedPaymentsKeepOutNoneThatCanBeDecided`

**How it shows.** A payment that could be decided gets no certificate, and is not named under `locked`.

**Cause.** A member keeps 4,096 payments open for each caller, and never closes one that it cannot rule on.

**What would fix it.** Let a new question take the place of one that has been found to be stuck.

**Also, from reading only.** A member may inquire about made-up payments. Each costs every other member a row, at up to 512 a second, and no shortage of space stops that.

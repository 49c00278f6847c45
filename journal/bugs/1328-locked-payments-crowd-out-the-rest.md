# 1328. 4,096 locked payments keep a wound-up committee from deciding any other for that replica

- State: fixed
- Class: A
- Takes: a wound-up committee, and 4,096 payments on one ledger that it cannot decide
- Found by: an independent tester of winding up and the lone replica's clock
- Tests: `TestLockedPaymentsKeepOutNoneThatCanBeDecided`, `TestQuestionsThatAreNeverAnsweredKeepOutNoOther`, `TestAMemberCannotHaveTheOthersRuleOnMadeUpPayments`

**How it shows.** A payment that could be decided gets no certificate, and is not named under `locked`.

**Cause.** A member keeps 4,096 payments open for each caller, and never closes one that it cannot rule on.

**Also, from reading only.** A member may inquire about made-up payments. Each costs every other member a row, at up to 512 a second, and no shortage of space stops that.

**The fix.** A new question takes the place of the caller's oldest locked payment. The ledger had the same fault, with 4,096 open questions for a payer, so there a question that has gone a minute unanswered makes way for one that waits.
An inquiry now starts a ruling only if the member's own disk holds a page, a yes or a ruling for that payment. Any other needs a ledger's question, which goes to every member, and at the disk's floor comes out of that ledger's ration.

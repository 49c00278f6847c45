# 420. A griefer with endless new accounts can shut a corridor to new customers' payments that wait for their receiver

- State: open
- Class: E
- Family: griefers
- Takes: a hostile customer
- Found by: a review of the known gaps
- Tests: `TestAGriefersNewAccountsLeaveRoomForAPaymentThatWaitsForItsReceiver`

**How it shows.** A griefer fills a corridor with payments between new accounts, which nobody answers for nine minutes. A newcomer's payment of a thousandth of the connector's account does not fit, even after two minutes of waiting its turn.
On real processes such a siege [failed about half](../standing-consent.md) of a corridor's honest payments, before there was a queue or standing consent. Payments to accounts that accept automatically now get through, and so do those of parties with a record.

**Promise broken.** The brief: deliberate griefers must not tie up a connector's capital until honest payments are refused.

**Cause.** A refund returns everything, so locking money is free. A connector sees the same request from a new account that will stall as from one that will not, so any rule that admits the second admits the first, until the room is gone.

**What was tried.** [Rationing](../liquidity.md) keeps the harm to the griefer's corridors and classes of deadline. The queue helps only when the griefer's deadlines are short.

**A way to fix it.** No rule at the connector can do it. A lock or an account must cost something: a fee that a refund does not return, which is a new feature, or a provider that limits how many accounts one person gets.

# 2761. An order that an earlier release paid can pay again if a restore loses it

- State: fixed
- Class: A
- Takes: a restore from a backup that is older than an upgrade, and a repeat of a lost order
- Found by: a review
- Tests: `TestAnOrderThatIsLostBeforeItIsMarkedIsNotCreditedAgain`, `TestAnUnmarkedOrderThatBothLedgersLoseIsNotCreditedAgain`

**How it showed.** Release 4ac16274 neither marked a key in a bank's core ([2663](2663-earlier-release-left-no-marks.md)) nor tagged an order ([2621](2621-credited-twice-after-two-restores.md)). If a restore lost such a payment, its repeat credited a pooled receiver again.

**Cause.** The core has only the attempt's ID, which is a digest of a nonce that is lost too. So nothing tells the repeat from a like order under another key.

**An independent review** confirmed that, and found the conclusion wrong that no fix exists. The two need not be told apart: once the lost credit is reversed, it is right to pay either.

**The fix.** The wallet reads [the core's list](2410-a-lost-payment-stays-posted.md), and declines an offer that is like a lost credit with no mark. `relay bank settle` reverses that credit, and the order can then be made under a new key.

**Where the argument holds.** A core that does not list shows the wallet nothing, so it could only refuse every such key for good.
The page also named a third case, which has no test and is not changed. That release did not limit a key's time ([2510](2510-fast-clock-key-after-waiver.md)), so after a waiver a repeat pays again if its key is dated over 5 minutes after the restore. Only the waived connector knows that key. To refuse it is to refuse every key until that reports, which is to have no waiver.
A backup that is taken once the wallets are upgraded ends both risks.

**Cost.** A new order that is like such a credit is declined too, until that is settled.

# 2335. A closed account still matches its name, and a holder's own name in capitals or plain letters does not

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestNamesAreComparedAsPeopleWriteThem`, `TestAClosedAccountIsNoAccount`

**How it showed.** This is finding F35, which has two parts. A holder's own name did not match in Turkish or Greek capitals, and "Lukasz Walesa" was not even close to Łukasz Wałęsa. And a numbered account that was closed still matched its last holder's name.

**Cause.** Unicode's folding of case knows no language, and it does not take strokes apart from their letters. The wallet took every numbered account for open without asking its ledger.

**The fix.** Two words are the same if either is the other's capitals by the general, the Turkish or the Greek rules. Strokes count as accents, so plain letters are a `close_match`. A closed account is no longer taken for open, as for [2352](2352-closed-account-order-blames-connector.md).

**Cost.** None was measured.

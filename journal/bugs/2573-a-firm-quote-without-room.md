# 2573. A quote is firm though open payments fill the ceiling

- State: fixed
- Class: B
- Takes: a `ceiling`
- Found by: an independent trial
- Tests: `TestOpenPaymentsCountInWhatIsToldOfACeiling`

**How it showed.** Its payment was refused at once. This remained of bug 2161.

**Cause.** The room that wallets are told left them out.

**The fix.** It counts them, and less room under a ceiling is told at once.

**Cost.** A quote is refused while open payments fill the ceiling.

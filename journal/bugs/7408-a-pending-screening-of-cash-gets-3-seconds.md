# 7408. A core that takes over 3 s to screen cash is called down

- State: fixed
- Class: E
- Takes: a core answers `pending` about a deposit or a withdrawal
- Found by: an independent trial
- Tests: `TestAPendingScreeningOfCashIsGivenTenSeconds`

**How it showed.** A core answered `pending` for 5 s. The deposit failed after 3 s as "does not answer", though the guide gives a core 10 s.

**Cause.** The question was given the time of one request, and not that of a question.

**The fix.** It has 10 s. The screening that another wallet asks for before it locks keeps its 3 s, since that wallet asks again for as long as its order has time.

**Cost.** Cash fails after 10 s, and not 3, while the core is down.

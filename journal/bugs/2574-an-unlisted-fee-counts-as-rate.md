# 2574. A fee that is fed or dropped counts as rate in the profit

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAFeeThatIsNotListedIsNotTakenForRate`

**How it showed.** A profit of 995 was given as 50,450.

**Cause.** The fix of bug 2349 took every trade to have paid the fee that is in the file now.

**The fix.** A trade at the present price, fed or not, counts at its rate. The others count at the slope of the line that fits them, which no fixed fee moves. Bug 2575 remains.

**Cost.** A day whose trades were at past prices, and all of about one size, needs `--rate`.

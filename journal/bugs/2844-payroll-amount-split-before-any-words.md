# 2844. A payroll's `12,500 only` pays 12

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAPayrollPaysNoPartOrNeighbourOfAnAmount`

**How it showed.** Under `receiver,amount,memo`, the unquoted amounts `18,000円`, `12,500 (KES)` and `12,500 only` paid 18 or 12, with the rest as a memo.

**Cause.** Such a row was refused only if what followed the digits was on a list.

**The fix.** It is refused whatever follows them. The list now runs the other way: a few measures, as in `500,160 hours`, let a row pass. A gap in that list costs a refusal, and no money.

**Cost.** A whole amount under 1,000 needs quotation marks or decimals if its next cell begins with just three digits, as `123 Moi Avenue` does.

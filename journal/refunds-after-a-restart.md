# Refunds after a restart

**Problem.** A refunded attempt needs a sequel: another attempt, or a void that ends the payment. A wallet has no disk for payments, so at its start it reads its ledger's history backwards
for refunds that lack one. In [a starved run](starvation.md#round-the-core) three payments **never ended**, and one more did not in a later run of the old code. Their money was back, but they would have stayed pending until someone asked.

**Cause.** The reading stopped 18 s before the last slot that the wallet had filled, on the view that it had been alive then and had dealt with anything older. Those refunds were dated 103.8 s, just before
a blackout. The record has the restarted wallet's voids from 128.3 s, before it served customers: it acts on what its stream shows while that is still catching up. So its own new acts moved the stopping point past them. Two quick restarts would do the same on any machine.

**Options.**

- *A wider margin* fails with a longer outage.
- *Ignoring this life's acts* leaves the case of two restarts.
- *No acts until the reading is done* delays every start, and a wallet can still die between finding a refund and ending it.
- **Each note says up to which cursor every refund has its sequel** (2d30dc6), and the reading stops there. It needs no clock, and costs about 12 bytes a note.

Only the last was built. Its second reader showed that the owner of an account which the wallet merely watches could write such a note, and end the reading for good. The cursor now comes with a secret
made from it (69fef66).

**Left.** Notes have a new format, which an older wallet cannot read. The reading still ends after 500 pages, and a refund further back ends only when its payment is read.

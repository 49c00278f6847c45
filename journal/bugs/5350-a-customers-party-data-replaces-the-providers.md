# 5350. A customer's own party data replaces the provider's, and is never screened

- State: fixed
- Class: C
- Takes: stored data with a member besides `originator`, and a core that adds data to its yes
- Found by: an independent trial (G35)
- Tests: `TestTheCoresDataBringsBackNoMemberOfTheCustomersThatItNeverSaw`

**How it showed.** A customer ordered a payment with its own `originatingVASP`. The screening service was shown the provider's, and agreed. The receiver and the regulator's export got the customer's.

**Cause.** The core's data was attached to what the customer had ordered. That dropped the stored members, and brought back those that they had displaced.

**The fix.** The core's members are put over the stored ones, and the two together over the customer's. So a payment carries only what the core has seen or given.

**Cost.** Stored members that the core's answer lacks now stay, and count towards the 2,048 bytes.

# Which promises have been tried since 4ac16274

A review numbered the promises of the brief (B) and of the manual at 4ac16274 (R). Independent trials have checked some part of 185 of those 465. The first three ran the programs of 4ac16274.
The last column says only that none of these trials checked a promise. We have not yet matched the project's own tests to these numbers; [lab/check](../lab/check/PROMISES.md) lists what it covers, by its own.

| Promises of | A record of 66,590 orders under 1,068 faults | The operator's tools, with 124,000 orders | Clients and Open Payments, with 6,528 payments | Three trials of c3be9a5a, with 67,000 orders | None of them |
|---|---|---|---|---|---|
| The brief's own promises | B1–2, B4–5, B7–17, B19–21 | B8, B10–11, B19–21 |  | B1–2, B4–5, B7–17, B19–21 | B3, B6, B18, B22–25 |
| Ledger | R2, R4–6, R29, R31 | R3–6, R17 |  | R2, R4–6, R29, R31 | R1, R7–16, R18–28, R30, R32–43 |
| Notaries | R44–45, R50, R63–64 |  |  | R44–45, R50, R63–64 | R46–49, R51–62, R65–75 |
| Wallet and HTTP API | R76–86, R89–94, R97–98, R102–103, R105, R107–109, R112–124, R132, R135 |  | R76–77, R79, R92 | R76–87, R89–94, R97–98, R102–103, R107–124, R132, R135 | R88, R95–96, R99–101, R104, R106, R125–131, R133–134 |
| Go client and commands | R154 |  |  | R143, R154 | R136–142, R144–153, R155–162 |
| Open Payments, streams and webhooks | R184, R186, R190, R192–194 |  | R167, R169–176, R179, R181–183 | R172, R184–186, R190, R192–196 | R163–166, R168, R177–178, R180, R187–189, R191, R197–198 |
| Provider, bank core, remittance, payroll | R199–200, R203, R205, R210, R212–216, R218, R235–236, R238–240, R242, R244, R246 |  | R200, R205, R219, R227, R231, R238 | R199–200, R202–203, R205–206, R209–210, R212–216, R218–219, R235–242, R244, R246–247, R249, R251, R253 | R201, R204, R207–208, R211, R217, R220–226, R228–230, R232–234, R243, R245, R248, R250, R252 |
| Connector and desk | R254–255, R260, R264, R266, R274 |  |  | R254–255, R257, R260, R264, R266, R274, R282, R287–290 | R256, R258–259, R261–263, R265, R267–273, R275–281, R283–286 |
| Standbys | R293, R298 | R300 |  | R293, R298 | R291–292, R294–297, R299 |
| Horizon and archives | R303 | R303, R305, R311, R313 |  | R303 | R301–302, R304, R306–310, R312, R314–315 |
| Backup, follower, restore and reconciling | R326–328 | R316, R319 |  | R316, R319, R324–328, R330, R334 | R317–318, R320–323, R329, R331–333, R335–338 |
| Membership |  | R339–346, R348–349, R351 |  |  | R347, R350, R352–356 |
| Upgrade and formats |  | R357–358, R362 |  | R362 | R359–361, R363–369 |
| Keys and directory |  | R370, R372 |  | R370, R372, R375, R380, R382 | R371, R373–374, R376–379, R381 |
| Security |  |  |  |  | R383–396 |
| Operations |  | R408 |  |  | R397–407, R409–417 |
| Further promises that only the project's checklist spells out | R418–421, R430, R436, R440 |  |  | R418–421, R427, R430, R436, R440 | R422–426, R428–429, R431–435, R437–439 |

[The trials of the fixes](trials-of-the-fixes.md) has what they found.

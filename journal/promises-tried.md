# Which promises have been tried since 4ac16274

A review numbered the promises of the brief (B) and of the manual at 4ac16274 (R). Independent trials have checked some part of 274 of those 465. The first three ran the programs of 4ac16274.
The last column says only that none of these trials checked a promise. We have not yet matched the project's own tests to these numbers; [lab/check](../lab/check/PROMISES.md) lists what it covers, by its own.

| Promises of | A record of 66,590 orders under 1,068 faults | The operator's tools, with 124,000 orders | Clients and Open Payments, with 6,528 payments | Three trials of c3be9a5a, with 67,000 orders | Rare faults and direct checks of 14199181, with 90,000 orders | None of them |
|---|---|---|---|---|---|---|
| The brief's own promises | B1–2, B4–5, B7–17, B19–21 | B8, B10–11, B19–21 |  | B1–2, B4–5, B7–17, B19–21 | B1–2, B4–17, B19–21 | B3, B18, B22–25 |
| Ledger | R2, R4–6, R29, R31 | R3–6, R17 |  | R2, R4–6, R29, R31 | R2, R4–9, R13, R17–18, R20, R23, R29, R31 | R1, R10–12, R14–16, R19, R21–22, R24–28, R30, R32–43 |
| Notaries | R44–45, R50, R63–64 |  |  | R44–45, R50, R63–64 | R44–45, R48–52, R54, R57, R60, R63–65, R75 | R46–47, R53, R55–56, R58–59, R61–62, R66–74 |
| Wallet and HTTP API | R76–86, R89–94, R97–98, R102–103, R105, R107–109, R112–124, R132, R135 |  | R76–77, R79, R92 | R76–87, R89–94, R97–98, R102–103, R107–124, R132, R135 | R76–94, R97–104, R106–124, R126, R130–135 | R95–96, R125, R127–129 |
| Go client and commands | R154 |  |  | R143, R154 | R148, R150–152, R154 | R136–142, R144–147, R149, R153, R155–162 |
| Open Payments, streams and webhooks | R184, R186, R190, R192–194 |  | R167, R169–176, R179, R181–183 | R172, R184–186, R190, R192–196 | R184–187, R190–198 | R163–166, R168, R177–178, R180, R188–189 |
| Provider, bank core, remittance, payroll | R199–200, R203, R205, R210, R212–216, R218, R235–236, R238–240, R242, R244, R246 |  | R200, R205, R219, R227, R231, R238 | R199–200, R202–203, R205–206, R209–210, R212–216, R218–219, R235–242, R244, R246–247, R249, R251, R253 | R199–216, R218, R235–240, R242–246, R248, R250, R252 | R217, R220–226, R228–230, R232–234 |
| Connector and desk | R254–255, R260, R264, R266, R274 |  |  | R254–255, R257, R260, R264, R266, R274, R282, R287–290 | R254–256, R259–260, R264, R266–268, R271–272, R274, R277–289 | R258, R261–263, R265, R269–270, R273, R275–276 |
| Standbys | R293, R298 | R300 |  | R293, R298 | R291–295, R297–300 | R296 |
| Horizon and archives | R303 | R303, R305, R311, R313 |  | R303 | R303 | R301–302, R304, R306–310, R312, R314–315 |
| Backup, follower, restore and reconciling | R326–328 | R316, R319 |  | R316, R319, R324–328, R330, R334 |  | R317–318, R320–323, R329, R331–333, R335–338 |
| Membership |  | R339–346, R348–349, R351 |  |  | R347, R354 | R350, R352–353, R355–356 |
| Upgrade and formats |  | R357–358, R362 |  | R362 | R364 | R359–361, R363, R365–369 |
| Keys and directory |  | R370, R372 |  | R370, R372, R375, R380, R382 | R370 | R371, R373–374, R376–379, R381 |
| Security |  |  |  |  | R390–391, R393, R395 | R383–389, R392, R394, R396 |
| Operations |  | R408 |  |  | R397–404, R406–407 | R405, R409–417 |
| Further promises that only the project's checklist spells out | R418–421, R430, R436, R440 |  |  | R418–421, R427, R430, R436, R440 | R418–421, R423–424, R427, R430, R433–434, R436–437, R440 | R422, R425–426, R428–429, R431–432, R435, R438–439 |

The trial of 14199181 had frozen twins of every kind of node, changes of key during takeovers, seven notaries, deadline races, and 1,500 orders a second for 40 s under pauses and kills. No money was lost. It found bugs 2900 to 2906.
Its notaries never lied. It tried B6 with only 23,563 payments in flight, beyond which the one sending wallet answered `busy` to its 30 accounts.

[The trials of the fixes](trials-of-the-fixes.md) has what the others found.

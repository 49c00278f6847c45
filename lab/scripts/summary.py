#!/usr/bin/env python3
"""Print a run's report.json in a few lines: summary.py OUT"""

import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

r = json.loads((Path(sys.argv[1]) / "report.json").read_text())
print("{workload} {rate}/h {seconds} s seed {seed}: passed {passed}, breaches {breaches}, paid {paid} of {payments},"
      " p50 {p50_ms:.0f} p99 {p99_ms:.0f} max {max_ms:.0f} ms".format(**r))
for name, use in [("all", r), *r["kinds"].items()]:
    print(name, "{cpu_ms_per_payment:.2f} ms {peak_memory_mb:.0f} MB {disk_bytes_per_payment:.0f} B".format(**use), end="; ")
print("driver {driver_cpu_ms_per_payment:.2f} ms".format(**r))
print("start {startup_s:.0f} export {export_s:.0f} audit {audit_s:.0f} s; busiest".format(**r),
      *(f"{b['node']} {b['cores']:.2f}" for b in r["busiest"][:5]))
print("told", r["failures"], *r["crashes"][:1])
for f in r["breached"] or []:
    print("BREACH", f["check"], f["count"], f["examples"][0])
for name, c in r["classes"].items():
    print(name, "{paid}/{payments} {p50_ms:.1f}/{p99_ms:.0f} ms".format(**c), end="; ")
print("marks", *(f"{100 * m['hits'] / max(m['rows'], 1):.2f}{'' if m['met'] else '!'}" for m in r["marks"]))

step = max(1, len(r["series"]) // 30)
slices = [r["series"][i:i + step] for i in range(0, len(r["series"]), step)]
print(f"every {step} s, mean p50:", *(round(sum(s["p50_ms"] for s in part) / len(part)) for part in slices))
print("worst p99:", *(round(max(s["p99_ms"] for s in part)) for part in slices))
print("paid/s:", *(sum(s["paid"] for s in part) // len(part) for part in slices))


def row(title, values):
    print(f"{title:24}", *(f"{value:6.0f}" for value in values))


if r["seconds"] >= 100:  # Long enough to ask whether it stays flat.
    edges = [r["seconds"] * i // 10 for i in range(11)]
    tenths = [r["series"][a:b] for a, b in zip(edges, edges[1:])]
    marks = [min(r["samples"], key=lambda s: abs(s["at_s"] - edge)) for edge in edges]
    print()
    row("tenth ending at, s", edges[1:])
    for key in ("p50_ms", "p99_ms"):
        row(f"median second's {key}", (median(s[key] for s in part) for part in tenths))
    for kind in r["kinds"]:
        row(f"{kind} MB", (s["kinds"][kind]["memory_kb"] / 1024 for s in marks[1:]))
    for kind in r["kinds"]:
        row(f"{kind} % of a core", ((b["kinds"][kind]["cpu_ms"] - a["kinds"][kind]["cpu_ms"]) / 10 / max(b["at_s"] - a["at_s"], 1)
                                    for a, b in zip(marks, marks[1:])))
restarts = defaultdict(list)
for fault in r["faults"] or []:
    if fault.get("evidence", {}).get("restarted"):
        restarts[fault["nodes"][0]].append(f"{fault['evidence'].get('ready_ms', 'never')} ms at {(fault['to'] - r['zero']) / 1e6:.0f} s")
for node, times in restarts.items():
    print(node, "ready after", ", ".join(times))

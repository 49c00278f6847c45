#!/usr/bin/env python3
"""Print a run's report.json in a few lines: summary.py OUT"""

import json
import sys
from pathlib import Path

r = json.loads((Path(sys.argv[1]) / "report.json").read_text())
print("{workload} {rate}/h {seconds} s seed {seed}: passed {passed}, breaches {breaches}, paid {paid} of {payments},"
      " p50 {p50_ms:.0f} p99 {p99_ms:.0f} max {max_ms:.0f} ms".format(**r))
for name, use in [("all", r), *r["kinds"].items()]:
    print(name, "{cpu_ms_per_payment:.2f} ms {peak_memory_mb:.0f} MB {disk_bytes_per_payment:.0f} B".format(**use), end="; ")
print("driver {driver_cpu_ms_per_payment:.2f} ms".format(**r))
print("start {startup_s:.0f} export {export_s:.0f} audit {audit_s:.0f} s; busiest".format(**r),
      *(f"{b['node']} {b['cores']:.2f}" for b in r["busiest"][:5]))
print("told", r["failures"], *r["crashes"][:1], *(str(f)[:200] for f in r["breached"] or []))
for name, c in r["classes"].items():
    print(name, "{paid}/{payments} {p50_ms:.1f}/{p99_ms:.0f} ms".format(**c), end="; ")
print("marks", *(f"{100 * m['hits'] / max(m['rows'], 1):.2f}{'' if m['met'] else '!'}" for m in r["marks"]))

step = max(1, len(r["series"]) // 30)
slices = [r["series"][i:i + step] for i in range(0, len(r["series"]), step)]
print(f"every {step} s, mean p50:", *(round(sum(s["p50_ms"] for s in part) / len(part)) for part in slices))
print("worst p99:", *(round(max(s["p99_ms"] for s in part)) for part in slices))
print("paid/s:", *(sum(s["paid"] for s in part) // len(part) for part in slices))

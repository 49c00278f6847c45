#!/usr/bin/env python3
"""Draw a line chart as SVG: plot.py TITLE X_LABEL 'NAME: x,y x,y ...' ..."""

import sys

title, x_label, *given = sys.argv[1:]
lines = {name: [tuple(map(float, p.split(","))) for p in points.split()] for name, points in (g.split(":") for g in given)}
right, top = (max(p[axis] for line in lines.values() for p in line) for axis in (0, 1))
step = next(s for s in (1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 10_000) if top / s <= 7)
top = -(-top // step) * step
X, Y = lambda x: round(50 + 520 * x / right), lambda y: round(230 - 175 * y / top)

print('<svg xmlns="http://www.w3.org/2000/svg" width="600" height="275" font-family="sans-serif" font-size="12">')
print(f'<rect width="600" height="275" fill="white"/><text x="50" y="20" font-weight="bold">{title}</text>')
print(f'<text x="310" y="265" text-anchor="middle">{x_label}</text>')
for y in range(0, int(top) + 1, step):
    print(f'<path d="M50 {Y(y)}H570" stroke="#ddd"/><text x="44" y="{Y(y) + 4}" text-anchor="end">{y}</text>')
for x in (right * i / 6 for i in range(7)):
    print(f'<text x="{X(x)}" y="246" text-anchor="middle">{x:g}</text>')
for i, ((name, line), colour) in enumerate(zip(lines.items(), ("#0072b2", "#d55e00", "#009e73"))):
    points = " ".join(f"{X(x)},{Y(y)}" for x, y in line)
    print(f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>')
    print(f'<text x="{50 + 175 * i}" y="40" fill="{colour}">{name}</text>')
print("</svg>")

// layout places n boxes in a frame so that distance on the screen follows
// distance in hops. It uses no randomness: a network always looks the same.
export function layout(n, links, frame, box) {
  const apart = hops(n, links)
  const starts = [1, 2, 3, 4, 5, 6, 7, 8].map(seed => relax(apart, seed))
  const points = level(starts.reduce((a, b) => b.stress < a.stress - 1e-3 ? b : a).points)
  for (const axis of [0, 1]) {
    const values = points.map(p => p[axis]), low = Math.min(...values), range = Math.max(...values) - low
    for (const p of points) p[axis] = range < 0.5 ? frame[axis] / 2 : box[axis] / 2 + (p[axis] - low) / range * (frame[axis] - box[axis])
  }
  for (let pass = 0; pass < 100; pass++) separate(points, frame, box)
  return points
}

function hops(n, links) {
  const d = Array.from({length: n}, (_, i) => Array.from({length: n}, (_, j) => i === j ? 0 : Infinity))
  for (const [i, j] of links) d[i][j] = d[j][i] = 1
  for (let k = 0; k < n; k++) for (const row of d) for (let j = 0; j < n; j++) row[j] = Math.min(row[j], row[k] + d[k][j])
  const far = Math.max(0, ...d.map(row => Math.max(...row.filter(Number.isFinite)))) + 1
  return d.map(row => row.map(value => Math.min(value, far)))
}

// relax is stress majorization: each point moves to where the others would have it.
function relax(apart, seed) {
  const points = apart.map((_, i) => [Math.cos(i * seed * 2.4) * (i + 1), Math.sin(i * seed * 2.4) * (i + 1)])
  let stress
  for (let pass = 0; pass < 200; pass++) {
    stress = 0
    points.forEach((p, i) => {
      let x = 0, y = 0, weights = 0
      points.forEach((q, j) => {
        if (i === j) return
        const want = apart[i][j], is = Math.hypot(p[0] - q[0], p[1] - q[1]) || 1e-6, weight = want ** -2
        x += weight * (q[0] + want * (p[0] - q[0]) / is)
        y += weight * (q[1] + want * (p[1] - q[1]) / is)
        weights += weight
        stress += weight * (is - want) ** 2
      })
      if (weights) points[i] = [x / weights, y / weights]
    })
  }
  return {points, stress}
}

// level turns the points so that they are as flat as can be, with the first on the left.
function level(points) {
  const turned = Array.from({length: 90}, (_, step) => {
    const cos = Math.cos(step * Math.PI / 90), sin = Math.sin(step * Math.PI / 90)
    return points.map(([x, y]) => [x * cos - y * sin, x * sin + y * cos])
  })
  const tall = ps => Math.max(...ps.map(p => p[1])) - Math.min(...ps.map(p => p[1]))
  const best = turned.reduce((a, b) => tall(b) < tall(a) ? b : a)
  return best[0]?.[0] > best.at(-1)?.[0] ? best.map(([x, y]) => [-x, y]) : best
}

function separate(points, frame, box) {
  for (const p of points) {
    for (const q of points) {
      const overlap = [0, 1].map(axis => box[axis] - Math.abs(p[axis] - q[axis]))
      if (p === q || overlap[0] <= 0 || overlap[1] <= 0) continue
      const axis = overlap[0] < overlap[1] ? 0 : 1, push = (Math.sign(p[axis] - q[axis]) || 1) * overlap[axis] / 2
      p[axis] += push
      q[axis] -= push
    }
    for (const axis of [0, 1]) p[axis] = Math.min(Math.max(p[axis], box[axis] / 2), frame[axis] - box[axis] / 2)
  }
}

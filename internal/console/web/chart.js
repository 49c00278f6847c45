import {h} from './dom.js'

const width = 440, left = 50, right = 6, top = 8, bottom = 22

// ceiling is a round number, with a round half, that is at least n.
function ceiling(n) {
  const unit = 10 ** Math.floor(Math.log10(n))
  return [1, 2, 3, 4, 6, 8, 10].find(step => step * unit >= n) * unit
}

// chart draws a line for each [colour, value of a second]. The first is shaded.
export function chart(seconds, series, label, height) {
  const span = Math.max(60, Math.ceil(seconds.length / 60) * 60), now = seconds.at(-1)?.time
  const most = ceiling(Math.max(2, ...series.flatMap(([, of]) => seconds.map(s => of(s) ?? 0))))
  const x = age => width - right - age / span * (width - left - right)
  const y = value => height - bottom - value / most * (height - top - bottom)
  return h('svg.chart', {viewBox: `0 0 ${width} ${height}`, role: 'img'},
    [0, most / 2, most].map(value => [
      h('line.grid', {x1: left, x2: x(0), y1: y(value), y2: y(value)}),
      h('text.end', {x: left - 8, y: y(value) + 4}, value ? label(value) : '0')]),
    h('text', {x: left, y: height - 4}, `${span / 60} min ago`),
    h('text.end', {x: x(0), y: height - 4}, 'now'),
    series.map(([colour, of], i) => {
      const known = seconds.filter(s => of(s) !== undefined), points = known.map(s => [x(now - s.time), y(of(s))])
      const d = 'M' + points.map(p => p.join(' ')).join('L'), [cx, cy] = points.at(-1) ?? []
      return (i === 0 ? known.length > 0 : known.some(of)) && h(`g.${colour}`, h('path.line', {d}),
        i === 0 && [h('path.area', {d: `${d}V${y(0)}H${points[0][0]}Z`}), h('circle.mark', {cx, cy, r: 2.5})])
    }).reverse())
}

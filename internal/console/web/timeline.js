import {h, tone} from './dom.js'
import {money, duration} from './format.js'

const width = 1300, left = 340, right = 190, row = 54

// instant keeps the microseconds that Date would drop.
export const instant = text => Date.parse(text.replace(/\.\d+/, '')) + 1000 * (text.match(/\.\d+/)?.[0] ?? 0)

// timeline draws a bar for as long as each hop's money was locked.
export function timeline(p) {
  const locks = p.hops.filter(hop => hop.prepared_at).map(hop => instant(hop.prepared_at))
  const start = Math.min(instant(p.updated), ...locks), since = time => instant(time) - start
  const end = hop => hop.settled_at ? since(hop.settled_at) : Math.max(Date.now() - start, since(hop.prepared_at))
  const span = Math.max(1, ...p.hops.filter(hop => hop.prepared_at).map(end), p.state === 'pending' ? since(p.deadline) : 0)
  const x = ms => left + ms / span * (width - left - right), floor = p.hops.length * row + 6
  const unit = 10 ** Math.floor(Math.log10(span / 3)), step = [1, 2, 5, 10].map(n => n * unit).find(n => span / n < 7)
  const limit = (ms, y1, y2) => ms <= span && h('line.limit', {x1: x(ms), x2: x(ms), y1, y2})

  function bar(hop, y) {
    if (!hop.prepared_at) return h('text', {x: left + 8, y: y + 5}, unseen(p, hop))
    const from = since(hop.prepared_at), to = end(hop)
    return h(`g.${tone(hop.state)}`,
      h('rect.bar', {x: x(from), y: y - 9, width: Math.max(3, x(to) - x(from)), height: 18, rx: 4}),
      h('text', {x: x(from), y: y + 23}, `locked at ${duration(from)}`),
      h('text.outcome', {x: x(to) + 10, y: y + 5}, hop.settled_at ? `${hop.state} at ${duration(to)}` : 'held'))
  }

  return h('div.scroll', h('svg.timeline', {viewBox: `0 0 ${width} ${floor + 24}`, role: 'img'},
    Array.from({length: Math.floor(span / step) + 1}, (_, i) => [
      h('line.grid', {x1: x(i * step), x2: x(i * step), y1: 0, y2: floor}),
      h('text.middle', {x: x(i * step), y: floor + 18}, i ? duration(i * step) : '0')]),
    since(p.deadline) <= span && [limit(since(p.deadline), 0, floor), h('text', {x: x(since(p.deadline)) + 6, y: floor - 2}, 'deadline')],
    p.hops.map((hop, i) => {
      const y = i * row + 20, payer = i ? p.hops[i - 1].payee : p.sender, payee = i === p.hops.length - 1 ? p.receiver : hop.payee
      return h('g.hop',
        h('text.name', {x: 0, y}, `${payer} → ${payee}`),
        h('text', {x: 0, y: y + 19}, `on ${hop.ledger}${hop.expiry ? `, with expiry at ${duration(since(hop.expiry))}` : ''}`),
        h('text.name.end', {x: left - 24, y}, money(hop.ledger, hop.amount)),
        hop.expiry && limit(since(hop.expiry), y - 14, y + 14), bar(hop, y))
    })))
}

// unseen explains a hop with no times. It has no state either if the payment was read without a trace.
function unseen(p, hop) {
  if (hop.state === 'unknown') return 'its ledger does not answer'
  if (hop.state !== 'absent' || p.state === 'paid') return 'could not be traced'
  return p.state === 'pending' ? 'not locked yet' : 'never locked'
}

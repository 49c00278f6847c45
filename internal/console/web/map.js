// The map has a box for each ledger, and one line for all the connectors between
// two ledgers. That is what keeps hundreds of connectors readable.

import {h, path, tone} from './dom.js'
import {store, isDown, known} from './store.js'
import {count, number, sum} from './format.js'
import {layout} from './layout.js'
import {chip} from './members.js'

let placed = {}
const phone = matchMedia('(max-width: 700px)')

// corridors are the pairs of ledgers that are known to be joined, and by whom.
function corridors({connectors, recent, flows}) {
  for (const c of known.values()) c.rate = 0
  const between = (...ends) => {
    const key = ends.sort().join()
    return known.get(key) ?? known.set(key, {key, ends, names: new Set(), rate: 0}).get(key)
  }
  for (const {name, joins = [], pairs = []} of connectors) for (const ends of [...joins, ...pairs.map(p => [p.from, p.to])]) between(...ends).names.add(name)
  for (const {hops = []} of recent) hops.slice(1).forEach((hop, i) => between(hops[i].ledger, hop.ledger).names.add(hops[i].payee))
  for (const flow of flows) between(flow.from, flow.to).rate += flow.rate
  return [...known.values()].filter(c => c.ends.every(id => store.ledgers.has(id))).sort((a, b) => a.key.localeCompare(b.key))
}

export function map() {
  const {net} = store, links = corridors(net), ids = net.ledgers.map(l => l.id), roomy = ids.length <= 8
  const upright = roomy && phone.matches // It is laid out on its side, and then turned.
  const zoom = Math.max(1, Math.sqrt(ids.length / 45)), frame = upright ? [380, 170 * ids.length] : [880 * zoom, (ids.length <= 3 ? 300 : 500) * zoom]
  const turn = ([x, y]) => upright ? [y, x] : [x, y]
  const box = [Math.max(roomy ? 128 : 62, ...ids.map(id => id.length * (roomy ? 10 : 7) + 40)), roomy ? 92 : 30]
  const shape = [ids, links.map(c => c.key), upright].join()
  if (placed.shape !== shape) {
    placed = {shape, at: layout(ids.length, links.map(c => c.ends.map(id => ids.indexOf(id))), turn(frame), turn(box.map(size => size + (roomy ? 50 : 14)))).map(turn)}
  }
  const at = id => placed.at[ids.indexOf(id)], busiest = Math.max(10, ...links.map(c => c.rate))
  return [
    h('div.scroll', h('svg.map', {viewBox: `0 0 ${frame.join(' ')}`, class: roomy && 'roomy'},
      links.map(c => corridor(c, c.ends.map(at), busiest, roomy)),
      net.ledgers.map(l => ledger(l, at(l.id), box, roomy)))),
    h('footer.key',
      h('span.chips', net.notaries.length > 0 && 'Notaries', net.notaries.map(name => chip(name))),
      h('span', '● replica   ◉ leader   ■ wallet   ━ traffic')),
  ]
}

const open = (...parts) => ({onclick: () => { location.hash = path(...parts) }})

function corridor({ends, names, rate}, [[x1, y1], [x2, y2]], busiest, roomy) {
  const all = [...names], down = all.filter(isDown), cut = down.length > 0 && down.length === all.length
  const name = all.length === 1 ? all[0] : count(all.length, 'connector')
  const label = roomy ? name + (cut ? ' is down' : down.length ? `, ${down.length} down` : '') : down.length > 0 && `${down.length} down`
  const half = label.length * (roomy ? 3.8 : 3) + (roomy ? 13 : 6), tall = roomy ? 26 : 16
  return h('g.corridor', {class: cut ? 'bad cut' : down.length ? 'bad' : rate ? 'accent' : 'idle', ...open('connectors', ...ends)},
    h('title', `${ends.join(' – ')}: ${name}, ${down.length} down, ${number(rate, 1)} payments a second`),
    h('line.target', {x1, y1, x2, y2}),
    h('line', {x1, y1, x2, y2, 'stroke-width': 1.25 + 4.5 * Math.sqrt(rate / busiest)}),
    label && h('g', {transform: `translate(${(x1 + x2) / 2} ${(y1 + y2) / 2})`},
      h('rect', {x: -half, y: -tall / 2, width: 2 * half, height: tall, rx: tall / 2}),
      h('text', {y: roomy ? 4.5 : 3.5}, label),
      roomy && rate > 0 && h('text.note', {y: 32}, `${number(rate, 1)} a second`)))
}

function ledger(l, [x, y], [width, height], roomy) {
  const {nodes} = store.net, members = [...l.replicas.map(r => r.name), l.wallet].filter(Boolean)
  const gap = roomy ? 18 : 8.5, r = roomy ? 4.5 : 2.3, row = roomy ? 26 : 7.5
  const ailing = sum(members, isDown) > 0 || l.stalled || l.books?.conserved === false
  const mark = (name, i) => h(`g.mark.${tone(nodes[name])}`, {transform: `translate(${(i - (members.length - 1) / 2) * gap} ${row})`},
    name === l.wallet ? h('rect', {x: -r, y: -r, width: 2 * r, height: 2 * r}) : h('circle', {r}),
    nodes[name] === 'leader' && h('circle.ring', {r: r * 1.65}))
  return h('g.ledger', {transform: `translate(${x} ${y})`, class: ailing && 'ailing', ...open('ledgers', l.id)},
    h('title', members.map(name => `${name}: ${nodes[name]}`).join('\n')),
    h('rect.box', {x: -width / 2, y: -height / 2, width, height, rx: roomy ? 12 : 6}),
    roomy ? [h('text.name', {y: -16}, l.id), h('text.note', {y: 4}, l.asset)]
      : [h('text.name.end', {x: width / 2 - 32, y: -1}, l.id), h('text.note.end', {x: width / 2 - 5, y: -1}, l.asset)],
    members.map(mark))
}

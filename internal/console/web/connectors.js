import {h, card, table, badge, empty, path, muted, ledgerLink} from './dom.js'
import {store, isDown, known} from './store.js'
import {money, number, count, rate, clock, moment} from './format.js'
import {desk} from './desk.js'

let filter = ''

const ledgersOf = c => [...new Set([...(c.pairs ?? []).flatMap(p => [p.from, p.to]), ...(c.accounts ?? []).map(a => a.ledger), ...(c.joins ?? []).flat(),
  ...[...known.values()].flatMap(corridor => corridor.names.has(c.name) ? corridor.ends : [])])]

// connectors lists those that trade on all the given ledgers, with any that are down first.
export function connectors(...ids) {
  const shown = store.net.connectors.filter(c => ids.every(id => ledgersOf(c).includes(id)))
    .filter(c => [c.name, ...ledgersOf(c)].some(name => name.toLowerCase().includes(filter.toLowerCase())))
    .sort((a, b) => isDown(b.name) - isDown(a.name))
  const oninput = event => { filter = event.target.value; store.redraw() }
  return card(ids.length ? `Connectors on ${ids.join(' and ')}` : 'Connectors',
    [count(shown.length, 'connector'), h('input', {type: 'search', placeholder: 'Name or ledger', 'aria-label': 'Filter', value: filter, oninput})],
    liquidity(shown))
}

function liquidity(list) {
  const rows = list.flatMap(c => (ledgersOf(c).length ? ledgersOf(c) : ['']).map((id, i) => [
    i === 0 && h('a', {href: path('connector', c.name)}, c.name), i === 0 && badge(store.net.nodes[c.name]), id && ledgerLink(id),
    ...funds(c.accounts?.find(a => a.ledger === id)),
    (c.pairs ?? []).filter(p => p.to === id).map(p => h('div', muted(`from ${p.from} `), `${rate(p)} + ${money(p.from, p.fee)}`)),
  ]))
  return h('div.grouped', table(['Connector', 'State', 'Ledger', '#Free', '#Tied up', 'Share that is free', 'Price to pay out here'], rows))
}

function funds(a) {
  if (!a) return ['–', '–', muted('not shown')]
  const free = Math.max(a.free, 0), share = free / (free + a.tied || 1)
  return [money(a.ledger, free), money(a.ledger, a.tied), [
    h(`meter.${a.low || share < 0.1 ? 'bad' : share < 0.3 ? 'warn' : 'accent'}`, {value: share}),
    a.low || !free ? badge('down', free ? 'below its mark' : 'dry') : muted(`${Math.round(share * 100)}%`)]]
}

export function connector(name) {
  const c = store.net.connectors.find(c => c.name === name), status = c?.detail
  if (!c) return empty('There is no such connector.')
  const list = (title, aside, headings, rows) => card(title, aside, rows?.length ? table(headings, rows) : empty('None.'))
  return [
    card(`Connector ${name}`, status?.losses > 0 && h('p.bad', `${count(status.losses, 'payment')} paid out and not claimed: see its log`), liquidity([c])),
    status && [
      desk(name),
      list('Trade', `Since ${moment(status.since)}`, ['Direction', '#Executed', '#Refunded', '#Received', '#Paid', '#Margin'],
        status.earnings?.map(e => [`${e.from} → ${e.to}`, number(e.executed), number(e.refunded), money(e.from, e.received), money(e.to, e.paid), money(e.from, e.margin)])),
      list('Who holds its money', 'The largest of each kind', ['Ledger', 'Kind', 'Name', '#Payments', '#Amount', '#Until'],
        status.accounts?.flatMap(a => (a.holders ?? []).map(x => [a.ledger, x.kind, x.name, number(x.payments), money(a.ledger, x.amount), clock(x.until)]))),
      list('Latest refusals', '', ['Time', 'Corridor', '#Amount', 'Why'],
        status.recent_refusals?.slice(0, 15).map(r => [muted(clock(r.at)), r.corridor, money(r.ledger, r.amount), r.refusal])),
    ],
  ]
}

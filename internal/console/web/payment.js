// One payment's page.

import {h, card, badge, empty, table} from './dom.js'
import {store, api, ledgerOf, isDown} from './store.js'
import {money, duration, clock, moment, list, rate, sentence} from './format.js'
import {timeline, instant} from './timeline.js'
import {undecided} from './members.js'
import {download} from './remote.js'

let shown = {}

const settled = p => p.state !== 'pending' && !p.hops?.some(hop => ['prepared', 'unknown'].includes(hop.state))

// follow asks after a payment until nothing can change, or nobody is looking at it.
async function follow(it) {
  it.busy = true
  try {
    it.payment = await api('payment?' + it.query)
    it.error = null
  } catch (error) {
    it.error = error
  }
  store.redraw()
  setTimeout(() => { it.busy = false; if (!document.hidden) store.redraw() }, it.error ? 2000 : 250)
}

export function payment(sender = '', key = '') {
  const query = new URLSearchParams({sender, key}).toString()
  if (shown.query !== query) shown = {query}
  const {payment: p, error} = shown
  if (!shown.busy && !(p && settled(p))) follow(shown)
  if (!p) return card('Payment', key, empty(error ? sentence(error.message) : 'Asking the wallet…'))
  const facts = [['Key', p.key], ['Ordered', p.timeline?.ordered && moment(p.timeline.ordered)], ['Mode', p.mode], ['Deadline', p.deadline && moment(p.deadline)], ['Memo', p.memo],
    ['Provider’s fee', p.fee && money(p.sender, p.fee)], ['Returns', p.returns && h('code', p.returns)],
    ['Earlier attempts', p.attempt && `${p.attempt}, refunded in full`], ['ID', p.id && h('code', p.id)]]
  return [
    h('section.card.headline',
      h('div', badge(p.state), h('h1', money(p.receiver, p.amount), h('span.muted', ` from ${p.sender} to ${p.receiver}`)),
        h('p.story', story(p)), error && h('p.bad', sentence(error.message))),
      p.state === 'paid' && h('button', {onclick: () => saveReceipt(shown)}, 'Download the receipt')),
    waits(p),
    p.hops && card('Hops', 'Each as its own ledger tells it, by that ledger’s clock', timeline(p), hopTable(p)),
    h('div.halves',
      p.hops && h('div.stack', card(p.mode === 'atomic' ? 'Verdict' : 'Signature', '', verdict(p)), p.hops.length > 1 && card('Fees', p.state === 'refunded' && 'As quoted. Nothing was charged.', fees(p.hops))),
      card('Details', '', h('dl', facts.filter(([, value]) => value).map(([name, value]) => [h('dt', name), h('dd', value)])))),
  ]
}

// waits has the time that no ledger saw.
function waits({timeline: {ordered, waits = []} = {}, hops}) {
  const locked = ordered && hops?.[0].prepared_at && Math.max(instant(hops[0].prepared_at) - instant(ordered), 0)
  return (waits.length > 0 || locked > 0) && card('Before the money was locked', locked > 0 && `${duration(locked)} from the order to the first lock`,
    waits.length ? table(['Waited for', 'Who', '#Time'], waits.map(w => [w.for, w.by, w.until ? duration(instant(w.until) - instant(w.from)) : 'still waiting']))
      : empty('No wait is on record.'))
}

function story(p) {
  const first = p.hops?.[0], cost = money(p.sender, p.cost ?? 0)
  const took = first?.settled_at && duration(instant(first.settled_at) - instant(first.prepared_at))
  switch (p.state) {
    case 'paid': return `${p.receiver} has the money. ${p.sender} paid ${cost}${took ? `, and it settled in ${took}` : ''}.`
    case 'refused': return `${reason(p.failure)} No money was ever locked.`
    case 'refunded': return `${reason(p.failure)} ${p.sender} had all its money back` +
      (took ? ` at ${clock(first.settled_at)}, ${took} after it was locked.` : '.')
  }
  if (!first) return `The wallet has the order, and has locked nothing yet. ${hindrance(p)}`
  if (p.hops.some(hop => hop.state === 'executed')) return `${p.receiver} has signed, and the other hops have yet to settle.`
  // The sender's wallet sees no signature until some hop has executed.
  const next = p.hops.findIndex(hop => hop.state === 'absent')
  const awaited = next > 0 ? `${p.hops[next - 1].payee} to pass it on`
    : `${p.receiver} to sign, or if it has, for ${p.mode === 'atomic' ? 'the notaries, ' : ''}a connector or a ledger`
  return first.state === 'refunded' ? `${p.sender} has its money back, and its wallet is deciding whether to try another route. ${hindrance(p)}`
    : `${cost} is locked, waiting for ${awaited}. The deadline is ${clock(p.deadline)}. Unless the receiver is paid, it all comes back.`
}

// hindrance names what the console can see that could hold a payment up.
function hindrance(p) {
  const ends = [p.sender, p.receiver].map(ledgerOf).filter(Boolean), far = ends[0] !== ends[1]
  const out = [...ends.map(l => l.wallet), ...far ? store.net.connectors.map(c => c.name) : []].filter(name => ['down', 'unready'].includes(store.net.nodes[name]))
  const causes = [...new Set(out)].slice(0, 5).map(name => `${name} is ${isDown(name) ? 'down' : 'not ready'}`).concat(
    store.net.ledgers.filter(l => l.stalled).map(l => `${l.id} has no quorum`), p.mode !== 'universal' && undecided() ? ['the notaries have no quorum'] : [])
  const blind = Object.values(store.net.nodes).every(state => state === 'unknown')
  return (causes.length ? `It may be waiting because ${list(causes)}.`
    : blind ? 'This console cannot see whether any node is down.' : 'No node is seen to be down, so it may be waiting for room at a connector.') +
    (p.deadline ? ` It goes on by itself, or ends unpaid by ${clock(p.deadline)}.` : '')
}

function reason({code, message, by}) {
  if (!by) return sentence(message)
  const words = message.replace(by + ': ', '')
  return code === 'stalled' ? `${by} stalled: it ${words}.` : code === 'declined' ? `${by} declined it.` : `${by} refused: ${words}.`
}

function verdict(p) {
  if (p.state === 'pending') return h('p', 'None yet.')
  if (p.mode !== 'atomic') {
    return h('p', p.state === 'paid' ? `No notaries took part. The signature of ${p.receiver} released the last hop, and each connector used it to claim the hop before.`
      : 'No signature reached the first hop, so it was refunded.')
  }
  if (p.state !== 'paid') return h('p', h('b', 'Abort.'), ' The committee’s verdict refunds every hop, and needs nothing from any connector.')
  if (!p.signers) return h('p.bad', 'The wallet’s receipt does not prove a verdict to execute.')
  return [
    h('p', h('b', 'Execute.'), ` Signed by ${list(p.signers)}: ${p.signers.length} of a committee of ${p.committee.length}.`),
    h('p.chips', p.committee.map(name => h(`span.badge.chip.${p.signers.includes(name) ? 'good' : 'none'}`, name))),
  ]
}

// fees splits what each connector charged into a rate and a fee, if its price list still explains the amounts.
export function fees(hops) {
  return table(['Connector', '#Takes', '#Pays', '#Rate', '#Fee'], hops.slice(1).map((out, i) => {
    const into = hops[i], explains = p => p.from === into.ledger && p.to === out.ledger &&
      (BigInt(out.amount) * BigInt(p.num) + BigInt(p.den) - 1n) / BigInt(p.den) + BigInt(p.fee) === BigInt(into.amount)
    const listed = store.net.connectors.find(c => c.name === into.payee)?.pairs?.find(explains)
    const implied = ledgerOf(out.ledger) && {from: into.ledger, to: out.ledger, num: into.amount, den: out.amount}
    return [into.payee, money(into.ledger, into.amount), money(out.ledger, out.amount),
      implied && rate(listed ?? implied), listed ? money(into.ledger, listed.fee) : 'in the rate']
  }))
}

function saveReceipt(it) {
  download('receipt?' + it.query, `receipt-${it.payment.id.slice(0, 8)}.json`).then(() => { it.error = null }, error => { it.error = error })
}

// hopTable stands in for the timeline on a narrow screen.
const hopTable = p => h('div.narrow', table(['On', 'To', '#Amount', 'Outcome'],
  p.hops.map(hop => [hop.ledger, hop.payee, money(hop.ledger, hop.amount), badge(hop.state ?? 'unknown')])))

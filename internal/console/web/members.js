// The pages of ledgers and committees.

import {h, card, table, badge, empty, muted, ledgerLink, tone} from './dom.js'
import {store, isUp, isDown} from './store.js'
import {money, moment, number, sum} from './format.js'
import {book} from './book.js'
import {connectors} from './connectors.js'

export function chip(node, label = node) {
  const state = store.net.nodes[node] ?? 'unknown'
  return h(`span.badge.chip.${tone(state)}`, {title: `${node}: ${state}`}, label, state === 'down' && ' down')
}

export function ledgers(id) {
  const one = store.ledgers.get(id), {nodes} = store.net
  const rows = (one ? [one] : store.net.ledgers).map(l => [
    [ledgerLink(l.id), ' ', muted(l.asset)],
    h('span.chips', l.replicas.map(({name}) => chip(name, name.replace(l.id + '/', '#') + (nodes[name] === 'leader' ? ' leader' : ''))),
      l.stalled && badge('down', 'no quorum: payments must wait')),
    l.wallet && badge(nodes[l.wallet]),
    ...['available', 'held', 'issued'].map(total => l.books ? money(l.id, l.books[total]) : '–'),
    !l.books ? muted('not shown') : l.books.conserved ? badge('up', 'conserved') : badge('down', 'NOT conserved'),
  ])
  return [
    card(one ? `Ledger ${id}` : 'Ledgers', 'Available and held money must add up to what was issued, on every replica.',
      table(['Ledger', 'Replicas', 'Wallet', '#Available', '#Held', '#Issued', 'Money'], rows)),
    one && card('Replicas', '', table(['Replica', 'State', '#Term', '#Changes applied', '#Escrows held'],
      one.replicas.map(r => [r.name, badge(nodes[r.name]), ...[r.term, r.cursor, r.escrows].map(n => r.term ? number(n) : '–')]))),
    one?.book && book(id),
    one && connectors(id),
  ]
}

const cannotVote = name => isDown(name) || store.net.nodes[name] === 'unready'

// undecided reports whether a committee that is in service is known to lack a quorum.
export const undecided = () => store.net.committees.some(c => new Date(c.until) > Date.now() && c.members.length - sum(c.members, cannotVote) < 2 * c.f + 1)

export function committees() {
  const {net} = store
  const rows = net.committees.map(c => {
    const up = sum(c.members, isUp), spare = up - (2 * c.f + 1), until = new Date(c.until)
    const state = until < Date.now() ? badge('unknown', 'retired') : c.members.some(name => !net.nodes[name] || net.nodes[name] === 'unknown') ? muted('not all members are seen')
      : spare < 0 ? badge('down', 'no quorum: verdicts must wait')
        : badge(up === c.members.length ? 'up' : 'unready', `deciding; can lose ${spare ? spare + ' more' : 'no more'}`)
    return [h('code', {title: c.id}, c.id.slice(0, 8)), h('span.chips', c.members.map(name => chip(name))),
      `${2 * c.f + 1} of ${c.members.length}`, state, number(c.executed), number(c.aborted), moment(until)]
  })
  return [
    card('Committees', 'A committee’s one verdict releases every hop of an atomic payment.', rows.length
      ? table(['Committee', 'Members', 'Quorum', 'State', '#Executed', '#Aborted', 'Serves deadlines until'], rows)
      : empty('None is known. Committees are shown with a notary’s token.')),
    card('Notaries', '', table(['Notary', 'State', '#Seats'],
      net.notaries.map(name => [name, badge(net.nodes[name]), sum(net.committees, c => c.members.includes(name)) || '–']))),
  ]
}

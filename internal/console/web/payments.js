import {h, card, table, badge, empty, path} from './dom.js'
import {store} from './store.js'
import {money, moment, list, number} from './format.js'
import {read} from './remote.js'

const shownUnderWay = 15

export function paymentTable(payments, detailed) {
  if (!payments.length) return empty('None yet.')
  return table(['Time', 'From and to', '#Amount', '#Cost', 'Mode', 'Outcome', ...detailed ? ['Note'] : []], payments.map(p => [
    h('span.muted', p.updated && moment(p.updated)), h('a', {href: path('payment', p.sender, p.key)}, `${p.sender} → ${p.receiver}`),
    p.amount ? money(p.receiver, p.amount) : '–', p.state === 'paid' ? money(p.sender, p.cost) : '–', p.mode, badge(p.state),
    ...detailed ? [h('span.note', p.failure?.message ?? p.memo)] : [],
  ]))
}

/** @type {(answer: {payments: object[], count: number, unread?: string[]}) => unknown} */
export const underWay = ({payments, count, unread}) => [
  count ? paymentTable(payments.slice(0, shownUnderWay), true) : !unread && empty('None.'),
  count > shownUnderWay && h('p.muted', `These are the newest of ${number(count)}.`),
  unread && h('p.bad', `Those of ${list(unread)} could not be read.`),
]

function find(event) {
  event.preventDefault()
  const {sender, key} = Object.fromEntries(new FormData(event.target))
  location.hash = path('payment', sender.trim(), key.trim())
}

function findByID(event) {
  event.preventDefault()
  const {at, id} = Object.fromEntries(new FormData(event.target))
  location.hash = path('found', at.trim(), id.trim())
}

export function payments() {
  const {net} = store
  if (!net.ledgers.some(l => l.may_pay)) return card('Payments', '', empty('Payments are shown only with a wallet’s token.'))
  const search = h('form.inline', {onsubmit: find},
    h('input', {name: 'sender', placeholder: 'Sender', 'aria-label': 'Sender', required: true}),
    h('input', {name: 'key', placeholder: 'Key', 'aria-label': 'Key', required: true}), h('button', 'Find'))
  return [
    card('Find a payment by its ID', 'As a statement or a receipt shows it', h('form.inline', {onsubmit: findByID},
      h('input', {name: 'at', value: net.ledgers.find(l => l.may_pay).id, placeholder: 'Ledger or account', 'aria-label': 'Ledger or account', required: true}),
      h('input', {name: 'id', placeholder: 'ID', 'aria-label': 'ID', required: true}), h('button', 'Look it up'))),
    card('Payments under way', '', read('all-under-way', underWay)),
    card('Latest payments', search, paymentTable(net.recent.slice(0, 15), true)),
    card('Latest failures', 'Of a busy wallet, these lists show a sample', paymentTable(net.failed, true)),
  ]
}

// Sending is a quote, and then a click that spends no more than the page has said.

import {h, card, empty, path} from './dom.js'
import {store, api, newKey, ledgerOf} from './store.js'
import {money, parseMoney, sentence, count} from './format.js'
import {fees} from './payment.js'

const typed = {sender: '', receiver: '', amount: '', mode: 'auto', memo: '', lock: ''}
let offer = {} // An order with its quote, or an error.

// orderFor leaves 1% above the quote, so that the wallet can go round a connector that refuses.
export const orderFor = (order, quote) => ({...order, key: newKey(), mode: quote.mode, max_lock_ms: quote.max_lock_ms, max_cost: quote.cost + Math.floor(quote.cost / 100)})

async function getQuote(event) {
  event.preventDefault()
  const mine = offer = {}
  try {
    const {lock, ...fields} = typed
    const order = {...fields, sender: typed.sender.trim(), receiver: typed.receiver.trim()}
    if (!ledgerOf(order.receiver)) throw new Error('write the receiver as LEDGER:ACCOUNT, with a ledger of this network')
    order.amount = parseMoney(order.receiver, typed.amount)
    if (lock) order.max_lock_ms = Math.round(1000 * lock)
    mine.quote = await api('quote', order)
    mine.order = orderFor(order, mine.quote)
  } catch (error) {
    mine.error = sentence(error.message)
  }
  store.redraw()
}

// pay uses the key that came with the quote, so a second click cannot pay twice.
async function pay(mine) {
  try {
    await api('pay', mine.order)
    offer = {}
    location.hash = path('payment', mine.order.sender, mine.order.key)
  } catch (error) {
    mine.error = `${sentence(error.message)} The payment may still go through, as ${mine.order.key}. Clicking again will not pay twice.`
    store.redraw()
  }
}

function oninput(event) {
  typed[event.target.name] = event.target.value
  offer = {}
  store.redraw()
}

export function send() {
  const {ledgers} = store.net, home = ledgers.find(l => l.may_pay)
  if (!home) return card('Send a payment', '', empty('Sending needs a wallet’s token.'))
  const field = (name, label, more) => h('label', label, h('input', {name, value: typed[name], required: true, autocomplete: 'off', ...more}))
  const modes = {auto: 'Atomic if possible', atomic: 'Atomic: notaries decide', universal: 'Universal: timeouts decide'}
  const {quote, order, error} = offer
  return h('div.halves',
    card('Send a payment', '', h('form.fields', {onsubmit: getQuote, oninput},
      field('sender', 'From', {placeholder: `${home.id}:1`}),
      field('receiver', 'To', {placeholder: `${ledgers.at(-1).id}:2`}),
      field('amount', `Amount to arrive${ledgerOf(typed.receiver) ? ', in ' + ledgerOf(typed.receiver).asset : ''}`, {inputmode: 'decimal'}),
      h('label', 'Mode', h('select', {name: 'mode'}, Object.entries(modes).map(([value, text]) => h('option', {value, selected: typed.mode === value}, text)))),
      field('memo', 'Memo for the receiver', {required: false}),
      field('lock', 'If universal, the longest lock after the deadline, in seconds', {required: false, type: 'number', min: 1, max: 3600, placeholder: 'The wallet’s limit'}),
      h('button', 'Get a quote'))),
    card('Quote', quote && `${quote.mode}, ${count(quote.hops.length, 'hop')}`,
      quote && [
        h('h1', money(order.sender, quote.cost), h('span.muted', ` for ${money(order.receiver, order.amount)}`)),
        quote.hops.length > 1 && fees(quote.hops),
        h('p.muted', `If this route fails, the wallet may take another for at most ${money(order.sender, order.max_cost)}.`),
        quote.lock_ms && h('p.muted', `If a connector stalls, the money is back at most ${quote.lock_ms / 1000} s after the deadline, or ${quote.max_lock_ms / 1000} s on another route.`),
        h('button.primary', {onclick: () => pay(offer)}, `Pay ${order.receiver}`)],
      error ? h('p.bad', {role: 'alert'}, error) : !quote && empty('A quote locks no money.')))
}

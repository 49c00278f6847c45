// Sending is a quote, and then a click that spends no more than the page has said.

import {h, card, empty, path, badge} from './dom.js'
import {store, api, newKey, ledgerOf} from './store.js'
import {money, parseMoney, sentence, count} from './format.js'
import {read, url} from './remote.js'
import {undecided} from './members.js'
import {fees} from './payment.js'
import {paymentTable} from './payments.js'

const typed = {sender: '', receiver: '', amount: '', fixed: 'amount', receiver_name: '', mode: 'auto', memo: '', lock: ''}
let offer = {} // An order with its quote, or an error.

// An order is in doubt from the click until its wallet has answered for it. That outlasts a reload,
// and the page takes no other order meanwhile, since that would have a new key and could pay twice.
const inDoubt = () => JSON.parse(sessionStorage.getItem('order'))
let sending = false, trouble = ''

// orderFor leaves 1% beyond the quote, so that the wallet can go round a connector that refuses.
export const orderFor = (order, quote) => ({...order, key: newKey(), mode: quote.mode, max_lock_ms: quote.max_lock_ms,
  ...order.send ? {min_amount: quote.amount - Math.floor(quote.amount / 100)} : {max_cost: quote.cost + Math.floor(quote.cost / 100)}})

// lookAgain shows the payments that the console has refused an order for, which another tab may have made since the quote.
async function lookAgain(mine) {
  sessionStorage.removeItem('order')
  try {
    Object.assign(mine, {alike: await api('alike', mine.order), another: false})
  } catch (error) {
    mine.error = `${sentence(error.message)} Nothing was paid.`
  }
}

async function getQuote(event) {
  event.preventDefault()
  const mine = offer = {}
  try {
    const {lock, fixed, amount, ...fields} = typed
    const order = {...fields, sender: typed.sender.trim(), receiver: typed.receiver.trim()}
    if (!ledgerOf(order.receiver)) throw new Error('write the receiver as LEDGER:ACCOUNT, with a ledger of this network')
    if (!ledgerOf(order.sender)) throw new Error('write the sender as LEDGER:ACCOUNT, with a ledger of this network')
    order[fixed] = parseMoney(fixed === 'send' ? order.sender : order.receiver, amount)
    if (lock) order.max_lock_ms = Math.round(1000 * lock)
    const quote = await api('quote', order), at = order.sender
    const [account, alike] = await Promise.all([api(url('account', {at})), api('alike', order)])
    if (account.standing !== 'active') throw new Error(`${at} is ${account.standing}, and cannot pay`)
    if (account.available < quote.cost) mine.error = `${at} has only ${money(at, account.available_text)}, so this will be refused unless its bank allows an overdraft.`
    Object.assign(mine, {quote, order: orderFor(order, quote), alike})
  } catch (error) {
    mine.error = sentence(error.message)
  }
  store.redraw()
  document.querySelector('#send .halves > :last-child')?.scrollIntoView({block: 'nearest'})
}

// pay uses the key that came with the quote, so a second click cannot pay twice.
async function pay(order) {
  if (sending) return
  const first = !inDoubt(), mine = offer
  sessionStorage.setItem('order', JSON.stringify(order))
  sending = true
  store.redraw()
  try {
    await api('pay', order)
    show(order)
  } catch (error) {
    trouble = sentence(error.message)
    // A refusal says nothing of an earlier try.
    if (first && error.code === 'alike') await lookAgain(mine)
    else if (first && typeof error.code === 'string' && !['failed', 'unavailable'].includes(error.code)) forget(`${trouble} Nothing was paid.`)
  }
  sending = false
  store.redraw()
}

function forget(error) {
  sessionStorage.removeItem('order')
  offer = {error}
  store.redraw()
}

function show(order) {
  if (inDoubt()?.key !== order.key) return
  sessionStorage.setItem('sent', JSON.stringify(order))
  typed.amount = typed.memo = '' // Back must not lead to a form that looks unsent.
  forget()
  if (location.hash === path('send')) location.hash = path('payment', order.sender, order.key)
}

let asking = false

// ask finds an order that reached its wallet, though the answer did not reach us.
async function ask(order) {
  asking = true
  await api('payment?' + new URLSearchParams({sender: order.sender, key: order.key})).then(() => show(order), () => {})
  setTimeout(() => { asking = false }, 1000)
}

const described = order => `${order.send ? money(order.sender, order.send) : money(order.receiver, order.amount)} from ${order.sender} to ${order.receiver}`

function lastSent() {
  const order = JSON.parse(sessionStorage.getItem('sent'))
  return order && card('Your last payment', h('a', {href: path('payment', order.sender, order.key)}, described(order)),
    read(url('payment', {sender: order.sender, key: order.key}), p => badge(p.state)))
}

function warning({order, alike}) {
  const paid = alike.filter(p => p.state === 'paid').length, open = alike.length - paid
  return [open > 0 && `${order.sender} already has ${count(open, 'payment')} to ${order.receiver} under way, which may still be paid.`,
    paid > 0 && `${order.sender} has just made ${count(paid, 'payment')} of this amount to ${order.receiver}.`].filter(Boolean).join(' ')
}

// another has the sender say that a payment is not a second try at one that is under way, or has just been paid.
const another = mine => [
  h('p.bad', {role: 'alert'}, warning(mine)),
  paymentTable(mine.alike.slice(0, 3)),
  h('p', h('label', h('input', {type: 'checkbox', id: [mine.order, ...mine.alike].map(p => p.key).join(), oninput: event => { mine.another = event.target.checked; store.redraw() }}), ' This is another payment, and I mean to make both')),
]

function doubt(order) {
  const what = described(order)
  if (sending) return card('Sending…', order.key, h('p', {role: 'status'}, `Sending ${what}.`))
  if (!asking) ask(order)
  return card('This payment may still go through', order.key,
    h('p', {role: 'alert'}, `The wallet has not said whether it took the order for ${what}. ${trouble}`),
    h('p.muted', 'Sending it again cannot pay twice. A new payment could.'),
    h('p.chips', h('button.primary', {onclick: () => pay(order)}, 'Send it again'), h('button', {onclick: () => forget()}, 'Leave it, and start another')))
}

function oninput(event) {
  typed[event.target.name] = event.target.value
  offer = {}
  store.redraw()
}

export function send() {
  const {ledgers} = store.net, home = ledgers.find(l => l.may_pay)
  if (!home) return card('Send a payment', '', empty('Sending needs a wallet’s token.'))
  if (inDoubt()) return doubt(inDoubt())
  const field = (name, label, more) => h('label', label, h('input', {name, value: typed[name], required: true, autocomplete: 'off', ...more}))
  const modes = {auto: 'Atomic if possible', atomic: 'Atomic: notaries decide', universal: 'Universal: timeouts decide'}
  const {quote, order, error} = offer, asset = ledgerOf(typed.fixed === 'send' ? typed.sender : typed.receiver)?.asset
  return [lastSent(), h('div.halves',
    card('Send a payment', '', h('form.fields', {onsubmit: getQuote, oninput},
      field('sender', 'From', {placeholder: `${home.id}:1`}),
      field('receiver', 'To', {placeholder: `${ledgers.at(-1).id}:2`}),
      field('amount', `Amount${asset ? ', in ' + asset : ''}`, {inputmode: 'decimal'}),
      h('label', 'That is what', h('select', {name: 'fixed'}, [['amount', 'arrives'], ['send', 'the sender pays']].map(([value, text]) => h('option', {value, selected: typed.fixed === value}, text)))),
      field('receiver_name', 'The receiver’s name, to have it checked', {required: false}),
      h('label', 'Mode', h('select', {name: 'mode'}, Object.entries(modes).map(([value, text]) => h('option', {value, selected: typed.mode === value}, text)))),
      field('memo', 'Memo for the receiver', {required: false}),
      field('lock', 'If universal, the longest lock after the deadline, in seconds', {required: false, type: 'number', min: 1, max: 3600, placeholder: 'The wallet’s limit'}),
      h('button', 'Get a quote'))),
    card('Quote', quote && `${quote.mode}, ${count(quote.hops.length, 'hop')}`,
      quote && [
        h('h1', money(order.sender, quote.cost), h('span.muted', ` for ${money(order.receiver, quote.amount)}`)),
        quote.cost > quote.hops[0].amount && h('p', `Of that, ${money(order.sender, quote.cost - quote.hops[0].amount)} is the provider’s fee.`),
        quote.hops.length > 1 && fees(quote.hops),
        h('p.muted', `If this route fails, the wallet may take another ${order.send ? `that delivers at least ${money(order.receiver, order.min_amount)}` : `for at most ${money(order.sender, order.max_cost)}`}.`),
        quote.lock_ms && h('p.muted', `If a connector stalls, the money is back at most ${quote.lock_ms / 1000} s after the deadline, or ${quote.max_lock_ms / 1000} s on another route.`),
        quote.mode === 'atomic' && undecided() && h('p.bad', 'Notaries are without a quorum. If this payment needs them, it waits for them, and is refused at its deadline.'),
        offer.alike.length > 0 && another(offer),
        h('button.primary', {onclick: () => pay({...order, shown: offer.alike.map(p => p.key)}), disabled: offer.alike.length > 0 && !offer.another}, `Pay ${order.receiver}`)],
      error ? h('p.bad', {role: 'alert'}, error) : !quote && empty('A quote locks no money.')))]
}

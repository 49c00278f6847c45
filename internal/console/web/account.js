// @ts-check
// One customer's page.

import {h, card, empty} from './dom.js'
import {api, newKey, ledgerOf, can} from './store.js'
import {money, parseMoney} from './format.js'
import {read, url, act, busy, outcome, submitting} from './remote.js'
import {change, standingOf} from './accounts.js'
import {underWay} from './payments.js'
import {history} from './history.js'
import {originator} from './compliance.js'

/** @typedef {{action: string, key: string, amount: number, reference: string}} Cash */

/** @type {Record<string, string[]>} */
const actions = {active: ['Freeze', 'Close'], frozen: ['Unfreeze'], closed: ['Reopen']}
/** @type {Record<string, string>} */
const done = {freeze: 'frozen', unfreeze: 'unfrozen', close: 'closed', reopen: 'reopened for a new holder'}

/** @type {(at?: string) => unknown} */
export function account(at = '') {
  if (!ledgerOf(at)) return empty('There is no such account.')
  return read(url('account', {at}), a => [
    h('section.card.headline',
      h('div', standingOf(a.standing), h('h1', money(at, a.available_text), h('span.muted', ` in ${a.account}`)),
        a.held > 0 && h('p.muted', `Another ${money(at, a.held_text)} is locked in payments under way.`)),
      (can(at, 'freeze') || can(at, 'accounts')) && h('div', standingForm(at, a.standing), outcome('standing ' + at))),
    can(at, 'cash') && card('Cash', 'To and from the provider’s float', cashForm(at), outcome('cash ' + at)),
    card('Payments under way', '', read(url('under-way', {at}), underWay)),
    history(at),
    originator(at),
  ])
}

/** @type {(at: string, standing: string) => unknown} */
function standingForm(at, standing) {
  const onsubmit = submitting('standing ' + at, async ({action, reason}, form) => {
    if (action === 'close' && !confirm(`Close ${at}? Its holder’s name and tokens will be lost.`)) return ''
    form.reset() // The next button to stand here needs a reason of its own.
    await change(action, [at], reason)
    return `${at} was ${done[action]}.`
  })
  return h('form.inline', {onsubmit},
    h('input', {name: 'reason', placeholder: 'Reason, for the audit log', 'aria-label': 'Reason', required: true}), noDefault(),
    actions[standing]?.map(action => h('button', {name: 'action', value: action.toLowerCase(), disabled: busy('standing ' + at)}, action)))
}

// noDefault goes before a form's buttons, so that Enter chooses none.
const noDefault = () => h('button', {disabled: true, hidden: true})

// Cash is in doubt from the click until the wallet has answered. Until then it can only be sent again, under the same key.

/** @type {(at: string) => Cash | null} */
const inDoubt = at => JSON.parse(sessionStorage.getItem('cash ' + at) ?? 'null')

/** @type {(at: string, cash: Cash) => Promise<string>} */
async function move(at, cash) {
  const first = !inDoubt(at)
  sessionStorage.setItem('cash ' + at, JSON.stringify(cash))
  try {
    await api(url(cash.action, {at}), cash)
  } catch (/** @type {any} */ error) {
    if (first && typeof error.code === 'string' && !['failed', 'unavailable'].includes(error.code)) sessionStorage.removeItem('cash ' + at)
    throw error
  }
  sessionStorage.removeItem('cash ' + at)
  return `${cash.action === 'deposit' ? 'Deposited' : 'Withdrew'} ${money(at, cash.amount)}.`
}

/** @type {(at: string) => unknown} */
function cashForm(at) {
  const cash = inDoubt(at), name = 'cash ' + at, disabled = busy(name)
  if (cash) {
    const leave = async () => { sessionStorage.removeItem('cash ' + at); return 'Look for it among the payments before you make it again.' }
    return h('div', h('p', `The wallet has not yet answered for the order to ${cash.action} ${money(at, cash.amount)}. Sending it again cannot move the money twice.`),
      h('p.chips', h('button.primary', {disabled, onclick: () => act(name, () => move(at, cash))}, 'Send it again'), h('button', {disabled, onclick: () => act(name, leave)}, 'Leave it')))
  }
  const onsubmit = submitting(name, async ({action, amount, reference}, form) => {
    const moving = move(at, {action, reference, key: newKey(), amount: parseMoney(at, amount)})
    form.reset() // A second click must not make another.
    return moving
  })
  return h('form.inline', {onsubmit},
    h('input', {name: 'amount', placeholder: `Amount in ${ledgerOf(at).asset}`, 'aria-label': 'Amount', inputmode: 'decimal', required: true}),
    h('input', {name: 'reference', placeholder: 'Reference', 'aria-label': 'Reference'}),
    noDefault(),
    h('button', {name: 'action', value: 'deposit'}, 'Deposit'), h('button', {name: 'action', value: 'withdraw'}, 'Withdraw'))
}

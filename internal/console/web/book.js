// @ts-check
// The part of a ledger's page that its operator's book answers for.

import {h, card, table, empty} from './dom.js'
import {api, newKey} from './store.js'
import {money} from './format.js'
import {read, url, busy, outcome, submitting, download, today, periodFields} from './remote.js'
import {dated, standingOf} from './accounts.js'

let chosen = ''

/** @type {(at: string) => unknown} */
export function book(at) {
  const choose = submitting('choose', async ({name}) => { chosen = name.includes(':') ? name : `${at}:${name}`; return '' })
  const balance = submitting('trial ' + at, ({last}) => download(url('trial-balance', {at, last}), `${at}-trial-balance-${last}.csv`))
  return [
    card('Trial balance', 'Every account at the end of a day in UTC, and what was issued. Today’s is as of now.', h('form.inline', {onsubmit: balance},
      h('input', {name: 'last', type: 'date', value: today(), max: today(), 'aria-label': 'Day', required: true}),
      h('button', {disabled: busy('trial ' + at)}, 'Download the trial balance')), outcome('trial ' + at)),
    card('Any account', h('form.inline', {onsubmit: choose}, h('input', {name: 'name', placeholder: 'Account', 'aria-label': 'Account', required: true}), h('button', 'Show')),
      chosen.startsWith(at + ':') ? read(url('book-account', {at: chosen}), account) : empty('Name one, a connector’s too.')),
    card('Journal', 'The latest issues, redemptions and freezes', read(url('journal', {at}), journal, 10_000)),
  ]
}

/** @type {(a: {account: string, available: string, held: string, standing: string, by_operator: boolean}) => unknown} */
function account(a) {
  const at = a.account, name = 'book ' + at, disabled = busy(name)
  const freeze = submitting(name, async ({reason}, form) => {
    form.reset() // The next button to stand here needs a reason of its own.
    await api(url('book-freeze', {at}), {key: newKey(), account: at, lift: a.by_operator, reason})
    return a.by_operator ? `The operator’s freeze of ${at} was lifted.` : `${at} was frozen.`
  })
  const statement = submitting(name, ({first, last}) => download(url('book-statement', {at, first, last}), `${at.replace(':', '-')}-statement.csv`))
  return [
    h('p', standingOf(a.standing), ` ${at} has ${money(at, a.available)}, and ${money(at, a.held)} locked.`,
      a.standing === 'frozen' && (a.by_operator ? ' The operator has frozen it.' : ' Its provider has frozen it.')),
    h('form.inline', {onsubmit: freeze}, h('input', {name: 'reason', placeholder: 'Reason, for the journal', 'aria-label': 'Reason', required: true}),
      h('button', {disabled: true, hidden: true}), h('button', {disabled}, a.by_operator ? 'Unfreeze' : 'Freeze')),
    h('form.inline', {onsubmit: statement}, periodFields(), h('button', {disabled}, 'Download the statement')),
    outcome(name),
  ]
}

/** @type {(page: {entries: {time: string, action: string, account: string, amount?: number, reference?: string}[]}) => unknown} */
const journal = ({entries}) => !entries.length ? empty('Nothing yet.') : table(['Time', 'Action', 'Account', '#Amount', 'Reference'],
  entries.slice(0, 25).map(e => [dated(e.time), e.action, e.account, e.amount ? money(e.account, e.amount) : '', e.reference && h('span.note', e.reference)]))

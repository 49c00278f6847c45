// @ts-check
// A provider's page: its accounts, its tokens, what its staff did, and the day's export.

import {h, card, table, badge, empty, path, muted} from './dom.js'
import {store, api, can} from './store.js'
import {money, count, moment} from './format.js'
import {read, url, act, busy, outcome, submitting, download, today} from './remote.js'
import {compliance} from './compliance.js'

const shownAccounts = 50

/** @type {(standing: string) => Element} */
export const standingOf = standing => badge({active: 'up', frozen: 'down'}[standing] ?? 'none', standing)

/** @type {(time: string) => Element} */
export const dated = time => muted(moment(time))

/**
 * change throws if any account is left as it was, and then names those that were changed too.
 * @type {(action: string, accounts: string[], reason?: string) => Promise<void>}
 */
export async function change(action, accounts, reason) {
  /** @type {{refused: Record<string, {message: string}>, unchanged?: number[]}} */
  const {refused, unchanged = []} = await api(url('accounts', {at: accounts[0]}), {action, accounts, reason})
  const failures = Object.entries(refused).map(([i, {message}]) => `${accounts[Number(i)]}: ${message}`)
  failures.push(...unchanged.map(i => `${accounts[i]}: it was open already`))
  const few = (/** @type {string[]} */ items, /** @type {string} */ gap) => items.slice(0, 3).join(gap) + (items.length > 3 ? `${gap}and ${items.length - 3} more` : '')
  const changed = accounts.filter((_, i) => !refused[i] && !unchanged.includes(i))
  if (failures.length) throw new Error(`${changed.length ? `done for ${few(changed, ', ')}, but ` : ''}not done for ${few(failures, '; ')}`)
}

/** @type {(ledger?: string, after?: string) => unknown} */
export function accounts(ledger, after = '') {
  /** @type {string[]} */
  const ours = store.net.ledgers.flatMap((/** @type {{id: string, may_pay: boolean}} */ l) => l.may_pay ? [l.id] : [])
  const at = ledger ?? ours[0]
  if (!at) return card('Accounts', '', empty('Accounts are shown only with a wallet’s token.'))
  const address = (/** @type {string} */ name) => name.includes(':') ? name : `${at}:${name}`
  const find = submitting('find', async ({name}) => { location.hash = path('account', address(name)); return '' })
  const open = submitting('open ' + at, async ({names}) => {
    const all = names.split(/[,;]/).map(name => name.trim()).filter(Boolean).map(address)
    const spaced = all.find(name => /\s/.test(name))
    if (spaced || !all.length) throw new Error(spaced ? `nothing was opened: “${spaced}” has a space, and commas go between accounts` : 'name an account')
    await change('open', all)
    return `Opened ${count(all.length, 'account')}.`
  })
  return [
    ours.length > 1 && h('p.chips', ours.map(id => h('a.chip', {href: path('accounts', id), 'aria-current': id === at && 'true'}, id))),
    card(`Accounts on ${at}`, h('form.inline', {onsubmit: find}, h('input', {name: 'name', placeholder: 'Account', 'aria-label': 'Account', required: true}), h('button', 'Find')),
      read(url('accounts', {at, after}), page => listing(at, page))),
    h('div.halves',
      can(at, 'accounts') && card('Open accounts', '', h('form.inline', {onsubmit: open},
        h('input', {name: 'names', placeholder: 'amina, baraka', 'aria-label': 'Names', required: true}), h('button', {disabled: busy('open ' + at)}, 'Open')), outcome('open ' + at)),
      card('Close a day', 'Every balance and entry, by the day in UTC. Today’s is as of now.', h('form.inline', {onsubmit: submitting('export ' + at, ({day}) => download(url('export', {at, day}), `${at}-${day}.csv`))},
        h('input', {name: 'day', type: 'date', value: today(), 'aria-label': 'Day', required: true}), h('button', {disabled: busy('export ' + at)}, 'Export')), outcome('export ' + at))),
    compliance(at),
    can(at, 'audit') && card('What staff did', 'The latest of the audit log', read(url('audit', {at}), deeds)),
    can(at, 'tokens') && card('Named tokens', '', read(url('tokens', {at}), all => tokens(at, all)), outcome('revoke ' + at)),
  ]
}

/** @type {(ledger: string, page: {next?: string, accounts: {account: string, standing: string, available: number, held: number}[]}) => unknown} */
function listing(ledger, page) {
  const some = page.accounts.slice(0, shownAccounts)
  return [
    table(['Account', '#Available', '#Held', 'Standing'], some.map(a => [
      h('a', {href: path('account', a.account)}, a.account), money(ledger, a.available), money(ledger, a.held), standingOf(a.standing)])),
    (page.next || some.length < page.accounts.length) && h('p', h('a', {href: path('accounts', ledger, some[some.length - 1].account)}, 'Next accounts')),
  ]
}

/** @type {(page: {entries: {time: string, by: string, action: string, subject: string, amount?: number, text?: string}[]}) => unknown} */
const deeds = ({entries}) => !entries.length ? empty('Nothing yet.') : table(['Time', 'By', 'Action', 'Subject', '#Amount', 'Note'],
  entries.slice(0, 15).map(e => [dated(e.time), e.by, e.action, e.subject, e.amount ? money(e.subject, e.amount) : '', e.text && h('span.note', e.text)]))

/** @type {(at: string, all: {name: string, scopes: string[], account?: string, expires: string, state: string}[]) => unknown} */
const tokens = (at, all) => !all.length ? empty('None. “relay tokens issue” makes one.') : table(['Name', 'May', 'For', 'Expires', 'State', ' '], all.map(t => {
  const onclick = () => confirm(`Revoke ${t.name} for good?`) && act('revoke ' + at, () => api(url('revoke', {at, name: t.name}), {}).then(() => `Revoked ${t.name}.`))
  return [t.name, t.scopes.join(', '), t.account ?? 'every account', dated(t.expires), t.state, h('button', {onclick, disabled: busy('revoke ' + at)}, 'Revoke')]
}))

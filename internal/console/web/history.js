// @ts-check
// An account's ended payments, and the search for one by its ID.

import {h, card, table, badge, empty, path} from './dom.js'
import {money, parseMoney} from './format.js'
import {read, url, busy, outcome, submitting, download, periodFields} from './remote.js'
import {dated} from './accounts.js'

/** @typedef {{state: string, incoming?: boolean, sender: string, receiver: string, key?: string, mode?: string, amount: number, cost?: number, memo?: string, updated: string}} Payment */

/** @type {Record<string, string>} */
let filter = {}
/** @type {Record<string, string>} What was typed for that. */
let typed = {}

const mostShown = 25

/** @type {(at: string) => unknown} */
export function history(at) {
  const name = 'history ' + at, disabled = busy(name), filtered = filter.at === at && Object.values(filter).filter(Boolean).length > 1
  const onsubmit = submitting(name, async ({want, first, last, least, most, party}) => {
    if (want === 'statement') return download(url('statement', {at, first, last}), `${at.replace(':', '-')}-statement.csv`)
    filter = {at, first, last, with: party, least: least && String(parseMoney(at, least)), most: most && String(parseMoney(at, most))}
    typed = {first, last, least, most, party}
    return ''
  })
  const shown = filter.at === at ? typed : {}
  return card('Latest payments that have ended', 'Days are in UTC',
    h('form.inline', {onsubmit}, periodFields(shown),
      h('input', {name: 'least', value: shown.least, placeholder: 'At least', 'aria-label': 'At least', inputmode: 'decimal', size: 9}),
      h('input', {name: 'most', value: shown.most, placeholder: 'At most', 'aria-label': 'At most', inputmode: 'decimal', size: 9}),
      h('input', {name: 'party', value: shown.party, placeholder: 'Address or ledger', 'aria-label': 'Counterparty'}),
      h('button', {disabled}, 'Filter'), h('button', {name: 'want', value: 'statement', disabled}, 'Download the statement')),
    outcome(name), read(url('history', filtered ? filter : {at}), page => [payments(page, filtered ? 'None is like that.' : 'None yet.'),
      (page.before > 0 || page.events?.length > mostShown) && h('p.muted', 'There may be older payments: choose an earlier last day, or download the statement.')]))
}

/** @type {(page: {events: {payment: Payment}[] | null}, none?: string, linked?: boolean) => unknown} */
export const payments = ({events}, none = 'None yet.', linked = true) => !events?.length ? empty(none) : table(['Time', 'With', '#Amount', 'Outcome', 'Memo'], events.slice(0, mostShown).map(({payment: p}) => [
  dated(p.updated),
  p.incoming ? `from ${p.sender}` : linked && p.key && p.mode ? h('a', {href: path('payment', p.sender, p.key)}, `to ${p.receiver}`) : `to ${p.receiver}`,
  p.incoming ? money(p.receiver, p.amount) : p.state === 'paid' ? money(p.sender, -(p.cost ?? p.amount)) : '–',
  badge(p.state), p.memo && h('span.note', p.memo)]))

/** @type {(at?: string, id?: string) => unknown} */
export const found = (at = '', id = '') => card('Payment', h('code', id), read(url('find', {at, id}), (/** @type {Payment[]} */ ends) => [
  h('p', ends.map(p => p.incoming ? p.receiver : p.sender).map(end => h('a.chip', {href: path('account', end)}, end))),
  payments({events: ends.map(payment => ({payment}))})], 10_000))

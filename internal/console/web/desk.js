// @ts-check
// The part of a connector's page that its desk answers for.

import {h, card, table, empty} from './dom.js'
import {money, number, rate, clock} from './format.js'
import {read, url, busy, outcome, submitting, download, today} from './remote.js'

// Profit is read from the ledgers' histories, so only when it is asked for.
let asked = {at: '', first: '', times: 0}

/** @type {(at: string) => unknown} */
export function desk(at) {
  const name = 'trades ' + at, disabled = busy(name)
  const onsubmit = submitting(name, async ({first, want}) => {
    if (want === 'trades') return download(url('trades', {at, first}), `${at}-trades.csv`)
    asked = {at, first, times: asked.times + 1}
    return ''
  })
  return [
    card('Prices offered now', '', read(url('prices', {at}), prices, 500)),
    card('Profit by day', 'By the day in UTC, and valued midway between each day’s two directions',
      h('form.inline', {onsubmit}, h('label', 'Since ', h('input', {name: 'first', type: 'date', value: today(), required: true})),
        h('button', {disabled}, 'Show the profit'), h('button', {name: 'want', value: 'trades', disabled}, 'Download the trades')),
      outcome(name), asked.at === at && read(url('profit', {at, first: asked.first, n: String(asked.times)}), profit, Infinity)),
  ]
}

/** @type {(all: {from: string, to: string, rate: number[], fee: number, largest?: number, expires?: string}[]) => unknown} */
const prices = all => !all.length ? empty('None.') : table(['Direction', '#Rate', '#Fee', '#Largest payment', '#Expires'], all.map(p => [
  `${p.from} → ${p.to}`, rate({...p, num: p.rate[0], den: p.rate[1]}), money(p.from, p.fee), p.largest ? money(p.to, p.largest) : 'any', p.expires ? clock(p.expires) : 'never']))

/** @type {(days: {day: string, from: string, to: string, trades: number, received: string, paid: string, profit: string | null, estimated?: boolean}[]) => unknown} */
const profit = days => !days.length ? empty('There were no trades.') : table(['Day (UTC)', 'Direction', '#Trades', '#Received', '#Paid', '#Profit'], days.map(d => [
  d.day, `${d.from} → ${d.to}`, number(d.trades), money(d.from, d.received), money(d.to, d.paid), d.profit === null ? 'needs a rate' : h('span', {}, d.estimated ? 'estimated ' : '', money(d.from, d.profit))]))

// @ts-check
// The part of a connector's page that its desk answers for.

import {h, card, table, badge, empty, muted} from './dom.js'
import {money, number, rate, clock} from './format.js'
import {read, url, busy, outcome, submitting, download, today} from './remote.js'
import {allowed} from './compliance.js'
import {payments} from './history.js'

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
    read(url('positions', {at}), all => treasury(at, all)),
    card('Prices offered now', '', read(url('prices', {at}), prices, 500), read(url('served', {at}), served => h('p.muted', `Wallets served: ${allowed(served)}.`))),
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

/** @type {(at: string, all: {ledger: string, money: string, hourly: string, hours: number | null, low?: boolean, frozen?: boolean, treasury?: string, trouble?: string}[]) => unknown} */
const treasury = (at, all) => [
  card('How long the money lasts', 'By the last hour’s payments', table(['Ledger', '#Money', '#Change an hour', 'Lasts', 'Pay in at'], all.map(p => [
    p.ledger, money(p.ledger, p.money), money(p.ledger, -BigInt(p.hourly)),
    p.frozen ? badge('down', 'frozen by its operator') : p.hours === null ? muted('not draining') : badge(p.low ? 'unready' : 'up', `${number(p.hours, 1)} hours`),
    [p.treasury ?? muted('no treasury account'), p.trouble && h('p.bad', p.trouble)]]))),
  all.map(({ledger, treasury}) => treasury && card(`Latest payments of ${treasury}`, '', read(url('treasury', {at, ledger}), page => payments(page, 'None yet.', false)))),
]
